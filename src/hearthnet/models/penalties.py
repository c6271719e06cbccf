"""The tokens that a request's penalties count."""

from collections import Counter, deque
from collections.abc import Sequence

from hearthnet.models.request import Request

# The default of llama-server and of Ollama.
USUAL_WINDOW = 64


class Said(Counter[int]):
    """How often each token is among the context's last."""

    def __init__(self, request: Request, prompt: Sequence[int], usual_window: int = USUAL_WINDOW) -> None:
        window = request.penalty_window
        self._recent = deque(prompt, usual_window if window is None else window)
        super().__init__(self._recent)

    def add(self, token: int) -> None:
        self[token] += 1
        if len(self._recent) == self._recent.maxlen:
            oldest = self._recent[0] if self._recent else token
            self[oldest] -= 1
            if not self[oldest]:
                del self[oldest]
        self._recent.append(token)
