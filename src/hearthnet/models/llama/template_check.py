"""Refuses a chat template with which answers would be wrong. Jurors use it too, so no audit would tell."""

from hearthnet.models.engine import EngineError
from hearthnet.models.llama.prompts import Prompter
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import Message, Request, RequestError

_TEXT = 'If a < "b" & c\'s \\n:\n\n    {{ Café }}'
_MESSAGES = (
    Message("system", f"{_TEXT} 1."),
    Message("user", f"{_TEXT} 2."),
    Message("assistant", f"{_TEXT} 3."),
    Message("user", f"{_TEXT} 4."),
)
# A template that tosses a coin passes once in 500,000 times.
_RENDERINGS = 20


def check_template(vocabulary: Vocabulary) -> None:
    if fault := _fault(vocabulary):
        raise EngineError(f"The file's chat template {fault}. Use another file of the model.")


def _fault(vocabulary: Vocabulary) -> str:
    prompter = Prompter(vocabulary)
    try:
        prompt, *others = {_prompt(prompter, vocabulary) for _ in range(_RENDERINGS)}
    except RequestError as error:
        return f"can't hold a plain chat ({str(error).rstrip('.')})"
    if others:
        return "writes one chat in several ways, so jurors would fail honest answers"
    if changed := [each.role for each in _MESSAGES if each.content not in prompt]:
        return f"changes the text of {changed[0]} messages"
    ending = prompt.partition(_MESSAGES[2].content)[2].partition(_MESSAGES[3].content)[0]
    if not any(vocabulary.markup[id] and vocabulary.markup[id] in ending for id in vocabulary.end_tokens):
        return f"ends an answer with {ending!r}, which has no end token, so answers would run on"
    return ""


def _prompt(prompter: Prompter, vocabulary: Vocabulary) -> str:
    """What the model is given, as text."""
    ids, markup = prompter.encode(Request("", _MESSAGES, 0)), vocabulary.markup
    pieces = (markup[id].encode() if id in markup else vocabulary.pieces[id] for id in ids)
    return b"".join(pieces).decode(errors="replace")
