"""However a text comes again, none of its readers sees the address, and it is served like any other.

Each case is a list of prompts. All but the last are sent while the network is whole, to every reader in turn.
"""

import json
from itertools import cycle
from random import Random
from string import ascii_lowercase

import pytest
from msgspec.structs import replace

from hearthnet.models.request import Message
from tests.gateway.rig import completed, failed, request, route_to, tool_request
from tests.overlay.clubs import WatchedClub

LOT = Random(1)


def words(size):
    return "".join(LOT.choices(f"{ascii_lowercase}     ", k=size))


def chat(*texts, **fields):
    """A text is the user's, unless it is a `Message` already."""
    messages = tuple(Message("user", each) if isinstance(each, str) else each for each in texts)
    return replace(request(**{"max_tokens": 6} | fields), messages=messages)


def system(text):
    return Message("system", text)


def said(text):
    return Message("assistant", text)


def raw(text):
    return chat(said(text), raw=True)


def call(*texts):
    return replace(tool_request(), messages=chat(*texts).messages)


def numbered(text):
    return "\n".join(f"{number:6}\t{line}" for number, line in enumerate(text.splitlines(), 1))


DOCUMENT, RULES, PASSAGE, EXAMPLE = words(4000), words(2000), words(1000), said(words(64))
LINES = [words(30) for _ in range(30)]
FILE, SHORT = "\n".join(LINES), [words(6) for _ in range(20)]
HI = "Hi", said("Hello!")

CASES = {
    "sent again": [chat(DOCUMENT), chat(DOCUMENT)],
    "edited": [chat(DOCUMENT), chat(f"{DOCUMENT[:2000]} edited {DOCUMENT[2005:]}")],
    "a long excerpt": [chat(DOCUMENT), chat(DOCUMENT[:3000])],
    "a short excerpt": [chat(DOCUMENT), chat(DOCUMENT[:100])],
    "a passage beside other words": [chat(words(2000) + PASSAGE), chat(words(2000) + PASSAGE)],
    "passages in a new order": [chat(PASSAGE + RULES + "Who?"), chat(RULES + PASSAGE + "Why?")],
    "a document in a system prompt": [chat(system(DOCUMENT), "Who?"), chat(system(DOCUMENT), "Why?")],
    "a document in another role": [chat("Read.", Message("tool", DOCUMENT)), chat(said(DOCUMENT), "Why?")],
    "a file with line numbers": [chat(FILE), chat(numbered(FILE))],
    "a file as JSON": [chat(FILE), chat(json.dumps(FILE))],
    "a template's second use": [chat(f"{RULES} Who?"), chat(f"{RULES} Why?")],
    "a template's tenth use": [chat(f"{RULES} {number}?") for number in range(10)],
    "labels in any order": [chat("\n".join([*LOT.sample(LINES, 30), words(80)])) for _ in range(9)],
    "a chat that is sent as one message": [chat(DOCUMENT + PASSAGE[: 100 * turn]) for turn in range(6)],
    "an edit after a title and tags": [
        chat(PASSAGE),
        *(chat(words(800) + PASSAGE) for _ in range(3)),
        chat(f"{PASSAGE} Why?"),
    ],
    "an edit of a raw prompt": [raw(PASSAGE), raw(f"{PASSAGE[:500]} edited")],
    "edits far apart in a short raw prompt": [
        raw(" ".join(SHORT)),
        raw(" ".join("edited" if at in (5, 10, 15) else word for at, word in enumerate(SHORT))),
    ],
    "an edit of an imported chat": [chat("Hi", EXAMPLE, "Who?"), chat("Hi", EXAMPLE, "Why?")],
    "long examples in a new prompt": [
        chat(system("A"), "Rain", EXAMPLE, "Sun"),
        chat("Rain", EXAMPLE, "Fog"),
    ],
    "a new date in the system prompt": [chat(system("May"), *HI, "Who?"), chat(system("June"), *HI, "Who?")],
    "a chat that opens as an older one did": [chat("Hi"), chat(*HI, "Who?"), chat("Hi"), chat(*HI, "Why?")],
    "a call with its app's long message": [call(RULES, "Look."), call(system("A"), RULES, "Look again.")],
}


def read_by_all(club, prompts):
    """Gives the last reading."""
    readers = club.readers()
    for number, prompt, reader in zip(range(max(len(prompts), len(readers))), cycle(prompts), cycle(readers)):
        route_to(club, reader)
        completed(club, reading := club.ask(replace(prompt, seed=number)))
    assert len(club.sightings.read) == len(readers)
    return reading


@pytest.mark.parametrize("restarted", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize("case", CASES)
def test_with_an_entry_off_a_text_is_served_again_and_no_reader_sees_the_address(case, restarted):
    club, (*earlier, later) = WatchedClub(6, 6), CASES[case]
    read_by_all(club, earlier)
    club.lose(club.entries()[0])
    if restarted:
        club.restart_gateway()
    completed(club, club.ask(later))
    assert club.crossings() == []


@pytest.mark.parametrize("trouble", ["every entry is off", "`entries` names only readers"])
@pytest.mark.parametrize("case", CASES)
def test_with_only_readers_left_to_carry_it_a_text_is_refused(case, trouble):
    club, (*earlier, later) = WatchedClub(7, 7), CASES[case]
    read_by_all(club, earlier)
    if trouble == "every entry is off":
        club.lose(*club.entries())
    else:
        club.name_entries(club.readers_relays()[:2])
    assert failed(club, club.ask(later)).code == "no_relays"
    assert club.crossings() == []


@pytest.mark.parametrize("quoted_as", [said, system, str])
@pytest.mark.parametrize("stopped", [False, True], ids=["whole", "stopped"])
def test_with_an_entry_off_an_answer_is_sent_on_and_its_writer_does_not_see_the_address(stopped, quoted_as):
    club = WatchedClub(6, 6)
    read_by_all(club, [chat("Hi")])
    first = club.ask(request(max_tokens=400))
    assert club.world.run_until(lambda: len(first.text) > 200 if stopped else first.endings, 30)
    first.query.cancel()
    club.lose(club.entries()[0])
    completed(club, club.ask(chat("Please continue.", quoted_as(first.text), "Why?")))
    assert club.crossings() == []
