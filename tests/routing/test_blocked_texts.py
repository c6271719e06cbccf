"""`block-text` follows a text into every request that has it."""

import json
from argparse import Namespace
from itertools import combinations

import pytest
from msgspec.structs import replace

from hearthnet.cli import texts
from hearthnet.lab.bench.workload import prose
from hearthnet.ledger.bulletin import NOTICE_SECONDS
from hearthnet.ledger.state.decrees import words
from hearthnet.ledger.state.transactions import Decree, encode_transaction
from hearthnet.models.outline import Outline, blocking_tags, part_tags
from hearthnet.models.request import Message, Tool
from hearthnet.net.wire import encode
from tests.gateway.rig import completed, town
from tests.routing.test_slots import PUBLIC, chat

SECRET = prose("mistake", 1000)
PLAIN = chat(SECRET)
NOTES = Message("system", prose("notes", 300))
FORMS = {
    "thinking": replace(PLAIN, thinking=False),
    "tools": replace(PLAIN, tools=(Tool("tide", prose("tide", 50), "{}"),)),
    "second": replace(PLAIN, messages=(Message("system", "Be brief."), *PLAIN.messages)),
    "before notes": replace(PLAIN, messages=(PLAIN.messages[0], NOTES, PLAIN.messages[1])),
    "after a preface": chat(prose("preface", 100) + SECRET),
    "in the middle": chat(prose("preface", 1500) + SECRET + prose("sequel", 1500)),
}


def order(action, text):
    return texts.order(action, Namespace(text=str(text)))


@pytest.fixture
def file(tmp_path):
    messages = [{"role": each.role, "content": each.content} for each in PLAIN.messages]
    (path := tmp_path / "request.json").write_text(json.dumps({"model": "standin", "messages": messages}))
    return path


def vote(network, motion):
    for founder in (*network.relays.values(), *network.hosts.values()):
        ledger = founder.ledger
        ledger.submit(encode_transaction(ledger.roster.network, founder.key, Decree(ledger.time, motion)))
    network.world.run(110)


def holders(network):
    held = ((*host.texts._held.values(), *host.borrowed._held.values()) for host in network.hosts.values())
    return sum(any(SECRET.encode() in encode(text.request) for text in each) for each in held)


def declare(network, request):
    asked = replace(request, messages=(*request.messages[:-1], Message("user", f"{network.world.time}?")))
    completed(network, network.ask(asked, PUBLIC))
    network.world.run(20)


@pytest.mark.parametrize("form", FORMS)
def test_hosts_forget_a_blocked_text_in_any_form_and_keep_none_until_it_is_released(file, form):
    declare(network := town(hosts=6, relays=4), FORMS[form])
    assert holders(network) == 6
    vote(network, order("block-text", file))
    assert not holders(network) and not any(host.engine.cache.pins for host in network.hosts.values())
    for request in FORMS.values():
        declare(network, request)
    ledger = next(iter(network.relays.values())).ledger
    named = [entry for entry in ledger.roster.bulletin.values() if entry.text]
    assert not holders(network) and all(entry.ends_within(NOTICE_SECONDS, ledger.time) for entry in named)
    vote(network, order("release-text", file))
    declare(network, FORMS[form])
    assert holders(network) == 6


def test_one_vote_blocks_a_file_with_thirty_long_system_messages(file):
    body = json.loads(file.read_text())
    body["messages"][1:1] = [{"role": "system", "content": prose(f"note {n}", 300)} for n in range(29)]
    file.write_text(json.dumps(body))
    declare(network := town(hosts=6, relays=4), FORMS["in the middle"])
    assert holders(network) == 6
    vote(network, order("block-text", file))
    assert not holders(network)


@pytest.mark.parametrize("action", texts.ACTIONS)
def test_another_founder_can_vote_by_a_votes_words(file, action):
    assert order(*words(order(action, file)).split()) == order(action, file)


def test_a_block_covers_dated_variants_and_no_other_text():
    blocked = part_tags(PLAIN)
    assert all(blocked & part_tags(chat(f"It is day {n} of the year. {SECRET}")) for n in range(200))
    assert not any(blocked & part_tags(chat(prose(f"other {n}", 1000))) for n in range(200))


def test_a_block_of_a_short_tool_covers_no_other_with_the_same_boilerplate():
    def tags(number, system="Be brief."):
        schema = {
            "type": "object",
            "properties": {f"field{number}": {"type": "string", "description": "What to look for"}},
            "required": [f"field{number}"],
            "additionalProperties": False,
            "$schema": "http://json-schema.org/draft-07/schema#",
        }
        tool = Tool(f"tool{number}", prose(f"tool {number}", 50)[:60], json.dumps(schema))
        return part_tags(replace(chat(system), tools=(tool,)))

    assert all(tags(number) & tags(number, SECRET) for number in range(50))
    assert not any(one & other for one, other in combinations(map(tags, range(50)), 2))


def blocks(message, other):
    request = chat(other)
    text = Outline.of(request).families[0].ends[0].cut(request)
    return bool(texts._tags_of(chat(message)) & blocking_tags(text))


def amid(text, number):
    return prose(f"before {number}", 600)[: 1200 + number] + text + prose(f"after {number}", 1200)


@pytest.mark.parametrize("length", [512, 1023, 1024, 5000])
def test_a_block_finds_its_message_at_any_place_in_a_longer_one(length):
    messages = [prose(f"mistake {number}", length)[:length] for number in range(130)]
    assert sum(not blocks(each, amid(each, number)) for number, each in enumerate(messages)) == 0


@pytest.mark.parametrize("length", [512, 1023, 5000])
def test_a_block_covers_no_text_that_quotes_a_third_of_its_message(length):
    messages = [prose(f"mistake {number}", length)[:length] for number in range(100)]
    assert sum(blocks(each, amid(each[: length // 3], number)) for number, each in enumerate(messages)) == 0


REPETITIVE = {
    "copies": lambda number: 200 * prose(f"refrain {number}", 50)[: 20 + number] + SECRET,
    "table": lambda number: "".join(f'{{"customer": {number}{row}, "paid": true}}\n' for row in range(300)),
}


@pytest.mark.parametrize("kind", REPETITIVE)
def test_a_block_finds_a_repetitive_message_at_any_place_in_a_longer_one(kind):
    messages = map(REPETITIVE[kind], range(40))
    assert sum(not blocks(each, amid(each, 23 * number)) for number, each in enumerate(messages)) == 0


def test_a_block_of_a_padded_message_covers_no_other_with_such_padding():
    assert not blocks(SECRET[:40] + 500 * " " + SECRET[40:500], amid(600 * " ", 0))


def toolbox(name, count):
    return tuple(Tool(f"{name}{n}", prose(f"{name} {n}", 200)[:600], "{}") for n in range(count))


@pytest.mark.parametrize("count", [1, 2, 3, 7, 40])
def test_a_block_finds_its_tools_amid_others_but_not_a_few_of_them(count):
    def covers(some, before):
        request = replace(chat("Be brief."), tools=(*toolbox("early", before), *some, *toolbox("late", 20)))
        return bool(tags & blocking_tags(Outline.of(request).families[0].ends[0].cut(request)))

    tags = texts._tags_of(replace(chat("Be brief."), tools=(tools := toolbox("mistake", count))))
    assert all(covers(tools, before) for before in range(1, 9))
    assert not covers(tools[: count // 3], 5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="What is left of it looks like a quotation")
def test_a_block_finds_an_edited_message_inside_a_longer_one():
    message = SECRET[:1024]
    assert blocks(message, amid(f"{message[:512]} today {message[512:]}", 0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its passage could be a stock sentence")
def test_a_block_finds_a_short_message_inside_a_longer_one():
    assert blocks(SECRET[:500], amid(SECRET[:500], 0))


def test_a_block_of_tools_spares_an_application_that_has_only_their_short_stock_ones():
    stock, private = toolbox("stock", 4), Tool("private", prose("private", 1000), "{}")
    other = replace(chat("Be kind."), tools=(*toolbox("early", 3), *stock, *toolbox("late", 20)))
    tags = texts._tags_of(replace(chat("Be brief."), tools=(*stock, private)))
    assert not tags & blocking_tags(Outline.of(other).families[0].ends[0].cut(other))


def document(text, *system):
    return replace(PLAIN, messages=(*system, Message("user", text)))


def blocks_listing(blocked, request):
    """Whether a block covers the longest text that the request helps to list, which omits its tail."""
    _, ends, shared = Outline.of(request).families[0]
    return bool(texts._tags_of(blocked) & blocking_tags(ends[shared - 1].cut(request)))


@pytest.mark.parametrize("length", [2048, 2300, 2560, 3072, 3584, 5120])
def test_a_block_finds_a_first_message_after_any_preamble(length):
    def found(number):
        message = prose(f"mistake {number}", length)[:length]
        preamble = prose(f"before {number}", 600)[: 20 + 9 * number]
        return blocks_listing(document(message), document(preamble + message))

    assert sum(not found(number) for number in range(130)) == 0


def test_a_block_covers_a_first_message_that_is_short_beside_its_system_prompt():
    message = prose("letter", 1000)[:3000]
    assert blocks_listing(document(message, Message("system", prose("rules", 3000))), document(message))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="What is listed of it looks like a quotation")
def test_a_block_finds_a_system_message_that_ends_a_first_message():
    assert blocks_listing(chat(SECRET[:1500]), document(prose("before", 600)[:1100] + SECRET[:1500]))


def saved(path, *system, **options):
    messages = [*({"role": "system", "content": each} for each in system), {"role": "user", "content": "Hi"}]
    path.write_text(json.dumps({"model": "standin", "messages": messages} | options))
    return path


def test_a_block_covers_a_longer_text_that_was_reserved_before_it(file, tmp_path):
    longer = saved(tmp_path / "longer.json", "Be brief.", SECRET)
    declare(network := town(hosts=6, relays=4), FORMS["second"])
    vote(network, order("reserve-text", longer))
    vote(network, order("block-text", file))
    assert not holders(network)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Two blocks share the tags of a common part")
def test_releasing_a_longer_text_keeps_the_block_of_its_part(file, tmp_path):
    longer = saved(tmp_path / "longer.json", SECRET, NOTES.content)
    vote(network := town(hosts=6, relays=4), order("block-text", file))
    vote(network, order("block-text", longer))
    vote(network, order("release-text", longer))
    declare(network, PLAIN)
    assert not holders(network)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Tags are of a schema's text")
def test_a_block_covers_its_tools_though_the_file_has_sorted_keys(tmp_path):
    def tags(number, sort_keys):
        fields = {
            f"f{9 - n}": {"type": "string", "description": prose(f"{number} {n}", 60)} for n in range(9)
        }
        function = {"name": "look", "parameters": {"type": "object", "properties": fields}}
        tools = json.loads(json.dumps([{"type": "function", "function": function}], sort_keys=sort_keys))
        return set(order("block-text", saved(tmp_path / "tools.json", tools=tools)).tags)

    assert all(tags(number, True) & tags(number, False) for number in range(20))
