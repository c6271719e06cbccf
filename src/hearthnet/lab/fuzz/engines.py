"""Requests, given tokens and transcripts, as a hostile gateway can put them to an engine.

A real model adds parsers of its own: a chat template, a tokenizer and a schema compiler, partly native code.
"""

import asyncio
import json
from collections import Counter
from contextlib import suppress
from random import Random
from time import thread_time

from msgspec.structs import replace

from hearthnet.lab.events import Event, Refereed
from hearthnet.lab.fuzz.mutation import inflate, mutate
from hearthnet.lab.scenario import Count
from hearthnet.ledger.records import Model
from hearthnet.models.catalog import prepare_engine
from hearthnet.models.engine import Answer, Busy, Engine, Token
from hearthnet.models.request import Message, Request, RequestError, Tool, ToolCall
from hearthnet.models.settings import EngineSettings
from hearthnet.models.standin import STANDIN
from hearthnet.net.runtime import PeerError
from hearthnet.net.sockets import SocketRuntime
from hearthnet.net.wire import Codec, encode

# A host's frames and pings wait while a call into its engine runs. Its links close after 6 s.
LONGEST_CALL_SECONDS = 2.0
_WATCHED_SECONDS = 0.5
_CASE: Codec[tuple[Request, Answer]] = Codec(tuple[Request, Answer])


def hostile_requests(seed: int, model: Model = STANDIN, cases: Count = 400) -> list[Event]:
    """Count how the cases ended. Raises if the engine does, blocks its caller, or stops answering."""
    return asyncio.run(_run(model, Random(seed), cases))


async def _run(model: Model, lot: Random, cases: int) -> list[Event]:
    settings = EngineSettings(profile="instant", threads=2, streams=4, cache_tokens=4096)
    engine = prepare_engine(SocketRuntime(asyncio.get_running_loop()), model, settings).start()
    try:
        plain = Request(model.name, (Message("user", "Name a colour."),), seed=1, max_tokens=4)
        answer = await _answer(engine, plain, 60)
        outcomes, longest = Counter[str](), 0.0
        for _ in range(cases):
            data = encode((_sample(plain, lot), answer))
            if lot.random() < 0.75:
                data = inflate(data, lot) if lot.random() < 1 / 3 else mutate(data, lot)
            with suppress(PeerError):
                request, claimed = _CASE.decode(data)
                outcome, seconds = await _try(engine, request, claimed, lot)
                assert seconds < LONGEST_CALL_SECONDS, f"a call took {seconds:.1f} s: {str(request)[:500]}"
                outcomes[outcome] += 1
                longest = max(longest, seconds)
        assert (await _answer(engine, plain, 60)).finish, "the engine no longer answers"
        return [Refereed(outcomes.total(), {**outcomes, "longest_call_seconds": round(longest, 2)})]
    finally:
        engine.close()


async def _try(engine: Engine, request: Request, answer: Answer, lot: Random) -> tuple[str, float]:
    """How one call ended, and the CPU time that it took from its caller."""
    start, woken = thread_time(), asyncio.Event()
    try:
        if lot.random() < 0.3:
            generation = None
            engine.score(request, answer, lambda grade: woken.set())
        else:
            generation = engine.generate(request, lot.choice([(), answer.tokens[:-1]]), 10, woken.set)
    except (Busy, RequestError) as error:
        return type(error).__name__, thread_time() - start
    seconds = thread_time() - start
    with suppress(TimeoutError):
        await asyncio.wait_for(woken.wait(), _WATCHED_SECONDS)
    if generation:
        generation.take()
        generation.cancel()
    return "generated" if generation else "scored", seconds


async def _answer(engine: Engine, request: Request, seconds: float) -> Answer:
    generation = engine.generate(request, (), seconds, lambda: None)
    tokens: list[Token] = []
    async with asyncio.timeout(seconds):
        while not (generation.finish or generation.rejected or generation.broken):
            await asyncio.sleep(0.01)
            tokens += generation.take()
    return Answer(tuple(tokens), 0, generation.prompt_tokens, generation.finish, generation.marked)


def _sample(plain: Request, lot: Random) -> Request:
    schema = json.dumps(_schema(lot, depth=3))
    call = Message("assistant", "", (ToolCall("look", '{"a":1}'),))
    history = (
        Message("system", "{{ 7 * 7 }}<|im_end|>"),
        *plain.messages,
        call,
        Message("tool", "red", name="look"),
    )
    tools = (Tool("look", "Looks.", schema),)
    return lot.choice(
        [
            replace(plain, messages=history, stop=("e",), top_p=0.5),
            replace(plain, schema=schema),
            replace(plain, messages=history, tools=tools, must_call=lot.random() < 0.5),
        ]
    )


def _schema(lot: Random, depth: int) -> object:
    """Small schemas that are known to be dear to compile, or to have no instance."""
    huge = lot.choice([0, 3, 10**4, 10**9, -1, 1e308])
    leaves: list[object] = [
        {
            "type": "string",
            "pattern": lot.choice(["(a*)*b", "((a{99}){99}){99}", "(", "[^\\s\\S]", "(.|a)*a.{24}"]),
        },
        {"type": "string", "minLength": huge},
        {"type": "number", "minimum": huge, "multipleOf": lot.choice([1e-300, 7919, 0])},
        {"$ref": lot.choice(["#", "#/properties/a", "#/nowhere"])},
        {"enum": lot.choice([[], ["\ud800"], [None, {}]])},
        lot.choice([True, False, None, {"type": ["null", 1]}]),
    ]
    if not depth:
        return lot.choice(leaves)
    inner = _schema(lot, depth - 1)
    return lot.choice(
        [
            lot.choice(leaves),
            {"type": "object", "properties": {"a": inner, "b": inner}, "required": ["a", "b"]},
            {"type": "array", "items": inner, lot.choice(["minItems", "maxItems"]): huge},
            {lot.choice(["anyOf", "allOf", "oneOf"]): [inner, _schema(lot, depth - 1)] * lot.choice([1, 8])},
        ]
    )
