"""A chat keeps its readers when another opens as it did."""

import pytest

from tests.gateway.rig import completed, failed, request
from tests.overlay.test_choice import club, next_turn, route_to_standby
from tests.overlay.test_register import UNAUDITED, lose_entry


@pytest.mark.parametrize("opening", ["Hello", "Hi"])
def test_no_reader_of_a_second_question_carries_it_when_it_is_sent_again(opening):
    route_to_standby(network := club(5, 5, parameters=UNAUDITED))
    completed(network, first := network.ask(request("Hi")))
    completed(network, second := network.ask(next_turn(first)))
    lose_entry(network)
    completed(network, network.ask(request(opening)))
    assert failed(network, again := network.ask(second.request)).code == "no_entry"
    assert not again.query.trace.parts
