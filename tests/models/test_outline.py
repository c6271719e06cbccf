"""Which prompts are placed together."""

import random

import pytest

from hearthnet.lab.bench.workload import prose
from hearthnet.models.outline import Outline
from hearthnet.models.request import Message, Request
from hearthnet.models.sharing import LOT_ODDS, draws_lot

TEMPLATES = {
    "prose": lambda rng: prose(f"t{rng.random()}", 600),
    "one sentence": lambda rng: f"You are helpful assistant {rng.randrange(999)} of the inn. " * 60,
    "no spaces": lambda rng: "".join(chr(rng.randrange(0x4E00, 0x9FFF)) for _ in range(800)),
}


def key(system="", user="Hi"):
    messages = (Message("system", system),) * bool(system) + (Message("user", user),)
    return Outline.of(Request("m", messages, 1)).key


@pytest.mark.parametrize("kind", TEMPLATES)
@pytest.mark.parametrize("where", ["system", "user"])
def test_a_changed_field_seldom_changes_the_placing_key(kind, where):
    rng, moved = random.Random(1), 0
    for _ in range(200):
        template = TEMPLATES[kind](rng)
        at = rng.randrange(len(template))
        filled = (f"{template[:at]} code {rng.randrange(100, 999)} {template[at:]}" for _ in range(2))
        moved += len({key(**{where: text}) for text in filled}) > 1
    assert moved <= 8


def test_different_texts_have_different_keys_and_a_short_one_has_none():
    assert len({key(prose(f"p{n}", 1800)) for n in range(100)}) >= 98
    assert key("Be brief.", prose("question", 400)) == b""


@pytest.mark.parametrize("system", ["", "Be brief.", prose("rules", 1000)])
def test_a_document_is_placed_by_its_own_text_whatever_the_question(system):
    one, other = prose("one", 3000), prose("other", 3000)
    assert key(system, one + "Why?") == key(system, one + prose("q", 300)) != key(system, other + "Why?")


def test_a_gateway_draws_one_lot_for_a_system_prompt_whatever_follows_it_and_wins_its_share():
    def lot(user):
        return Outline.of(
            Request("m", (Message("system", prose("rules", 600)), Message("user", user)), 1)
        ).lots

    assert lot("Hi") == lot(prose("one", 3000)) == lot(prose("other", 9000))
    secrets = [number.to_bytes(2) for number in range(100 * LOT_ODDS)]
    assert 75 < sum(draws_lot(secret, b"family") for secret in secrets) < 125
    assert not any(draws_lot(secret, b"") for secret in secrets)
