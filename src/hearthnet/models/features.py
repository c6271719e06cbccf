"""What `calibrate` learns of a model and records in `Model.features`, since `Model` can gain no field."""

from contextlib import suppress
from typing import TypeVar

import msgspec

from hearthnet.ledger.records import Model

T = TypeVar("T")


def entry(name: str, value: object) -> str:
    return f"{name}:{msgspec.json.encode(value).decode()}"


def recorded(model: Model, name: str, kind: type[T]) -> T | None:
    """None if the model has no such entry that can be read."""
    for feature in model.features:
        if feature.startswith(f"{name}:"):
            with suppress(msgspec.DecodeError):
                return msgspec.json.decode(feature.removeprefix(f"{name}:"), type=kind)
    return None
