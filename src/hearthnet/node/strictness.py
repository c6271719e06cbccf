"""Which of two values of a setting restricts a node more.

A start saves the stricter of its old and new settings before it dials, and the new ones once it runs. So one
that fails keeps each restriction that it was given, and lifts none.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, TypeVar

from hearthnet.ledger.records import Node
from hearthnet.net.dialling import DIRECT, FROM_ENVIRONMENT
from hearthnet.node.access import is_loopback
from hearthnet.node.config import Config, RelayConfig, is_every_interface, is_within_hours
from hearthnet.overlay.wire.shares import THRESHOLD

T = TypeVar("T")


def _old(old: T, new: T) -> T:
    """For a setting that restricts nothing."""
    return old


def _cap(none: float, old: float, new: float) -> float:
    return min(old, new, key=lambda cap: (cap == none, cap))


def _shared(old: tuple[str, ...], new: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(each for each in old if each in new)


def _common_name(old: str, new: str, listed: Sequence[Node]) -> str | None:
    """If both name one relay, its old name. A short id gives way to a longer, which is harder to imitate."""
    if ":" not in old + new:
        short, long = sorted((old, new), key=len)
        return long if long.startswith(short) else None
    same = (all(name == it.address or it.id.hex().startswith(name) for name in (old, new)) for it in listed)
    return old if old == new or any(same) else None


def _entries(old: tuple[str, ...], new: tuple[str, ...], listed: Sequence[Node] = ()) -> tuple[str, ...]:
    """None means any relay. The old ones that a new list leaves out are no longer trusted."""
    # By the new name, so that a relay which the old list names twice counts once.
    names = {other: name for each in old for other in new if (name := _common_name(each, other, listed))}
    shared = tuple(dict.fromkeys(names.values()))
    return shared if len(shared) >= THRESHOLD else new or old


def _jurors(old: tuple[str, ...], new: tuple[str, ...]) -> tuple[str, ...]:
    """Fewer are stricter, but with none, strangers read what they would have."""
    return _shared(old, new) or new or old


def _proxy(old: str, new: str) -> str:
    return min(new, old, key=lambda proxy: (proxy == DIRECT, proxy == FROM_ENVIRONMENT))


def _hours(old: str, new: str) -> str:
    cuts = any(is_within_hours(old, at) and not is_within_hours(new, at) for at in range(24 * 60))
    return new if cuts else old


STRICTER: dict[str, Callable[[Any, Any], Any]] = {
    **dict.fromkeys(("version", "log_level", "aliases", "drain_seconds", "address"), _old),
    **dict.fromkeys(("model", "weights", "cache_tokens", "profile"), _old),
    **dict.fromkeys(("audit_always", "private_cache", "members_only", "whole_answers"), max),
    **dict.fromkeys(("low_priority", "give_way"), max),
    **dict.fromkeys(("private_addresses", "max_streams", "disk_gb", "keep_judging"), min),
    **dict.fromkeys(("threads", "memory_gb", "daily_gb", "upload_mbit"), partial(_cap, 0)),
    "allowed_origins": _shared,
    "trusted_jurors": _jurors,
    "gpu_layers": partial(_cap, -1),
    "cache": partial(min, key=("private", "shared", "own", "public").index),
    "api_key": lambda old, new: new or old,
    "http": partial(max, key=is_loopback),
    "listen": partial(min, key=lambda address: not address or is_every_interface(address)),
    "entries": _entries,
    "proxy": _proxy,
    "hours": _hours,
}
"""Each takes the old value and the new. Where each forbids something that the other allows, the new wins."""


def restrictions(old: Config, new: Config, listed: Sequence[Node]) -> dict[str, Any]:
    """The changes that make `old` as strict as `new`. The `listed` relays match ids with addresses."""
    rules = STRICTER | {"entries": partial(_entries, listed=listed)}
    values = {name: rules[name](getattr(old, name), getattr(new, name)) for name in old.__struct_fields__}
    if isinstance(old, RelayConfig) and isinstance(new, RelayConfig) and values["listen"] != old.listen:
        # The old address stays until the relay runs at a new one, and so must the port that it leads to.
        port = (new if new.address == old.address else old).bind.rpartition(":")[2]
        values["listen"] = f"{new.listen.rpartition(':')[0]}:{port}"
    return {name: value for name, value in values.items() if value != getattr(old, name)}
