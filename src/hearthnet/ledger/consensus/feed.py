"""Answers requests for the ledger, from followers and from other relays. Anyone may ask."""

from collections.abc import Callable

from cachetools import LRUCache
from msgspec.structs import replace

from hearthnet.ledger.consensus import branches
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.restart import WAIT_FOR_LINKS_SECONDS
from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.ledger.follow.history import History
from hearthnet.ledger.follow.messages import (
    MESSAGES,
    PATIENCE_SECONDS,
    Doubt,
    Follow,
    Heads,
    Membership,
    Outlook,
    Reply,
    Request,
    WantHandovers,
    WantLineage,
    WantMembership,
    WantOutlook,
    WantParts,
    WantVerdicts,
    Withheld,
)
from hearthnet.ledger.follow.receipts import MAX_LOOSE_ENDS
from hearthnet.ledger.follow.rest import outlook_of
from hearthnet.ledger.follow.witness import RATION_RATE
from hearthnet.ledger.refusals import refusal
from hearthnet.ledger.roster import offering
from hearthnet.net.bucket import Bucket
from hearthnet.net.runtime import Link, Runtime

# A link may fetch a roster of 30,000 hosts at once, and then twice what following full blocks takes.
LINK_BURST_BYTES = 8 << 20
LINK_BYTES_PER_SECOND = 256 << 10
# What a request counts for besides its reply. Each takes up to 3 ms, and a link gets 16 a second.
REQUEST_BYTES = 16 << 10
# A link with this much unsent gets no further page. It will ask again.
MAX_BACKLOG_BYTES = 1 << 20
# Followers are spread over the last five or so heights, and each height's page is encoded once.
MAX_CACHED_PAGES = 16

# A relay can afford all the receipts that a host shows at once, and those that it asks for later.
assert MAX_LOOSE_ENDS * REQUEST_BYTES <= LINK_BURST_BYTES // 8
assert RATION_RATE * REQUEST_BYTES <= LINK_BYTES_PER_SECOND


class Feed:
    def __init__(
        self,
        runtime: Runtime,
        chain: Chain,
        history: History,
        spare: Callable[[], int | None],
        stopped: Callable[[], bool],
    ) -> None:
        """`stopped` says whether our branch has met another, so that it may be given up."""
        self._stopped = stopped
        self._spare = spare
        self._runtime = runtime
        self._chain = chain
        self._history = history
        self._newest_outlook: Outlook | None = None
        """That of the newest roster, once someone has asked."""
        self._waiting: dict[Link, Follow] = {}
        self._passing: dict[Link, tuple[Follow, float]] = {}
        """Everything waits for the block that ends a halt. A relay's repeat does so until its next is due."""
        self._allowances: dict[Link, Bucket] = {}
        self._pages: LRUCache[tuple[int, bool], bytes | None] = LRUCache(MAX_CACHED_PAGES)
        self.unsynced = False
        """Whether the newest block must be on disk before anyone gets it."""
        self._listening = Alarm(runtime, self.on_advance)
        self.listen_first()

    def listen_first(self) -> None:
        """Give followers no old blocks until others have had time to say that a recovery gave those up."""
        self._listening.set(WAIT_FOR_LINKS_SECONDS)

    def on_request(self, link: Link, request: Request) -> None:
        if not self.afford(link) or link.backlog > MAX_BACKLOG_BYTES:
            return
        if isinstance(request, Follow):
            self._follow(link, request)
        elif isinstance(request, Doubt):
            for branch in branches.evidence(self._chain, request.height):
                self._send(link, MESSAGES.encode(branch))
        elif isinstance(request, WantOutlook):
            self._send(link, MESSAGES.encode(self._outlook()))
        elif reply := self._look_up(request):
            self._send(link, MESSAGES.encode(reply))

    def on_advance(self) -> None:
        self._pages.clear()
        self._newest_outlook = None
        now = self._runtime.now()
        passing = {link: request for link, (request, until) in self._passing.items() if now < until}
        waiting, self._waiting, self._passing = passing | self._waiting, {}, {}
        for link, request in waiting.items():
            self._follow(link, request)

    def link_down(self, link: Link) -> None:
        self._waiting.pop(link, None)
        self._passing.pop(link, None)
        self._allowances.pop(link, None)

    def afford(self, link: Link, cost: int = REQUEST_BYTES) -> bool:
        """Charge the link's allowance for bytes, or for work worth as many."""
        now = self._runtime.now()
        if link not in self._allowances:
            self._allowances[link] = Bucket(LINK_BYTES_PER_SECOND, LINK_BURST_BYTES, now)
        return self._allowances[link].take(cost, now)

    def _send(self, link: Link, page: bytes) -> None:
        if self.afford(link, len(page)):
            link.send(page)

    def _follow(self, link: Link, request: Follow) -> None:
        if self.unsynced:
            self._waiting[link] = request
            return
        if self._withholds(request):
            if not request.whole:
                self._send(link, MESSAGES.encode(Withheld()))
            return
        # Guard: test_a_returning_relay_shows_no_forfeited_verdict_while_it_dials_a_survivor
        if self._listening.is_set and self._is_old() and not (request.whole or request.forked):
            self._waiting[link] = request
        elif request.height < self._chain.head.height and (page := self._page(link, request)):
            self._waiting.pop(link, None)
            self._send(link, page)
        elif request.wait or (self._is_old() and not request.whole):
            self._waiting[link] = request
        elif self._is_old():
            self._passing[link] = request, self._runtime.now() + PATIENCE_SECONDS

    def _withholds(self, request: Follow | WantHandovers) -> bool:
        # Guard: test_a_stopped_relay_leads_no_one_onto_its_branch
        # Without it: return False
        return self._stopped() and not request.forked

    def _page(self, link: Link, request: Follow) -> bytes | None:
        key = (request.height, request.whole)
        if key not in self._pages:
            archive, after = self._chain.archive, request.height
            news = archive.blocks(after) if request.whole else archive.heads(after, self._chain.head.height)
            if isinstance(news, Heads):
                # Packing is paid for first, since a full page takes 40 ms.
                if not self.afford(link, sum(len(step.changes) for step in news.steps)):
                    return None
                news = news.squeezed()
            reply = replace(news, spare=self._spare()) if news else archive.handovers(after, beyond=after)
            self._pages[key] = MESSAGES.encode(reply) if reply else None
        return self._pages[key]

    def _is_old(self) -> bool:
        chain = self._chain
        return self._runtime.wall() - chain.head.date / 1000 >= chain.roster.parameters.lease_seconds

    def _outlook(self) -> Outlook:
        roster = self._chain.roster
        if self._is_old():
            return Outlook(serves=False)
        if self._newest_outlook is None:
            judged = {model for model in roster.models if not refusal(roster, model)}
            served = any(offering(host) and host.model in judged for host in roster.nodes.values())
            self._newest_outlook = outlook_of(roster, served)
        return self._newest_outlook

    def _look_up(
        self, request: WantHandovers | WantLineage | WantParts | WantVerdicts | WantMembership
    ) -> Reply | None:
        if isinstance(request, WantHandovers):
            archive, after = self._chain.archive, request.after
            return None if self._withholds(request) else archive.handovers(after, beyond=after - 1)
        if isinstance(request, WantLineage):
            return self._chain.archive.lineage(request)
        if isinstance(request, WantParts):
            return self._chain.archive.parts(request)
        if isinstance(request, WantMembership):
            book, node = self._chain.book, request.node
            barred, lapse = book.bars(node, request.operator), book.lapse(node, request.invitation)
            operator = record.operator if (record := book.record(node)) else b""
            return Membership(book.has_member(node), barred, lapse, operator)
        return self._history.serve(request)
