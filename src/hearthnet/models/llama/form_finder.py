"""Finds a model's own form of tool call, by having its chat template write some.

A form counts only if what the template then makes of harder calls is read back unchanged. That leaves out
forms with an id for each call. Of a form that writes each argument apart, only the opening is recorded.
"""

import json
import re

from msgspec.structs import replace

from hearthnet.models.call_forms import CallForm, Translator
from hearthnet.models.llama.prompts import Prompter
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import Message, Request, Tool, ToolCall
from hearthnet.models.tool_calls import ToolCallParser

_SAID, _RESULT = "One moment.", "At 6:15."
_TYPES = {"town": "string", "year": "integer", "zones": "array"}
_SCHEMA = {"type": "object", "properties": {key: {"type": type} for key, type in _TYPES.items()}}
_ASKED = Message("user", "When?")
_REQUEST = Request("", (_ASKED,), 0, tools=(Tool("tide", "Next high tide.", json.dumps(_SCHEMA)),))
_PLAIN = ToolCall("tide", '{"town":"Bergen","year":1984}')
_HARD = ToolCall("tide", r'{"town":"\"Å\" & <b>\n\\ 7","zones":[{"deep":[true,null,"a"]},1.5]}')
_TRIAL = [_HARD, ToolCall("tide", "{}"), _PLAIN]
_AS_OBJECT = re.compile(r'tide|\{"town": ?"Bergen", ?"year": ?1984\}')
_AS_PAIRS = re.compile("tide|town|Bergen|year|1984")


def find_form(vocabulary: Vocabulary) -> CallForm | None:
    """None if the model has the common form, or one that can't be described."""
    prompter = Prompter(vocabulary)
    ends = [spelling for id in vocabulary.end_tokens if (spelling := vocabulary.markup[id])]

    def written(calls: list[ToolCall]) -> str:
        """What the model would write for these calls, after its text and before its end token."""
        turns = _ASKED, Message("assistant", _SAID, tuple(calls)), Message("tool", _RESULT)
        before, _, after = prompter.show(replace(_REQUEST, messages=turns)).rpartition(_SAID)
        end = min((after.index(end) for end in ends if end in after), default=0)
        return after[:end].lstrip() if _REQUEST.tools[0].description in before and _RESULT in after else ""

    if prompter.has_common_form or not (form := _describe(written([_PLAIN] * 2))):
        return None
    # An opening that ordinary text or JSON could have would force a call on an answer that meant none.
    if not form.opening.startswith(("<", *filter(None, vocabulary.markup.values()))):
        return None
    if form.pairs:
        return form
    translator = Translator(form, _REQUEST)
    read = ToolCallParser().feed(translator.feed(written(_TRIAL)) + translator.flush())
    return form if read == _TRIAL else None


def _describe(twice: str) -> CallForm | None:
    """The form, from the text of two plain calls."""
    match _AS_OBJECT.split(twice), _AS_PAIRS.split(twice):
        case [opening, after_name, between, _, closing], _:
            return CallForm(opening, after_name, between, closing)
        case _, [opening, _, _, _, _, _, _, _, _, _, _]:
            return CallForm(opening, "", "", "", pairs=True)
    return None
