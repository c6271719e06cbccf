"""A burst loses only what there is no time for, and no work that hosts have done for it."""

from collections import Counter

from hearthnet.gateway.outcome import Options, Siblings
from tests.gateway.rig import request, town, under_way
from tests.gateway.test_overload import done


def test_of_too_many_requests_for_several_answers_each_gets_all_or_none():
    network = town(hosts=5)
    requests = [Options(deadline=20, siblings=Siblings()) for _ in range(40)]
    # Everyone's first choice, and then everyone's second, as the HTTP front makes them.
    readings = []
    for seed in range(8 * 40):
        readings.append(network.ask(request(f"{seed}", seed, max_tokens=160), requests[seed % 40]))
        network.world.run(0.0001)
    network.finish(*readings)
    answers = Counter(sum(map(done, readings[first::40])) for first in range(40))
    assert answers.keys() == {0, 8} and answers[8] > 15


def test_a_host_is_not_told_the_deadline_of_a_whole_list():
    network = town()
    _, host = under_way(network, options=Options(deadline=5000, siblings=Siblings(100)))
    (stream,) = host._streams.running
    assert stream._order.deadline == 128
