"""Asks relays whether a node is a member. A roster shows only those that are listed."""

from collections.abc import Mapping

from hearthnet.ledger.follow.messages import MESSAGES, Membership, WantMembership
from hearthnet.net.relay_links import RelayLinks
from hearthnet.net.runtime import Link, Runtime
from hearthnet.node.errors import SetupError
from hearthnet.node.service import wait_until

ANSWER_SECONDS = 8.0


class _Poll:
    def __init__(self, node: bytes) -> None:
        self.answers: dict[bytes | None, bool] = {}
        self._question = MESSAGES.encode(WantMembership(node))

    def on_open(self, link: Link) -> None:
        link.send(self._question)

    def on_message(self, link: Link, message: bytes) -> None:
        if isinstance(reply := MESSAGES.decode(message), Membership):
            self.answers[link.peer] = reply.member

    def on_close(self, link: Link) -> None:
        """It is dialled again."""


async def relays_know_member(runtime: Runtime, relays: Mapping[bytes, str], node: bytes) -> bool:
    """What most of those that answer say, since a relay may lie or be behind."""
    poll = _Poll(node)
    links = RelayLinks(runtime, None, poll)
    links.want(relays)
    await wait_until(lambda: relays.keys() <= {*poll.answers, *links.failing}, ANSWER_SECONDS)
    links.want({})
    if not poll.answers:
        raise SetupError("no relay says whether that node is a member already; try again")
    return 2 * sum(poll.answers.values()) > len(poll.answers)
