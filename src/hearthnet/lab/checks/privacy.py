"""Promise 2: what nodes keep, and what they get to see."""

from hearthnet.lab.checks.result import Result
from hearthnet.lab.history import History


def nothing_on_disk(history: History) -> Result:
    """No prompt, answer or user's address reaches a node's disk or log."""
    return Result.of(len(history.closings), [leak for closed in history.closings for leak in closed.leaks])


def private_views(history: History) -> Result:
    """Nothing that a node receives, or shows on a page, tells more than its place on a path must.

    Every simulated run is searched for an operator who both saw a gateway's address and read its prompts.
    """
    leaks = [leak for search in history.searches for leak in search.leaks]
    figures = {search.name: len(search.leaks) for search in history.searches}
    return Result.of(sum(search.cases for search in history.searches), leaks, **figures)
