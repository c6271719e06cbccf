"""A request costs a gateway and a host work and memory in step with its size, whatever its shape.

Work is counted in lines of Python run, and memory in bytes allocated, so neither depends on the machine.
"""

import copy
import json
import sys
import tracemalloc
from contextlib import contextmanager, suppress
from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.gateway.api.messages_request import parse_messages
from hearthnet.gateway.api.responses_memory import MAX_KEPT_BYTES, ResponseCache
from hearthnet.gateway.api.responses_request import parse_responses
from hearthnet.gateway.outcome import Completion
from hearthnet.lab.world import World
from hearthnet.models.admission import check_request
from hearthnet.models.ending import Ending
from hearthnet.models.engine import Answer, Finish, Grade, Token
from hearthnet.models.profiles import INSTANT
from hearthnet.models.request import MAX_MESSAGES, MAX_STOPS, MAX_TOOLS, Message, RequestError, Tool
from hearthnet.models.standin import STANDIN, StandinEngine, reference
from hearthnet.models.standin.draft import BATCH_TOKENS
from hearthnet.net.wire import encode
from tests.gateway.api.test_requests import FULL_CHAT, FULL_MESSAGES, FULL_RESPONSES, places, read_responses
from tests.gateway.rig import town
from tests.models.support import Puller, ask

# What any request may cost, which is mostly the stand-in's budget for schemas, and what each byte may add.
LINES, LINES_A_BYTE = 1_500_000, 20
BYTES, BYTES_A_BYTE = 1_500_000, 50

NAMESPACE = {"type": "namespace", "name": "sea", "tools": [{"type": "function", "name": "swell"}]}
APIS = [
    (parse_chat, FULL_CHAT),
    (
        read_responses,
        FULL_RESPONSES | {"tools": [*FULL_RESPONSES["tools"], NAMESPACE], "metadata": {"a": []}},
    ),
    (parse_messages, FULL_MESSAGES),
]


@contextmanager
def capped(size, lines_a_byte=LINES_A_BYTE, bytes_a_byte=BYTES_A_BYTE):
    lines, most = 0, LINES + lines_a_byte * size

    def count(frame, event, value):
        nonlocal lines
        lines += 1
        if lines > most:
            pytest.fail(f"{size} bytes ran over {most} lines")
        return count

    tracemalloc.start()
    sys.settrace(count)
    try:
        with suppress(RequestError):
            yield
    finally:
        sys.settrace(None)
        peak = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
    assert peak < BYTES + bytes_a_byte * size


def lengthened(body, text, length):
    """Every mention of `text` grows alike, so that names and ids still match."""
    return json.loads(json.dumps(body).replace(json.dumps(text), json.dumps(text.ljust(length, "x"))))


def repeat(items, place, count):
    """Copies of a function get names of their own."""
    for number in range(count):
        item = copy.deepcopy(items[place])
        if isinstance(item, dict) and item.get("type", "function") == "function":
            named = item.get("function", item)
            named |= {"name": f"f{number}"} if "name" in named else {}
        items.append(item)


def products(body):
    """Each way to make one text long and one item many, which is how a cost comes to be a product."""
    spots = places(body)
    texts = sorted({parent[key] for parent, key in spots if key in ("name", "id", "model", "description")})
    lists = [index for index, (parent, _) in enumerate(spots) if isinstance(parent, list)]
    return [(text, index) for text in texts for index in lists]


@pytest.mark.parametrize(("parse", "body"), APIS, ids=["chat", "responses", "messages"])
def test_no_long_text_and_long_list_multiply_at_the_gateway(parse, body):
    lot = Random(1)
    for text, index in products(body):
        grown = lengthened(body, text, 40_000)
        items, place = places(grown)[index]
        if len(json.dumps(items[place])) < 1000:
            repeat(items, place, lot.randrange(150, 250))
            data = json.dumps(grown)
            with capped(len(data)):
                check_request(STANDIN, parse(data).request)


def test_a_request_over_the_limit_is_refused_before_it_is_spelled_out():
    named = replace(ask().messages[0], name="n" * 100_000)
    request = replace(ask(), messages=(named,) * 1000)
    with capped(10_000):
        with pytest.raises(RequestError) as refusal:
            check_request(STANDIN, request)
        assert refusal.value.code == "context_length_exceeded"


def test_kept_responses_count_the_ids_of_their_calls():
    memory = ResponseCache(World(1).machine("10.0.0.1"))
    for number in range(20):
        call = {"type": "function_call", "call_id": str(number).ljust(MAX_KEPT_BYTES // 5), "name": "f"}
        asked = parse_responses(json.dumps({"model": "m", "input": [call]}), memory)
        memory.keep(str(number), asked.steps, {}, ())
    assert sum(bool(memory.response(str(number))) for number in range(20)) == 4


def odd_schema(lot, depth=3):
    """Wide, long and self-referring parts, which fail late or never."""
    many, name = lot.choice([2, 2000]), lot.choice(["a", "k" * 5000])
    leaves = [
        {"$ref": "#"},
        {"$ref": f"#/$defs/{name}"},
        {"type": "string", "minLength": lot.choice([4000, 99_999])},
        {"type": "integer", "minimum": 10 ** lot.choice([300, 4000])},
        {"enum": ["e"] * many},
        {"type": "object", "required": [""] * many, "additionalProperties": {"pattern": "a"}},
    ]
    if not depth:
        return lot.choice(leaves)
    inner = odd_schema(lot, depth - 1)
    outer = [
        {"anyOf": [inner, *[lot.choice([{}, {"not": {}}, {"$ref": "#"}])] * many]},
        {"type": "array", "items": inner, "minItems": lot.choice([9, 2400, 10**9])},
        {"type": "object", "properties": {name: inner}, "required": [name] * lot.choice([1, 4])},
    ]
    unknown = dict.fromkeys(map(str, range(lot.choice([0, 1500]))), 0)
    return lot.choice(outer) | lot.choice([{}, leaves[2]]) | unknown | {"$defs": {name: lot.choice(leaves)}}


@pytest.mark.parametrize("seed", range(4))
def test_no_schema_is_dear_for_a_host_that_gets_it_unchecked(seed):
    lot = Random(seed)
    for _ in range(10):
        schema = json.dumps(odd_schema(lot, lot.choice([1, 2, 3])), separators=(",", ":"))
        tools = tuple(Tool(f"f{n}", "", schema) for n in range(16 if len(schema) < 9000 else 1))
        request = ask(max_tokens=20, **lot.choice([{"schema": schema}, {"tools": tools}]))
        world = World(1)
        engine = StandinEngine(world.machine("10.0.0.1"), STANDIN, INSTANT)
        with capped(len(encode(request))):
            puller = Puller(engine, request)
            assert world.run_until(lambda puller=puller: puller.ended, 10)


MANY = 5000
SHAPES = {
    "turns": {"messages": tuple(Message("assistant" if n % 2 else "user", "a") for n in range(MANY + 1))},
    "system messages": {"messages": (*[Message("system", "a")] * MANY, Message("user", "a"))},
    "lines": {"messages": (Message("system", "a\n" * MANY), Message("user", "a\n" * MANY))},
    "tools": {"tools": tuple(Tool(f"f{n}", "d" * 100, "{}") for n in range(MAX_TOOLS))},
}


@pytest.mark.parametrize("shape", SHAPES)
def test_many_small_parts_are_cheap_all_the_way_to_a_juror(shape):
    network, request = town(hosts=6, relays=6, profile="instant", audit_rate=1.0), ask(max_tokens=5)
    request = replace(request, **SHAPES[shape])
    with capped(len(encode(request)), bytes_a_byte=4 * BYTES_A_BYTE):  # Several nodes hold it.
        reading = network.ask(request)
        network.finish(reading)
        network.world.run(1)
    assert isinstance(reading.endings[0], Completion)


def test_a_real_model_is_not_given_more_messages_than_could_fit():
    model = replace(STANDIN, engine="llama")
    check_request(model, replace(ask(), messages=ask("").messages * MAX_MESSAGES))
    with pytest.raises(RequestError, match="too long"):
        check_request(model, replace(ask(), messages=ask("").messages * (MAX_MESSAGES + 1)))


def test_given_tokens_are_searched_for_stop_strings_all_at_once():
    stops = tuple(f"{'a' * 200}{number}" for number in range(MAX_STOPS))
    given = [Token(1, b"aaaa")] * 100_000
    with capped(len(encode(given)), lines_a_byte=0):
        assert Ending(STANDIN, ask(stop=stops, max_tokens=len(given)), 1).admit(given) == len(given)


@pytest.mark.parametrize("wrong_at", [None, 3 * BATCH_TOKENS - 1])
def test_a_long_answer_is_judged_a_batch_at_a_time_while_the_host_does_other_work(wrong_at):
    request, world, events = ask(max_tokens=3 * BATCH_TOKENS, frequency_penalty=1), World(1), []
    right = reference(STANDIN, request)
    tokens = [Token(1, b"odd ") if n == wrong_at else token for n, token in enumerate(right.tokens)]
    runtime = world.machine("10.0.0.1")

    class Watched(StandinEngine):
        def passes(self, draft, batch):
            events.append(len(batch))
            runtime.call_later(0, lambda: events.append("other work"))
            return super().passes(draft, batch)

    answer = Answer(tuple(tokens), 0, right.prompt_tokens, Finish.LENGTH)
    Watched(runtime, STANDIN, INSTANT).score(request, answer, events.append)
    world.run(1)
    grade = Grade.PASS if wrong_at is None else Grade.FAIL
    assert events == [*[BATCH_TOKENS, "other work"] * 2, BATCH_TOKENS, grade, "other work"]
