"""The parameters that the APIs share."""

import dataclasses
import secrets
from collections.abc import Sequence

from msgspec.structs import replace

from hearthnet.gateway.api.fields import Fields, agreed, checked_text, compact, harmless, load, wrong_type
from hearthnet.gateway.api.misfits import refuse_unreadable
from hearthnet.gateway.api.thinking import Thinking
from hearthnet.gateway.api.tools import ToolChoice, read_tools
from hearthnet.gateway.api.unused import NEVER_EMPTY
from hearthnet.ledger.records import Model
from hearthnet.models.odds import MAX_TOP
from hearthnet.models.request import (
    ANY_JSON,
    ANY_OBJECT,
    MAX_ANSWER_TOKENS,
    MAX_PENALTY_WINDOW,
    MAX_STOP_LENGTH,
    MAX_STOPS,
    MAX_TOP_K,
    Message,
    Request,
)
from hearthnet.models.sampling import Settings, defaults_of, with_settings

# Local servers' words for no limit, and for the rest of the context.
_NO_LIMIT = (-1, -2)

# Each choice is a query of its own. LangChain sends its prompts 20 at a time.
MAX_N = 16
MAX_QUERIES = 128


@dataclasses.dataclass(frozen=True)
class ParsedRequest:
    """What a client asked for, and the form of the reply."""

    request: Request
    queries: tuple[Request, ...]
    """What leaves this machine: `n` for each prompt. They differ from `request` only in prompt and seed."""
    n: int
    stream: bool
    include_usage: bool
    parallel_calls: bool
    namespaces: dict[str, str]
    """By a tool's name in the request, the namespace that the client put it in."""
    show_thoughts: bool = True
    warming: bool = False
    """Whether the prompt is only to be cached, and nothing is shown of the answer."""
    settings: Settings = dataclasses.field(default_factory=dict)
    """The sampling settings that the client gave."""
    any_seed: bool = False
    """Whether the client left the seed to chance."""

    def for_model(self, model: Model) -> "ParsedRequest":
        """With the model's defaults for the others."""
        settings = {**defaults_of(model), **self.settings}
        request, *queries = (with_settings(each, settings) for each in (self.request, *self.queries))
        return dataclasses.replace(self, request=request, queries=tuple(queries))


def read_request(
    body: Fields,
    messages: tuple[Message, ...],
    *,
    max_tokens: int | None,
    schema: str,
    thinking: Thinking,
    choice: ToolChoice,
    stop_field: str = "stop",
    n: int = 1,
    more_prompts: Sequence[tuple[Message, ...]] = (),
    raw: bool = False,
    logprobs: int | None = None,
) -> ParsedRequest:
    """The keywords are what each API spells in its own way. -1 means what it does on local servers."""
    tools, namespaces = read_tools(body, choice)
    refuse_unreadable([("The schema", schema)], "response_format")
    seed = body.integer("seed", -(2**63), 2**63 - 1)
    settings = _read_settings(body)
    request = Request(
        model=body.name("model"),
        messages=messages,
        seed=_seed(seed, 0),
        max_tokens=max_tokens,
        stop=_read_stops(body, stop_field),
        tools=tools,
        must_call=choice.required,
        schema=schema,
        thinking=thinking.wanted,
        thinking_budget=thinking.budget,
        one_call=bool(tools) and (choice.named or not choice.parallel),
        raw=raw,
        logprobs=logprobs,
    )
    request = with_settings(request, settings)
    stream_options, usage = body.child("stream_options"), body.child("usage")
    include_usage = stream_options.flag("include_usage") | usage.flag("include")  # The last is OpenRouter's.
    usage.finish()
    stream_options.finish(harmless("include_obfuscation continuous_usage_stats"))
    prompts = messages, *more_prompts
    queries = tuple(
        replace(request, messages=each, seed=_seed(seed, k)) for each in prompts for k in range(n)
    )
    stream = body.flag("stream")
    return ParsedRequest(
        queries[0],
        queries,
        n,
        stream,
        include_usage,
        choice.parallel,
        namespaces,
        thinking.shown,
        settings=settings,
        any_seed=seed in (None, -1),
    )


def _read_settings(body: Fields) -> Settings:
    top_k, window = (
        body.integer("top_k", -1, MAX_TOP_K),
        body.integer("repeat_last_n", -1, MAX_PENALTY_WINDOW),
    )
    repetition = {name: body.number(name, 0.5, 2) for name in ("repeat_penalty", "repetition_penalty")}
    settings = {
        "temperature": body.number("temperature", 0, 2),
        "top_k": 0 if top_k == -1 else top_k,
        "top_p": body.number("top_p", 0, 1),
        "min_p": body.number("min_p", 0, 1),
        "frequency_penalty": body.number("frequency_penalty", -2, 2),
        "presence_penalty": body.number("presence_penalty", -2, 2),
        "repetition_penalty": agreed(repetition),
        "penalty_window": MAX_PENALTY_WINDOW if window == -1 else window,
    }
    return {name: value for name, value in settings.items() if value is not None}


def _seed(given: int | None, choice: int) -> int:
    """Random seeds are each drawn afresh, since neighbours would tell hosts that one user sent them."""
    return secrets.randbits(63) if given is None or given == -1 else (given + choice + 2**63) % 2**64 - 2**63


def read_fields(text: bytes | str, honoured: str = "") -> Fields:
    """A request's body. Ollama's clients put its sampling parameters in `options`."""
    body = Fields(load(text))
    body.lift("options")
    for name in NEVER_EMPTY:
        if name != honoured and body.take(name) not in (None, ""):
            raise body.error(name, "is not supported. Remove it.", "unsupported_parameter")
    return body


def read_limit(body: Fields, *names: str) -> int | None:
    """The answer's limit, by any of `names` or those of local servers. The context may end it sooner."""
    limits = {}
    for name in (*names, "n_predict", "num_predict"):
        if body.peek(name) in _NO_LIMIT:
            body.take(name)
        limits[name] = body.integer(name, 1, 2**63 - 1)
    limit = agreed(limits)
    return limit and min(limit, MAX_ANSWER_TOKENS)


def read_logprobs(body: Fields) -> int | None:
    """As `Request.logprobs`, from a switch and a count."""
    wanted, top = body.flag("logprobs"), body.integer("top_logprobs", 0, MAX_TOP) or 0
    if top and not wanted:
        raise body.error("top_logprobs", "needs 'logprobs' to be true.")
    return top if wanted else None


def read_format(form: Fields) -> str:
    """The schema that the answer must fit, or "" for free text."""
    schema = ""
    match form.choice("type", ("text", "json_object", "json_schema"), default="text"):
        case "json_object":
            schema = form.schema("schema", ANY_OBJECT)
        case "json_schema":
            form = form.unwrap("json_schema")
            schema = form.schema("schema", ANY_JSON)
            if description := form.text("description", ""):
                described = {"description": description} | load(schema)
                if described["description"] != description:
                    described["description"] = f"{description}\n\n{described['description'] or ''}".strip()
                schema = compact(described, form.param("schema"))
    form.finish(harmless("name strict"))
    return schema


def _read_stops(body: Fields, name: str) -> tuple[str, ...]:
    value = body.take(name)
    if value is None:
        return ()
    if not isinstance(value, str | list):
        raise wrong_type(name, "a string or an array of strings")
    stops = [value] if isinstance(value, str) else value
    if len(stops) > MAX_STOPS:
        raise body.error(name, f"has more than {MAX_STOPS} strings.", "array_above_max_length")
    stops = [checked_text(stop, name) for stop in stops]
    if any(len(stop) > MAX_STOP_LENGTH for stop in stops):
        raise body.error(name, f"has a string of over {MAX_STOP_LENGTH} characters.")
    return tuple(stop for stop in stops if stop)
