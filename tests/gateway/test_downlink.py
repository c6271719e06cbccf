"""Answers with logprobs wait for room on the way back. No one else is refused or blamed for them."""

import pytest

from hearthnet.gateway.outcome import Options
from tests.gateway.rig import request, right_answer, town
from tests.gateway.test_overload import done, took


def batch(network, count, tokens, seed=0):
    asked = (request(f"Page {n}.", seed + n, max_tokens=tokens, logprobs=20) for n in range(count))
    return [network.ask(each, Options(deadline=240, client="batch", whole=True)) for each in asked]


def blamed(gateway):
    return sum(gateway.counters()[f"attempts_{end}_total"] for end in ("stalled", "late"))


@pytest.mark.parametrize(("slow", "seed"), [("by their operators' cap", 1), ("by their lines", 2)])
def test_a_batch_with_logprobs_waits_for_slow_relays_and_questions_pass(slow, seed):
    network = town(seed, hosts=10, relays=7, gateways=2, profile="fast")
    for name, relay in network.relays.items():
        if slow == "by their lines":
            network.machines[name].uplink.rate = 70_000
        else:
            relay.throttle.cap = 60_000
    heavy, light = network.gateways.values()
    pages, questions = batch(network, 48, 400), []
    while not all(each.endings for each in pages):
        asked = request(f"Why {len(questions)}?", max_tokens=10)
        questions.append(network.ask(asked, Options(client="person"), (light, heavy)[len(questions) % 2]))
        network.world.run(0.5)
    network.finish(*questions)
    assert all(map(done, pages + questions))
    assert all(each.text == right_answer(each.request) for each in pages)
    assert blamed(heavy) == blamed(light) == 0
    assert took(questions)[len(questions) * 9 // 10] < 2


def test_quick_links_soon_carry_a_whole_batch_at_once():
    network = town(hosts=10, relays=7, profile="fast")
    pages = batch(network, 48, 400)
    network.finish(*pages)
    assert all(map(done, pages)) and all(len(each.endings[0].hosts) == 1 for each in pages)
    assert took(pages)[-1] < took(pages)[0] + 6
