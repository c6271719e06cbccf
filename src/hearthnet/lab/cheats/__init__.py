"""Hosts, jurors and gateways that cheat, built from the real ones."""

from collections.abc import Callable, Container
from typing import Any

from hearthnet.lab.cheats.adversary import parse
from hearthnet.lab.cheats.host import CheatingHost
from hearthnet.lab.cheats.kinds import Flaw
from hearthnet.lab.witness import Reader, Witness, WitnessedHost

build_host = CheatingHost


def witnessed_host(
    write: Callable[[bytes], object], cheat: str | None, colluders: Container[bytes], *parts: Any
) -> WitnessedHost:
    """A host, honest or not, that tells `write` which prompts it reads."""
    host = CheatingHost(cheat, colluders, *parts) if cheat else WitnessedHost(*parts)
    colluder = Reader.CORRUPT_HOST if cheat and parse(cheat).flaw is not Flaw.NONE else Reader.COLLUDING_HOST
    host.juror.witness = Witness(write, host.key.id, colluder if cheat else Reader.HOST)
    return host
