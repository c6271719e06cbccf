"""A follower's links, used in turn, and the transactions that it is still sending through them."""

from collections import Counter, deque
from collections.abc import Sequence
from dataclasses import dataclass

from hearthnet.ledger.follow.messages import MESSAGES, Message, Submit
from hearthnet.ledger.records import Parameters
from hearthnet.net.runtime import Link, Runtime

# Each nonce and transaction goes through this many relays at once: 15% censors stop 1 in 300.
COPIES = 3
ROUNDS = 3
# Far more than a juror makes in the half minute that a transaction stays here.
MAX_SUBMISSIONS = 1024


@dataclass
class _Submission:
    message: Submit
    sent: float
    rounds: int = 1


class Courier:
    def __init__(self, runtime: Runtime, parameters: Parameters) -> None:
        self.links: list[Link] = []
        self._scouts: set[Link] = set()
        """These get no transaction, which would name its sender."""
        self._runtime = runtime
        self._pause = 3 * parameters.block_seconds
        self._turns: Counter[type] = Counter()
        self._submissions: deque[_Submission] = deque(maxlen=MAX_SUBMISSIONS)

    def link_up(self, link: Link, scout: bool = False) -> bool:
        """Return whether the link is new."""
        if link in self.links:
            return False
        self.links.append(link)
        # Guard: test_a_short_drop_of_a_hosts_connection_names_it_only_to_its_doors
        if scout:
            self._scouts.add(link)
        elif len(self.links) - len(self._scouts) <= COPIES:
            for submission in self._submissions:
                link.send(MESSAGES.encode(submission.message))
        return True

    def link_down(self, link: Link) -> None:
        if link in self.links:
            self.links.remove(link)
            self._scouts.discard(link)

    def send(self, message: Message, copies: int, among: Sequence[Link] = ()) -> list[Link]:
        """Each kind of message has its own turn, or one that is sent every time might meet the same relay."""
        among = among or self.links
        turn, count = self._turns[type(message)], len(among)
        self._turns[type(message)] += 1
        encoded = MESSAGES.encode(message)
        chosen = [among[(turn + offset) % count] for offset in range(min(copies, count))]
        for link in chosen:
            link.send(encoded)
        return chosen

    def submit(self, transaction: bytes, copies: int) -> None:
        self._submissions.append(_Submission(Submit(transaction), self._runtime.now()))
        self._offer(Submit(transaction), copies)

    def on_advance(self) -> None:
        """Followers never see transactions, so each goes out a few times, paced by the ledger's progress."""
        now = self._runtime.now()
        for submission in self._submissions:
            if now - submission.sent >= self._pause and self._offer(submission.message, COPIES - 1):
                submission.sent, submission.rounds = now, submission.rounds + 1
        while self._submissions and self._submissions[0].rounds >= ROUNDS:
            self._submissions.popleft()

    def _offer(self, message: Submit, copies: int) -> bool:
        """Return whether any link could take it."""
        links = [link for link in self.links if link not in self._scouts]
        return bool(links and self.send(message, copies, links))
