"""Where a model's chat template runs: it can change nothing, and has a budget of steps.

Some templates look back from each message, so their work grows with the square of a chat's length. Steps are
counted, and not seconds, so that every host and juror refuses the same prompts.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, NoReturn

from jinja2 import Template, nodes
from jinja2.runtime import Context
from jinja2.sandbox import ImmutableSandboxedEnvironment
from jinja2.utils import Namespace

from hearthnet.models.request import UNREADABLE, RequestError

# For all renderings of one request. A step is a turn of a loop, a look-up or a call: a few seconds in all.
MAX_STEPS = 2_000_000

_steps: ContextVar[Iterator[int]] = ContextVar("steps")


@contextmanager
def budget() -> Iterator[None]:
    """What this thread renders meanwhile raises RequestError once it has taken `MAX_STEPS`."""
    token = _steps.set(iter(range(MAX_STEPS, 0, -1)))
    try:
        yield
    finally:
        _steps.reset(token)


class Sandbox(ImmutableSandboxedEnvironment):
    def __init__(self) -> None:
        super().__init__(trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols"])
        self.filters["stepwise"] = _stepwise

    def load(self, source: str) -> Template:
        tree = self.parse(source)
        for loop in list(tree.find_all(nodes.For)):
            loop.iter = nodes.Filter(loop.iter, "stepwise", [], [], None, None, lineno=loop.lineno)
        tree.set_environment(self)
        return self.from_string(tree)

    def handle_exception(self, source: str | None = None) -> NoReturn:
        """Jinja would add frames that hold the error, and so keep its prompt until a full collection."""
        raise

    def getattr(self, obj: Any, attribute: str) -> Any:
        _step()
        # It holds only what the template has put there, and Jinja's checks of it take ten times as long.
        if type(obj) is Namespace and not attribute.startswith("_"):
            try:
                return getattr(obj, attribute)
            except AttributeError:
                return self.undefined(obj=obj, name=attribute)
        return super().getattr(obj, attribute)

    def getitem(self, obj: Any, argument: Any) -> Any:
        _step()
        return super().getitem(obj, argument)

    def call(self, context: Context, obj: Any, /, *args: Any, **kwargs: Any) -> Any:
        _step()
        return super().call(context, obj, *args, **kwargs)


def _stepwise(items: Iterable[object]) -> Iterator[object]:
    for item in items:
        _step()
        yield item


def _step() -> None:
    if (left := _steps.get(None)) and not next(left, 0):
        raise RequestError(UNREADABLE["many_messages"], "messages", "many_messages")
