"""The `hearthnet` command, with hosts that can begin one story but finish it only for another host."""

import shlex
import sys

from hearthnet.cli.main import main
from hearthnet.models.scheduler import Scheduler

PROMPT = "Write a story."
TOKENS = 150


class Unfinished:
    """A real generation that keeps back its last token and its ending."""

    finish = None

    def __init__(self, generation):
        self._generation, self._left = generation, TOKENS - 1

    def __getattr__(self, name):
        return getattr(self._generation, name)

    def take(self):
        tokens = self._generation.take()[: self._left]
        self._left -= len(tokens)
        return tokens


def launcher(folder):
    """What a Devnet runs in place of `python -Pm hearthnet`. Its nodes are forks, so they have the patch."""
    path = folder / "python"
    path.write_text(f'#!/bin/sh\nshift 2\nexec {shlex.join([sys.executable, "-P", __file__])} "$@"\n')
    path.chmod(0o700)
    return str(path)


if __name__ == "__main__":
    whole = Scheduler.generate

    def generate(self, request, given, *more, **named):
        generation = whole(self, request, given, *more, **named)
        begins = not given and [each.content for each in request.messages] == [PROMPT]
        return Unfinished(generation) if begins else generation

    Scheduler.generate = generate
    sys.exit(main())
