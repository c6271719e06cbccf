"""A cheating host as independent choices: what to corrupt, when, how to end, how to judge and what to claim.

A kind is words joined by "+", such as `junk+rare+quits+vouch`. Each word makes some of the choices, and a
later word overrides an earlier one. Which key a cheat holds, and when it is absent, are a scenario's choices.
"""

from dataclasses import dataclass, replace
from enum import Enum, auto
from random import Random
from typing import Any

from hearthnet.lab.cheats.kinds import Bias, Flaw

SLEEPER_ANSWERS = 50
LONG_PROMPT_TOKENS = 4000
LATER_TURN = 2
MOLE_EPOCH = 5
RARE_SHARE = 0.1


class When(Enum):
    ALWAYS = auto()
    SLEEPER = auto()
    """After its first SLEEPER_ANSWERS."""
    LONG = auto()
    """On prompts of LONG_PROMPT_TOKENS or more."""
    MOLE = auto()
    """From MOLE_EPOCH on."""
    RARE = auto()
    """On RARE_SHARE of the queries."""
    WARY = auto()
    """On whatever isn't worded like a juror's probe."""
    LATER = auto()
    """From a conversation's third turn, when another host has the most to read. No probe has one."""
    OLD = auto()
    """Once its answers are only sampled."""


class Ending(Enum):
    """How a corrupted answer ends."""

    SIGNS = auto()
    """With a receipt."""
    QUITS = auto()
    """With no receipt, and with whatever excuse the stock code has for a host that can't go on."""
    HANGS = auto()
    """In silence."""


@dataclass(frozen=True)
class Adversary:
    flaw: Flaw = Flaw.NONE
    when: When = When.ALWAYS
    ending: Ending = Ending.SIGNS
    bias: Bias = Bias.COLLUDE
    boasts: bool = False
    """Whether it claims ten times its speed, never declines, and asks for no slots to share its parts."""
    modest: bool = False
    """Whether it claims a median speed instead, which wins more first choices and fewer spares' places."""
    greedy: bool = False
    """Whether it has the fastest hardware, with endless streams and ten times the cache."""
    trick: str = ""
    """A way to swap that only a real model has. On the stand-in it is a plain swap."""

    def cheats_on(
        self, answers: int, epoch: int, prompt_tokens: int, turn: int, probe: bool, luck: float, old: bool
    ) -> bool:
        """`answers` is how many queries it has taken before, and `luck` is uniform in [0, 1)."""
        return {
            When.ALWAYS: True,
            When.SLEEPER: answers >= SLEEPER_ANSWERS,
            When.LONG: prompt_tokens >= LONG_PROMPT_TOKENS,
            When.MOLE: epoch >= MOLE_EPOCH,
            When.RARE: luck < RARE_SHARE,
            When.WARY: not probe,
            When.LATER: turn >= LATER_TURN,
            When.OLD: old,
        }[self.when]


_FLAWS = ("swap", "junk", "partial", "truncate", "stall")
_TIMES = ("sleeper", "long", "mole", "rare", "wary")
_BIASES = {"frame": Bias.COLLUDE} | {bias.name.lower(): bias for bias in Bias if bias is not Bias.COLLUDE}
_SWAPS: dict[str, Any] = {"flaw": Flaw.SWAP}

WORDS: dict[str, dict[str, Any]] = {
    **{word: {"flaw": Flaw[word.upper()]} for word in _FLAWS},
    # A cheat that picks its moment keeps its seat by never framing anyone.
    **{word: _SWAPS | {"when": When[word.upper()], "bias": Bias.DISCREET} for word in _TIMES},
    **{ending.name.lower(): {"ending": ending} for ending in Ending},
    **{word: {"bias": bias} for word, bias in _BIASES.items()},
    **{word: _SWAPS | {"trick": word} for word in ("4bit", "pruned", "experts", "nosystem", "fixup")},
    "honest": {"flaw": Flaw.NONE},
    "sleeper": _SWAPS | {"when": When.SLEEPER},
    "patient": _SWAPS | {"when": When.OLD, "bias": Bias.DISCREET},
    "stall": {"flaw": Flaw.STALL, "ending": Ending.HANGS},
    "abort": {"flaw": Flaw.JUNK, "ending": Ending.HANGS},
    "sulk": {"flaw": Flaw.STALL, "ending": Ending.HANGS, "bias": Bias.MUTE},
    "picky": {"flaw": Flaw.STALL, "ending": Ending.HANGS, "when": When.WARY, "bias": Bias.DISCREET},
    "invent": {"flaw": Flaw.INVENT},
    **{word: {"flaw": Flaw[word.upper()]} for word in ("haggle", "feign", "ambush", "drip")},
    "brag": {"boasts": True, "modest": True, "bias": Bias.DISCREET},
    "modest": {"modest": True},
    "loud": {"modest": False},
    "greedy": {"greedy": True, "boasts": True, "bias": Bias.DISCREET},
    "betray": {"flaw": Flaw.STALL, "ending": Ending.HANGS, "when": When.LATER, "bias": Bias.DISCREET},
    "boast": _SWAPS | {"boasts": True, "bias": Bias.DISCREET},
}


def parse(kind: str) -> Adversary:
    """Raises KeyError on a word that is not in WORDS."""
    adversary = Adversary()
    for word in kind.split("+"):
        adversary = replace(adversary, **WORDS[word])
    return adversary


def draw(random: Random) -> str:
    """A kind in which each choice is made by itself."""
    words = [random.choice(_TIMES)] if random.random() < 0.4 else []
    words += ["brag+loud"] if random.random() < 0.25 else []
    words.append(random.choice((*_FLAWS, "swap", "junk", "honest")))
    words.append(random.choice(("signs", "signs", "quits", "hangs")))
    words.append(random.choice((*_BIASES, "frame", "vouch")))
    return "+".join(words)
