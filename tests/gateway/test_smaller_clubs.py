"""A club that has lost a member for good."""

from hearthnet.gateway.outcome import Completion
from hearthnet.ledger.state.transactions import Decree, Expel, Shrink, encode_transaction
from tests.gateway.rig import ending_of, tool_request
from tests.overlay.clubs import WatchedClub


def carry(club, order):
    for node in (*club.relays.values(), *club.hosts.values()):
        vote = Decree(node.ledger.time, order)
        node.ledger.submit(encode_transaction(club.gateway.ledger.roster.network, node.key, vote))
    club.world.run(10)


def test_six_who_have_expelled_a_seventh_keep_tool_calls_with_one_off_or_are_told_how_to():
    club = WatchedClub(people=7, relays=4)
    *_, off, expelled = club.hosts
    carry(club, Expel(expelled))
    club.lose(off)
    club.world.run(20)
    ending = ending_of(club, club.ask(tool_request()))
    assert isinstance(ending, Completion) or "shrink --hosts 6" in ending.message
    carry(club, Shrink(0, 6))
    assert isinstance(ending_of(club, club.ask(tool_request())), Completion)
