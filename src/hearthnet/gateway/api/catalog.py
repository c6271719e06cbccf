"""The network's models under the names that clients ask for, and the routes that list them."""

import asyncio
import glob
from collections.abc import Sequence
from fnmatch import fnmatchcase

from aiohttp import web
from cachetools import LRUCache

from hearthnet import RELEASE
from hearthnet.crypto.hashing import digest
from hearthnet.gateway.api.bodies import json_reply, refusal
from hearthnet.gateway.api.reply import Json
from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Failure
from hearthnet.gateway.refusals import NO_LEASE
from hearthnet.ledger.records import Model
from hearthnet.ledger.state.decrees import NAMING_BLOCKS
from hearthnet.models import embedding
from hearthnet.models.text import thinks

NO_MODEL = Failure(
    404, "model_not_found", "This network has no such model. GET /v1/models lists those that it has.", "model"
)

# Clients compare this with the release of Ollama that brought a feature.
_OLLAMA_VERSION = "0.24.0"
_NO_DATE = "1970-01-01T00:00:00Z"
# A network's description of a model has none of these, and Ollama's clients require them.
_DETAILS = dict.fromkeys(("parent_model", "format", "family", "parameter_size", "quantization_level"), "")
# More names than apps ask for. One that is forgotten waits for a block again.
_MAX_NAMES = 256
# How often it looks for a newer roster.
_LOOK_SECONDS = 0.02


class Catalog:
    def __init__(self, gateway: Gateway, aliases: Sequence[str]) -> None:
        self._gateway = gateway
        self._ledger = gateway.ledger
        self._aliases = dict(alias.split("=", 1) for alias in aliases)
        self._foreign = LRUCache[bytes, bool](_MAX_NAMES)
        """The digests of the names that a block has shown to be none of the network's."""

    def find(self, name: str) -> Model | None:
        return self._ledger.roster.models.get(self.resolve(name))

    def show(self, name: str) -> Json | None:
        """Ollama's description of any model that is served."""
        if model := self.find(name):
            return _describe_for_ollama(name, model)
        if not self.embeds(name):
            return None
        local = Model(name=embedding.NAME, engine="bert", digest="", context=embedding.MAX_TOKENS)
        return _describe_for_ollama(name, local) | {"capabilities": ["embedding"]}

    def embeds(self, name: str) -> bool:
        return not embedding.NAMES.isdisjoint((name.lower(), self.resolve(name)))

    def resolve(self, name: str) -> str:
        """The network's name for a model. No alias hides one."""
        meant = next((to for alias, to in self._aliases.items() if _matches(name, alias)), name)
        known = (each for each in _spellings(name) + _spellings(meant) if each in self._ledger.roster.models)
        return next(known, meant.removesuffix(":latest"))

    async def catch_up(self, name: str, seconds: float) -> Failure | None:
        """Wait, for at most so long, until the roster can say what a name means. Returns why it can't.

        An old roster lacks newer models, and may have a replaced one's limits.
        """
        ledger = self._ledger
        if ledger.rest.resting or ledger.rest.waking or not (ledger.leased() or self._is_own(name)):
            for pause in self._gateway.pauses_while_cut_off(seconds):
                await asyncio.sleep(pause)
        if ledger.leased() and not self._is_own(name) and not await self._refresh(name):
            return NO_LEASE
        # Guard: test_no_alias_is_applied_to_a_roster_without_a_lease
        # Without it: return None
        return None if ledger.leased() or self._is_own(name) else self._gateway.cut_off()

    async def _refresh(self, name: str) -> bool:
        """Whether the roster is now fresh enough for this name, or its lease over.

        Only a block that was made after a name was first asked for shows that no model had just got it.
        """
        ledger, parameters = self._ledger, self._ledger.roster.parameters
        now = asyncio.get_running_loop().time
        key, asked = digest(name.encode()), now()
        # Guard: test_no_alias_is_applied_to_a_model_that_was_added_a_moment_ago
        # Without it: slack = NAMING_BLOCKS * parameters.block_seconds
        slack = NAMING_BLOCKS * parameters.block_seconds if self._foreign.get(key) else 0
        for _ in range(int(parameters.lease_seconds / _LOOK_SECONDS)):
            if ledger.heard_within(now() - asked + slack):
                self._foreign[key] = True
                return True
            if not ledger.leased():
                return True
            ledger.use()
            ledger.hurry()
            await asyncio.sleep(_LOOK_SECONDS)
        return False

    def _is_own(self, name: str) -> bool:
        return any(each in self._ledger.roster.models for each in _spellings(name))

    async def models(self, http: web.Request) -> web.Response:
        models = [_describe(name, model) for name, model in self._listed().items()]
        return json_reply({"object": "list", "data": models, "has_more": False})

    async def model(self, http: web.Request) -> web.Response:
        model = self.find(name := http.match_info["name"])
        return json_reply(_describe(name, model)) if model else refusal(NO_MODEL)

    async def tags(self, http: web.Request) -> web.Response:
        return json_reply({"models": [_describe_for_ollama(*each) for each in self._listed().items()]})

    async def version(self, http: web.Request) -> web.Response:
        return json_reply({"version": _OLLAMA_VERSION, "hearthnet": RELEASE})

    def _listed(self) -> dict[str, Model]:
        names = *self._ledger.roster.models, *(alias for alias in self._aliases if "*" not in alias)
        return {name: model for name in names if (model := self.find(name))}


def _describe(name: str, model: Model) -> Json:
    openai = {"id": name, "object": "model", "created": 0, "owned_by": "hearthnet"}
    anthropic: Json = {"type": "model", "display_name": model.name, "created_at": _NO_DATE}
    anthropic |= {"lifecycle": "active", "max_input_tokens": model.context}
    features = [each for each in model.features if ":" not in each]  # The others are for nodes.
    return openai | anthropic | {"context_length": model.context, "features": features}


def _describe_for_ollama(name: str, model: Model) -> Json:
    return {
        **dict.fromkeys(("name", "model"), _tagged(name)),
        **dict.fromkeys(("size", "size_vram"), 0),  # It takes no room on this machine.
        "modified_at": _NO_DATE,
        "digest": model.digest,
        "details": _DETAILS | {"families": []},
        "capabilities": ["completion"]
        + ["tools"] * ("tools" in model.features)
        + ["thinking"] * thinks(model),
        "model_info": {"general.architecture": model.engine, f"{model.engine}.context_length": model.context},
    }


def _matches(name: str, alias: str) -> bool:
    """Only a star is special, since some apps' names have brackets."""
    pattern = "*".join(map(glob.escape, alias.split("*")))
    return any(fnmatchcase(each, pattern) for each in _spellings(name))


def _spellings(name: str) -> tuple[str, ...]:
    """Ollama's clients add a default tag."""
    return name, name.removesuffix(":latest"), _tagged(name)


def _tagged(name: str) -> str:
    return name if ":" in name else f"{name}:latest"
