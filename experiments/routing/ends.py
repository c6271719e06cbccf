"""Whether a user's question is as safe from guessing if only 256 bytes of a first message stay unshared.

The attacks are those of `hearthnet lab run guessing` that count, and every user has drawn the sharing lot.
"""

import argparse
from random import Random

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.privacy import guessing
from hearthnet.models import outline, sharing
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN

ATTACKS = "primes the counting host, and reads the bulletin", "follows the user to the counting host"
# The unshared bytes, a step's bytes, and the placing steps.
SETTINGS = {"today": (1024, 512, (1, 4, 64)), "ends": (256, 256, (1, 7, 127))}


class Question(guessing.Trial):
    """A known document, and then a question of 300 to 1,000 bytes that begins with the field."""

    def guess(self, field, more=""):
        question = f" The code is {field}. " + prose("question", 75 + self._at % 170)
        return Request(STANDIN.name, (Message("user", 2 * self._text + question + more),), 1, max_tokens=1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true")
    trials = 1 if parser.parse_args().quick else 150
    sharing.LOT_ODDS = 1
    for name, setting in SETTINGS.items():
        outline.TAIL_BYTES, outline.STEP_BYTES, outline.PLACING_STEPS = setting
        for attack in ATTACKS:
            lot = Random(1)
            found = sum(guessing.finds(guessing.ATTACKS[attack], Question(lot, n)) for n in range(trials))
            print(f"{name}: {attack}: {found} of {trials}")


if __name__ == "__main__":
    main()
