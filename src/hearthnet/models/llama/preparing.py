"""Makes a costly request's tokens and grammar ahead, off the host's loop.

What is made ahead serves one callback and is then forgotten. A cache would let a stranger time a guess.
Queries and audits each have a thread, since strangers can fill that of queries.
"""

from collections.abc import Callable, Hashable
from concurrent.futures import Future
from functools import partial

from hearthnet.models.admission import is_quick
from hearthnet.models.engine import Busy, Cancel
from hearthnet.models.llama.grammar import Grammar
from hearthnet.models.llama.tasks import Callback
from hearthnet.models.llama.threads import fulfil
from hearthnet.models.llama.workshop import Workshop
from hearthnet.models.request import Request
from hearthnet.models.text import estimate_tokens

# Queries of about one size that may wait. Any more are declined, and told this wait.
MAX_WAITING = 16
FULL_SECONDS = 1.0


class Preparer:
    """It is given the two pieces of work, which any thread may do. `compile` is told if it is for a juror."""

    def __init__(
        self,
        post: Callable[[Callback], object],
        tokenize: Callable[[Request], bytes],
        compile: Callable[[Request, bool], Grammar | None],
    ) -> None:
        self._post, self._tokenize, self._compile = post, tokenize, compile
        self._queries, self._audits = Workshop(), Workshop()
        self._prompts: dict[Request, Future[bytes]] = {}
        self._grammars: dict[Request, Future[Grammar | None]] = {}

    def prompt(self, request: Request) -> bytes:
        return self._prompts[request].result() if request in self._prompts else self._tokenize(request)

    def grammar(self, request: Request, juror: bool) -> Grammar | None:
        made = self._grammars
        return made.pop(request).result() if request in made else self._compile(request, juror)

    def prepare(self, request: Request, ready: Callback, lane: bytes | None) -> Cancel | None:
        """As `Backend.prepare`."""
        tokens, juror = estimate_tokens(request), lane is not None
        if is_quick(request):
            return None
        key: Hashable = lane if juror else tokens.bit_length()
        workshop, wanted = self._audits if juror else self._queries, [ready]
        if not juror and workshop.waiting(key) >= MAX_WAITING:
            raise Busy(FULL_SECONDS)

        def work() -> None:
            prompts = {request: fulfil(Future(), partial(self._tokenize, request))} if wanted else {}
            fits = wanted and not prompts[request].exception()
            grammars = {request: fulfil(Future(), partial(self._compile, request, juror))} if fits else {}
            self._post(partial(self._offer, prompts, grammars, wanted))

        def cancel() -> None:
            wanted.clear()
            workshop.discard(key, work)

        workshop.add(key, work)
        return cancel

    def close(self) -> None:
        self._queries.close()
        self._audits.close()

    def _offer(
        self,
        prompts: dict[Request, Future[bytes]],
        grammars: dict[Request, Future[Grammar | None]],
        wanted: list[Callback],
    ) -> None:
        self._prompts, self._grammars = prompts, grammars
        try:
            if wanted:
                wanted.pop()()
        finally:
            # An error in them leads back here, which would keep the prompt until a full collection.
            prompts.clear()
            grammars.clear()
