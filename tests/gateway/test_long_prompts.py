"""A prompt that takes most of a minute to read, at hosts that give a third of their time to audits."""

from hearthnet.gateway.outcome import Options
from tests.gateway.rig import completed, request, tool_request, town
from tests.gateway.test_overload import documents, load


def test_a_long_prompt_among_audits_is_declined_only_a_few_times_and_its_host_is_not_late():
    network = town(hosts=6, relays=7, gateways=2, entry_rate=200.0)
    (reader, agents), calls = network.gateways.values(), documents(8000, 20, tool_request)
    load(network, 0.8, 8, calls, [agents])
    reading = network.ask(request("word " * 40_000, max_tokens=5), Options(deadline=200), reader)
    while not reading.endings:
        load(network, 0.8, 5, calls, [agents])
    completed(network, reading)
    counters = reader.counters()
    assert counters["attempts_late_total"] == 0 and counters["attempts_busy_total"] <= 4
