"""Asks relays whether a node is a member, or banned. A roster shows only those that are listed."""

from collections import Counter
from collections.abc import Mapping
from statistics import mode

from hearthnet.ledger.follow.messages import MESSAGES, Membership, WantMembership
from hearthnet.net.dialling import PROXY_SECONDS
from hearthnet.net.relay_links import RelayLinks
from hearthnet.net.runtime import Link, Runtime
from hearthnet.node.service import wait_until

ANSWER_SECONDS = 8.0


class _Poll:
    def __init__(self, question: WantMembership) -> None:
        self.answers: dict[bytes | None, Membership] = {}
        self._question = MESSAGES.encode(question)

    def on_open(self, link: Link) -> None:
        link.send(self._question)

    def on_message(self, link: Link, message: bytes) -> None:
        if isinstance(reply := MESSAGES.decode(message), Membership):
            self.answers[link.peer] = reply

    def on_close(self, link: Link) -> None:
        """It is dialled again."""


async def ask_membership(
    runtime: Runtime, relays: Mapping[bytes, str], question: WantMembership
) -> Membership | None:
    """What most of those that answer say, since a relay may lie or be behind. None if none answers."""

    def settled() -> bool:
        agreed = max(Counter(poll.answers.values()).values(), default=0)
        return 2 * agreed > len(relays) or relays.keys() <= {*poll.answers, *links.failing}

    poll = _Poll(question)
    links = RelayLinks(runtime, None, poll)
    links.want(relays)
    await wait_until(lambda: links.dialled, PROXY_SECONDS)
    await wait_until(settled, ANSWER_SECONDS)
    links.want({})
    if not (answers := poll.answers.values()):
        return None
    members, barred = sum(each.member for each in answers), sum(each.barred for each in answers)
    lapse, votes = Counter(each.lapse for each in answers).most_common(1)[0]
    half = len(answers) / 2
    operator = mode(each.operator for each in answers)
    return Membership(members > half, barred > half, lapse if votes > half else 0, operator)
