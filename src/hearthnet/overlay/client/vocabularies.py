"""Fetches each model's vocabulary from a host in the background, when that model is first used."""

from functools import partial

from hearthnet.crypto.hashing import shuffled
from hearthnet.ledger.records import Model, Node
from hearthnet.ledger.roster import offering
from hearthnet.models import vocabulary
from hearthnet.net.wire import encode
from hearthnet.overlay.client.exposure import Aside, Exposure
from hearthnet.overlay.client.question import Question
from hearthnet.overlay.client.switchboard import Switchboard
from hearthnet.overlay.wire.messages import Fetch

PAGE_SECONDS = 10.0
RETRY_SECONDS = 30.0


class Vocabularies:
    def __init__(self, board: Switchboard) -> None:
        self._board = board
        self._pieces: dict[str, list[bytes]] = {}
        self._next_try: dict[str, float] = {}

    def get(self, model: Model) -> list[bytes] | None:
        return self._pieces.get(model.digest)

    def fetch(self, model: Model, prompt: Exposure) -> None:
        """`prompt` has just been answered. Its host must not see our address in the same moment."""
        board = self._board
        resting = board.runtime.now() < self._next_try.get(model.digest, 0.0)
        if resting or model.digest in self._pieces or not vocabulary.is_published(model):
            return
        hosts = [host for host in board.ledger.roster.hosts() if offering(host) and host.model == model.name]
        aside = Aside(prompt)
        usable = filter(aside.may_read, shuffled(board.runtime.random(16), hosts))
        if host := next(usable, None):
            self._ask(model, host, aside, [])

    def _ask(self, model: Model, host: Node, aside: Aside, pages: list[bytes]) -> None:
        board = self._board
        self._next_try[model.digest] = board.runtime.now() + RETRY_SECONDS
        done = partial(self._on_page, model, host, aside, pages)
        Question(board, host, encode(Fetch(len(pages))), PAGE_SECONDS, done, aside, background=True)

    def _on_page(self, model: Model, host: Node, aside: Aside, pages: list[bytes], page: object) -> None:
        if not isinstance(page, bytes):
            return
        pages.append(page)
        if len(page) == vocabulary.PAGE_BYTES and len(pages) < vocabulary.MAX_PAGES:
            self._ask(model, host, aside, pages)
        elif pieces := vocabulary.from_pages(model, b"".join(pages)):
            self._pieces[model.digest] = pieces
