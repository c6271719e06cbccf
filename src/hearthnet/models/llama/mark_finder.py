"""Finds the marks around a model's thought, by having its chat template write a turn with and without one.

The marks are what the thought adds, just where an answer's text would begin. If a template has more to it,
such as channels, gateways could not tell the thought from the answer, and the model is refused.
"""

import re
from contextlib import suppress

from hearthnet.models.engine import EngineError
from hearthnet.models.llama.prompts import Prompter
from hearthnet.models.llama.turns import Turn, turn, with_thought
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.text import COMMON_MARKS, Marks

_ASKED, _THOUGHT, _SAID, _RESULT = "When?", "Ask the table.", "One moment.", "At 6:15."
_CALL = {"id": "a23456789", "type": "function", "function": {"name": "tide", "arguments": {"town": "Bergen"}}}
_ANSWER = [turn("assistant", _SAID)]
# Some templates show a thought only before a call.
_STEP = [
    turn("assistant", "") | {"tool_calls": [_CALL]},
    turn("tool", _RESULT) | {"name": "tide", "tool_call_id": _CALL["id"]},
]
# After this, a turn has no thought, and no empty marks either.
_LATER = turn("user", "Thanks.")
# The signs of a model that thinks: such a token, or its template's switch or field.
_TOKEN = re.compile("think|thought|reason", re.IGNORECASE)
_VARIABLE = re.compile("enable_thinking|reasoning_effort|reasoning_content")
# Any other mark could be how an ordinary answer begins.
_TAG = re.compile(r"[<\[◁].*[>\]▷]\w*", re.DOTALL)


def find_marks(vocabulary: Vocabulary) -> Marks:
    """Raises EngineError if the model thinks in a way that would be shown as its answer."""
    template = vocabulary.template
    if any(mark in template for mark in COMMON_MARKS):
        return COMMON_MARKS
    prompter = Prompter(vocabulary)

    def written(*turns: Turn) -> str:
        return prompter.show_turns([turn("user", _ASKED), *turns]).partition(_ASKED)[2]

    prompt, head = written().rstrip(), written(*_ANSWER, _LATER).partition(_SAID)[0].rstrip()
    ends = [spelling for id in vocabulary.end_tokens if (spelling := vocabulary.markup[id])]
    tokens = (each for each in vocabulary.markup.values() if each in template)
    thinks = any(map(_TOKEN.search, tokens)) or bool(_VARIABLE.search(template))
    for (said, *rest), end in (_ANSWER, _SAID), (_STEP, _RESULT):
        tail = written(said, *rest, _LATER).partition(end)[0].removeprefix(head).strip()
        parts = [{"type": "thinking", "thinking": _THOUGHT}, {"type": "text", "text": said["content"]}]
        for thoughtful in with_thought(said, _THOUGHT), said | {"content": parts}:
            before, shown, after = written(thoughtful, *rest).partition(end)[0].rstrip().partition(_THOUGHT)
            if not shown or "type" in before:  # A template that knows no parts may print them as they are.
                continue
            thinks, marks = True, Marks(before.removeprefix(head).strip(), after.removesuffix(tail).strip())
            only_adds = head and before.startswith(head) and after.endswith(tail)
            # A prompt may end with the whole opening, but with no part of it.
            given = prompt.removesuffix(marks.opening).removeprefix(head).strip()
            is_begun = given and marks.opening.startswith(given)
            writable = not is_begun and not any(each in mark for each in ends for mark in marks)
            if only_adds and writable and all(map(_TAG.fullmatch, marks)):
                return marks
    if thinks:
        raise EngineError(
            "The model's chat template marks thoughts in a way that gateways can't follow, so users would "
            "get them as answers. Use another model, or a version of it that doesn't think."
        )
    return COMMON_MARKS


def check_marks(name: str, vocabulary: Vocabulary) -> None:
    """Raises EngineError if the model's record, which is all that gateways know of it, lacks its marks."""
    with suppress(EngineError):
        if vocabulary.marks != COMMON_MARKS or find_marks(vocabulary) == COMMON_MARKS:
            return
    raise EngineError(
        f"The network's record of {name} lacks its marks for thoughts, so users would get those as answers. "
        "Ask the founders to calibrate it again and add it under a new name, or serve another model."
    )
