"""Notices when hosts read the same long system prompt in one conversation after another, and says so."""

from cachetools import LRUCache

from hearthnet.gateway.outcome import Completion
from hearthnet.models.request import Request
from hearthnet.models.sharing import Caching, opens
from hearthnet.models.text import estimate_tokens

# A slow host takes a second for this many.
LONG_TOKENS = 1000
MAX_HEADS = 64

_ADVICE = """\
Hosts are reading a system prompt and tools of about {tokens:,} tokens again for each new chat. \
With the gateway's option --cache own, one host keeps them, and can tell that those chats are one person's. \
With --cache public they are kept for everyone, and anyone can read them."""


class Rereads:
    def __init__(self) -> None:
        self._heads: LRUCache[int, int] = LRUCache(MAX_HEADS)
        """By the hash of a system prompt and tools, their tokens if they were last read again, or 0."""

    @property
    def advice(self) -> str:
        tokens = max(self._heads.values(), default=0)
        return _ADVICE.format(tokens=round(tokens, -2)) if tokens else ""

    def note(self, request: Request, caching: Caching, completion: Completion) -> None:
        if not opens(request):
            return
        system = tuple(each for each in request.messages if each.role == "system")
        head = Request("", system, 0, tools=request.tools)
        if (tokens := min(estimate_tokens(head), completion.prompt_tokens)) >= LONG_TOKENS:
            again = hash(head) in self._heads and 2 * completion.cached_tokens < tokens
            self._heads[hash(head)] = tokens * (again and caching == "shared")
