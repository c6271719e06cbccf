"""Whether a model is to think, in the spellings of all the servers that apps were written for."""

from typing import NamedTuple

from hearthnet.gateway.api.fields import Fields, agreed, harmless
from hearthnet.models.request import MAX_ANSWER_TOKENS, Message

_EFFORTS = ("none", "minimal", "low", "medium", "high", "xhigh", "max")
# An open model has only its whole thoughts to show.
_DISPLAYS = {"summarized": True, "updates": True, "titles": True, "omitted": False}


class Thinking(NamedTuple):
    wanted: bool | None = None
    budget: int | None = None
    """The most tokens of a thought."""
    shown: bool = True


def read_thinking(body: Fields, messages: tuple[Message, ...]) -> Thinking:
    # Those of vLLM, of OpenAI and OpenRouter, and of Anthropic and DeepSeek.
    template, reasoning, thinking = map(body.child, ("chat_template_kwargs", "reasoning", "thinking"))
    after_tool = bool(messages) and messages[-1].role == "tool"
    types = {"enabled": True, "adaptive": True, "disabled": False, "between_tools": after_tool}
    efforts = {
        effort: effort not in ("none", "minimal") for effort in _EFFORTS
    }  # Models here have no degrees.
    limit = reasoning.integer("max_tokens", -1, 2**63 - 1)
    wanted = agreed(
        {
            **_meaning(body, "reasoning_effort", efforts),
            **_meaning(body, "think", efforts if isinstance(body.peek("think"), str) else None),
            **_meaning(body, "enable_thinking"),
            **_meaning(template, "enable_thinking"),
            **_meaning(template, "thinking"),
            **_meaning(reasoning, "effort", efforts),
            **_meaning(reasoning, "enabled"),
            **_meaning(thinking, "type", types),
            "reasoning.max_tokens": None if limit is None else limit != 0,
        }
    )
    budget = agreed(
        {
            "reasoning.max_tokens": limit,
            "thinking.budget_tokens": thinking.integer("budget_tokens", -1, 2**63 - 1),
        }
    )
    excluded = {"reasoning.exclude": False} if reasoning.flag("exclude") else {}
    shown = agreed(
        {**_meaning(body, "include_reasoning"), **_meaning(thinking, "display", _DISPLAYS), **excluded}
    )
    template.finish()
    reasoning.finish(harmless("summary generate_summary context"))
    thinking.finish(harmless("block_binding"))
    # No answer is long enough to use up a larger budget.
    limited = wanted and budget is not None and 0 <= budget < MAX_ANSWER_TOKENS
    return Thinking(wanted, budget if limited else None, shown is not False)


def _meaning(fields: Fields, name: str, words: dict[str, bool] | None = None) -> dict[str, bool]:
    """Under its full name, if it was sent. Without `words` it is true or false."""
    if fields.peek(name) is None:
        return {}
    return {fields.param(name): words[fields.choice(name, words)] if words else fields.flag(name)}
