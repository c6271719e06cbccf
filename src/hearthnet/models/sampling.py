"""The sampling settings that a request gets where its client gave none.

They follow from the model's record on the ledger alone. So every gateway fills in the same, whatever it has
stored or heard, and a juror's probe has them too.
"""

from collections.abc import Mapping
from typing import Annotated, Any

from msgspec import Meta, Struct
from msgspec.structs import asdict, replace

from hearthnet.ledger.records import Model
from hearthnet.models import features, llama
from hearthnet.models.request import MAX_PENALTY_WINDOW, MAX_TOP_K, Request

Settings = Mapping[str, Any]
"""Some of the fields of `Sampling`, by name."""


class Sampling(Struct, frozen=True, omit_defaults=True):
    """A real model's settings, as `Request` names and bounds them. The defaults are Ollama's."""

    temperature: Annotated[float, Meta(ge=0, le=2)] = 0.8
    top_k: Annotated[int, Meta(ge=0, le=MAX_TOP_K)] = 40
    top_p: Annotated[float, Meta(ge=0, le=1)] = 0.9
    min_p: Annotated[float, Meta(ge=0, le=1)] = 0.0
    frequency_penalty: Annotated[float, Meta(ge=-2, le=2)] = 0.0
    presence_penalty: Annotated[float, Meta(ge=-2, le=2)] = 0.0
    repetition_penalty: Annotated[float, Meta(ge=0.5, le=2)] = 1.0
    penalty_window: Annotated[int, Meta(ge=0, le=MAX_PENALTY_WINDOW)] | None = None

    @property
    def feature(self) -> str:
        return features.entry("sampling", self)


def defaults_of(model: Model) -> dict[str, Any]:
    """The stand-in has none, since its answers are frozen."""
    if model.engine != llama.ENGINE:
        return {}
    return asdict(features.recorded(model, "sampling", Sampling) or Sampling())


def with_settings(request: Request, settings: Settings) -> Request:
    """A window for no penalty is left out, since it would only set its client apart."""
    request = replace(request, **settings)
    return request if request.penalised else replace(request, penalty_window=None)
