"""A request, reduced to the fields that shape its answer. Nothing else leaves the user's machine."""

from operator import attrgetter
from typing import Annotated, Literal

from msgspec import Meta

from hearthnet.ledger.records import Model
from hearthnet.models.brackets import ends_in_json
from hearthnet.models.odds import MAX_TOP
from hearthnet.net.wire import Record, encode

# Twice a full context of 131,072 four-byte tokens.
MAX_REQUEST_BYTES = 1 << 20
MAX_ANSWER_TOKENS = 131_072
# A real model's template gives each message several tokens, so more could never fit.
MAX_MESSAGES = 32_768
# Every token is searched for every stop string, and text that might begin one is withheld from the user.
MAX_STOPS = 32
MAX_STOP_LENGTH = 256
# More than any context holds.
MAX_PENALTY_WINDOW = 2**31 - 1
MAX_TOP_K = 1 << 30
# An agent with several MCP servers offers a few hundred.
MAX_TOOLS = 512
# 31 December 9999, the last that a template can print.
LAST_DAY = 2_932_896

# The schemas of a request for JSON of no particular form.
ANY_OBJECT, ANY_JSON = '{"type":"object"}', "{}"

_Stop = Annotated[str, Meta(min_length=1, max_length=MAX_STOP_LENGTH)]


class ToolCall(Record):
    name: str
    arguments: str
    """JSON without optional spaces, so that a call reads the same however a client echoes it."""


class Message(Record):
    role: Literal["system", "user", "assistant", "tool"]
    content: str
    tool_calls: tuple[ToolCall, ...] = ()
    name: str = ""
    """The speaker's name, or for a tool result the name of the tool."""
    thought: str = ""
    """What the model thought before these calls. It is left out once the user has spoken again."""

    @property
    def lasting(self) -> bytes:
        """All but the thought, encoded. Conversations and listed texts are known by this."""
        return encode((self.role, self.content, self.tool_calls, self.name))


class Tool(Record):
    name: str
    description: str
    parameters: str
    """A JSON schema, as text. Without one, the tool takes no arguments."""
    strict: bool = False
    """Whether a keyword that can't be checked refuses the request. Otherwise it is left unchecked."""

    @property
    def schema(self) -> str:
        return self.parameters or '{"type":"object","properties":{},"additionalProperties":false}'


class Request(Record):
    """Sampling applies the penalties, then `top_k`, `min_p` and `top_p`, and then draws."""

    model: str
    messages: Annotated[tuple[Message, ...], Meta(min_length=1)]
    seed: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)]
    max_tokens: Annotated[int, Meta(ge=1, le=MAX_ANSWER_TOKENS)] | None = None
    temperature: Annotated[float, Meta(ge=0, le=2)] = 1.0
    top_p: Annotated[float, Meta(ge=0, le=1)] = 1.0
    stop: Annotated[tuple[_Stop, ...], Meta(max_length=MAX_STOPS)] = ()
    tools: Annotated[tuple[Tool, ...], Meta(max_length=MAX_TOOLS)] = ()
    must_call: bool = False
    """Whether the answer must be a call to one of `tools`."""
    schema: str = ""
    """A JSON schema that the answer must fit, as text."""
    top_k: Annotated[int, Meta(ge=0, le=MAX_TOP_K)] = 0
    """How many of the likeliest tokens may be drawn. 0 is all."""
    min_p: Annotated[float, Meta(ge=0, le=1)] = 0.0
    """The least chance that a drawn token may have, as a share of the likeliest one's."""
    frequency_penalty: Annotated[float, Meta(ge=-2, le=2)] = 0.0
    """Taken off a token's logit for each time that it is in the penalties' window."""
    presence_penalty: Annotated[float, Meta(ge=-2, le=2)] = 0.0
    """Taken off the logit of a token that is in that window."""
    repetition_penalty: Annotated[float, Meta(ge=0.5, le=2)] = 1.0
    """Divides such a token's logit if that is positive, and otherwise multiplies it. It comes first."""
    thinking: bool | None = None
    """Whether a model that can think before it answers does so. None leaves that to its template."""
    thinking_budget: Annotated[int, Meta(ge=0, le=MAX_ANSWER_TOKENS)] | None = None
    """A thought is closed once it has this many tokens."""
    one_call: bool = False
    """Whether the answer ends with its first tool call."""
    penalty_window: Annotated[int, Meta(ge=0, le=MAX_PENALTY_WINDOW)] | None = None
    """How many of the context's last tokens the penalties count. None leaves that to the engine."""
    raw: bool = False
    """Whether its lone text gets no chat template, so that its control tokens take effect."""
    day: Annotated[int, Meta(ge=0, le=LAST_DAY)] | None = None
    """The date that a chat template is given, in days since 1970. None is 1 January 2026."""
    logprobs: Annotated[int, Meta(ge=0, le=MAX_TOP)] | None = None
    """If each token is to come with its odds, how many of the likeliest tokens they list."""

    @property
    def penalised(self) -> bool:
        return bool(self.frequency_penalty or self.presence_penalty or self.repetition_penalty != 1)

    @property
    def continues(self) -> bool:
        """Whether the answer goes on from the last message's text, and opens no turn of its own."""
        last = self.messages[-1]
        unfinished = last.role == "assistant" and bool(last.content) and not last.tool_calls
        return unfinished and not self.structured

    @property
    def may_think(self) -> bool:
        """Whether a thought's tag at the answer's start opens one. Otherwise it is text like any other."""
        return self.thinking is not False and not self.continues

    @property
    def structured(self) -> bool:
        """Whether the answer, but for a thought, is all JSON or tool calls."""
        return bool(self.schema or self.must_call)

    @property
    def must_not_call(self) -> bool:
        """Whether the prompt shows earlier calls, which a model tends to imitate, and no tool is left."""
        return not (self.tools or self.schema) and any(map(attrgetter("tool_calls"), self.messages))

    @property
    def lone_text(self) -> bool:
        """Whether there is no conversation, but only a text to go on from."""
        return self.continues and len(self.messages) == 1 and not self.tools


class RequestError(Exception):
    """The request can't be honoured. `param` names the field as the OpenAI API does."""

    def __init__(self, message: str, param: str | None, code: str = "invalid_value") -> None:
        super().__init__(message)
        self.param = param
        self.code = code


# Why a real model's template or tokenizer can't be given a prompt, by the code of a host's refusal.
UNREADABLE = {
    "no_token": "The model has no token for a character of the prompt, such as a control character. "
    "Remove or escape it.",
    "long_run": "The model's tokenizer would take too long over the prompt's runs of digits or blanks. "
    "Break them into lines.",
    "many_messages": "The model's chat template would take too long over so many messages. "
    "Leave out the oldest, or join them.",
}


def day_of(ledger_time: int) -> int:
    """As `Request.day` counts, in UTC."""
    return ledger_time // 86_400_000


def texts(request: Request) -> list[str]:
    """All the text that goes into the prompt. With many messages, a generator takes thrice as long."""
    found = [request.schema]
    for tool in request.tools:
        found += tool.name, tool.description, tool.parameters
    for message in request.messages:
        found += message.name, message.thought, message.content
        for call in message.tool_calls:
            found += call.name, call.arguments
    return found


def too_large(request: Request) -> bool:
    """Lengths are added up first, because one string in memory may stand in the request many times."""
    return sum(map(len, texts(request))) > MAX_REQUEST_BYTES or len(encode(request)) > MAX_REQUEST_BYTES


def check_features(model: Model, request: Request) -> None:
    if request.raw and not request.lone_text:
        raise RequestError("A raw prompt is one text, with no tools or format.", "raw")
    if request.tools and "tools" not in model.features:
        raise RequestError(f"{model.name} can't call tools. Leave them out, or use another model.", "tools")
    if request.must_call and not request.tools:
        raise RequestError("A tool call is required, but no tools are given.", "tool_choice")
    if request.schema and "schema" not in model.features:
        raise RequestError(
            f"{model.name} can't follow a JSON schema. Leave it out, or use another model.", "response_format"
        )
    last = request.messages[-1]
    if request.structured and last.role == "assistant" and not last.tool_calls and _breaks_off(last.content):
        param = "response_format" if request.schema else "tool_choice"
        raise RequestError(
            f"With '{param}', a final assistant message can't be continued. Leave one of them out.", param
        )


def _breaks_off(text: str) -> bool:
    """Whether it ends inside JSON or a call, or just before JSON. Any other text is a finished turn."""
    text = text.strip()
    open_string = text.startswith('"') and text.count('"') == 1
    return open_string or text.endswith(("```json", "<tool_call>")) or ends_in_json(text)


def answer_limit(model: Model, request: Request, prompt_tokens: int = 0) -> int:
    """The most tokens that the answer may have. Without the prompt's length, this is an upper bound."""
    wanted = request.max_tokens or model.default_max_tokens or MAX_ANSWER_TOKENS
    return min(wanted, model.context - prompt_tokens)
