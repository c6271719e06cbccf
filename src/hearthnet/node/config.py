"""A node's settings. The structs below are the one list of them, with their help."""

import difflib
import re
from collections.abc import Mapping
from typing import Annotated, Any, Literal, get_args, get_type_hints

import msgspec
from msgspec import Meta

from hearthnet.models.sharing import Caching
from hearthnet.net.dialling import DIRECT, FROM_ENVIRONMENT, parse_proxy
from hearthnet.net.sockets import split_address
from hearthnet.node.errors import SetupError
from hearthnet.overlay.wire.shares import THRESHOLD

_HTTP = Meta(description="The local address of /status, /verdicts and /metrics.")
_Drain = Annotated[float, Meta(ge=0, le=3600, description="How long running answers may delay a stop.")]
_ENTRY = re.compile(r"[0-9a-f]{8,64}|[\w.:\[\]-]+:[0-9]{1,5}")
# With less, a relay could not even feed its followers.
LEAST_UPLOAD_MBIT = 0.5
_TIME = r"([01]?[0-9]|2[0-4]):([0-5][0-9])"
_ORIGIN = re.compile(r"[a-z][\w+.-]*://[\w.:\[\]-]+/?", re.IGNORECASE)


class _Config(msgspec.Struct, frozen=True, kw_only=True, tag_field="role"):
    version: Annotated[Literal[1], Meta(description="The format of this file.")] = 1
    log_level: Annotated[
        Literal["debug", "info", "warning", "error"], Meta(description="debug, info, warning or error.")
    ] = "info"
    api_key: Annotated[
        str, Meta(description="The key that local clients must send. It is needed to listen beyond loopback.")
    ] = ""
    private_addresses: Annotated[
        bool, Meta(description="Dial relays at private addresses, though the network is public.")
    ] = False

    @property
    def role(self) -> str:
        return str(self.__struct_config__.tag)

    def __post_init__(self) -> None:
        for name in ("http", "address", "listen"):
            if value := getattr(self, name, ""):
                try:
                    split_address(value)
                except ValueError:
                    raise ValueError(f'`{name}` must look like "host:port", not {value!r}') from None
                if "/" in value:
                    raise ValueError(f'`{name}` is only "host:port", with no scheme or path, not {value!r}')
        if self.api_key != self.api_key.strip() or not self.api_key.isprintable():
            raise ValueError(
                "`api_key` has a space at one end or a control character, which no client can send"
            )
        if (proxy := getattr(self, "proxy", DIRECT)) not in (DIRECT, FROM_ENVIRONMENT):
            if proxy.isalpha():  # "off" or "None" would be taken for a proxy's host name.
                raise ValueError(f'`proxy` must be an address or "{DIRECT}", not {proxy!r}')
            try:
                parse_proxy(proxy)
            except ValueError as error:
                raise ValueError(f"`proxy`: {error}") from None


class GatewayConfig(_Config, frozen=True, kw_only=True, tag="gateway"):
    http: Annotated[str, Meta(min_length=1, description="Where clients connect.")] = "127.0.0.1:8470"
    allowed_origins: Annotated[
        tuple[str, ...], Meta(description='Web pages that may call the gateway, as "https://host:port".')
    ] = ()
    aliases: Annotated[
        tuple[str, ...],
        Meta(description='Other names for models, as "gpt-4o=MODEL". A * in a name stands for any text.'),
    ] = ()
    audit_always: Annotated[bool, Meta(description="Complete no answer until jurors have passed it.")] = False
    cache: Annotated[
        Caching,
        Meta(
            description='What hosts may keep of a system prompt between chats: "shared" (listed texts, whose '
            'hashes anyone can see; yours can be listed if others send it too), "private" (nothing), '
            '"own" (it links your chats) or "public" (it publishes it).'
        ),
    ] = "shared"
    private_cache: Annotated[bool, Meta(description='The same as cache = "private".')] = False
    members_only: Annotated[
        bool, Meta(description="Let no uninvited host read a prompt. It leaves fewer hosts to answer.")
    ] = False
    trusted_jurors: Annotated[
        tuple[str, ...], Meta(description="Ids of hosts of which any one may check a tool call alone.")
    ] = ()
    whole_answers: Annotated[
        bool, Meta(description="Send nothing until an answer is whole, for agents that act on partial text.")
    ] = False
    entries: Annotated[
        tuple[str, ...],
        Meta(description='Relays to connect to, and no others: ids or "host:port". At least two.'),
    ] = ()
    proxy: Annotated[
        str,
        Meta(
            description='"socks5://host:port" or "http://host:port" to reach relays through, or "none". '
            "If empty, ALL_PROXY or HTTPS_PROXY, less NO_PROXY."
        ),
    ] = FROM_ENVIRONMENT
    drain_seconds: _Drain = 60.0

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.private_cache and self.cache in ("own", "public"):
            raise ValueError(f'`private_cache` would override cache = "{self.cache}"; turn it off')
        if self.members_only and self.cache == "public":
            raise ValueError('with cache = "public" anyone can read a text, which `members_only` forbids')
        for alias in self.aliases:
            if not re.fullmatch(r"[^\s=]+=\S+", alias):
                raise ValueError(f'`aliases` must each look like "NAME=MODEL", not {alias!r}')
        for origin in self.allowed_origins:
            if not _ORIGIN.fullmatch(origin):
                raise ValueError(
                    f'`allowed_origins` must name each site as "https://host:port", not {origin!r}'
                )
        for juror in self.trusted_jurors:
            # Anyone could make a key whose id begins like another's.
            if not re.fullmatch("[0-9a-f]{64}", juror):
                raise ValueError(
                    f"`trusted_jurors` must be whole ids of 64 lower-case hex digits, not {juror!r}"
                )
        for entry in self.entries:
            if not _ENTRY.fullmatch(entry):
                raise ValueError(
                    f'`entries` must be 8 to 64 lower-case hex digits or "host:port", not {entry!r}'
                )
        if 0 < len(set(self.entries)) < THRESHOLD:
            raise ValueError(
                f"`entries` must name {THRESHOLD} relays or more, as a query takes that many paths"
            )


class HostConfig(_Config, frozen=True, kw_only=True, tag="host"):
    http: Annotated[str, Meta(min_length=1), _HTTP] = "127.0.0.1:8471"
    model: Annotated[str, Meta(description="The model to serve. If empty, the network's only one.")] = ""
    weights: Annotated[
        str,
        Meta(
            description="The model's GGUF file, or a folder that holds it. If empty, it is found or fetched."
        ),
    ] = ""
    max_streams: Annotated[int, Meta(ge=1, le=256, description="The most answers to make at once.")] = 16
    threads: Annotated[int, Meta(ge=0, le=1024, description="The most cores to use. 0 chooses.")] = 0
    gpu_layers: Annotated[int, Meta(ge=-1, description="Layers to put on the GPU, if any. -1 is all.")] = -1
    memory_gb: Annotated[
        float,
        Meta(
            ge=0,
            le=1e6,
            description="The most memory beside its own model's weights. "
            "0 takes half of free main memory, and nine tenths of a graphics card's.",
        ),
    ] = 0.0
    disk_gb: Annotated[
        float,
        Meta(ge=0, le=1e6, description="The most disk for other models that it judges. 0 fetches none."),
    ] = 20.0
    cache_tokens: Annotated[int, Meta(ge=0, description="Tokens of cached prefixes to keep. 0 chooses.")] = 0
    profile: Annotated[str, Meta(description="The hardware that the stand-in model imitates.")] = "mid"
    hours: Annotated[
        str, Meta(description='When to serve each day, in local time, as "22:00-07:00". If empty, always.')
    ] = ""
    keep_judging: Annotated[
        bool, Meta(description="Outside its hours, stay on as a juror, which helps to keep the network open.")
    ] = False
    low_priority: Annotated[bool, Meta(description="Run models behind other programs.")] = True
    give_way: Annotated[
        bool, Meta(description="Rest while other programs keep the processor or an NVIDIA card busy.")
    ] = False
    daily_gb: Annotated[
        float,
        Meta(
            ge=0,
            le=1e6,
            description="Rest until midnight after sending and receiving this much. 0 is no cap.",
        ),
    ] = 0.0
    proxy: Annotated[
        str,
        Meta(
            description='"socks5://host:port" or "http://host:port" to reach relays and fetch models '
            "through. If empty, relays are dialled directly, whatever the environment says."
        ),
    ] = ""
    drain_seconds: _Drain = 60.0

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.hours:
            minutes_of(self.hours)


class RelayConfig(_Config, frozen=True, kw_only=True, tag="relay"):
    http: Annotated[str, Meta(min_length=1), _HTTP] = "127.0.0.1:8472"
    address: Annotated[
        str, Meta(min_length=1, max_length=260, description='The public "host:port" that others dial.')
    ]
    listen: Annotated[
        str, Meta(description='The "host:port" to bind. If empty, that port on every interface.')
    ] = ""
    upload_mbit: Annotated[
        float,
        Meta(ge=0, le=1e6, description="The most Mbit/s to send, beside votes and blocks. 0 is no cap."),
    ] = 0.0

    def __post_init__(self) -> None:
        super().__post_init__()
        if 0 < self.upload_mbit < LEAST_UPLOAD_MBIT:
            raise ValueError(f"`upload_mbit` must be at least {LEAST_UPLOAD_MBIT}, or 0 for no cap")
        if is_every_interface(self.address):
            raise ValueError(
                f"no one can dial {self.address}; `address` is the public one, and `listen` is bound"
            )

    @property
    def bind(self) -> str:
        host, port = split_address(self.address)
        return self.listen or f"{'[::]' if ':' in host else '0.0.0.0'}:{port}"


Config = GatewayConfig | HostConfig | RelayConfig
KINDS: dict[str, type[Config]] = {"gateway": GatewayConfig, "host": HostConfig, "relay": RelayConfig}


def minutes_of(hours: str) -> tuple[int, int]:
    """The start and the end of "22:00-07:00", counted from midnight. Raises ValueError."""
    if not (found := re.fullmatch(rf"{_TIME} ?[-\u2013] ?{_TIME}", hours)):
        raise ValueError(f'`hours` must look like "22:00-07:00", not {hours!r}')
    hour, minute, last_hour, last_minute = map(int, found.groups())
    return hour * 60 + minute, last_hour * 60 + last_minute


def is_within_hours(hours: str, minute: int) -> bool:
    """`minute` is counted from midnight. No hours mean all day."""
    start, end = minutes_of(hours) if hours else (0, 0)
    return (minute - start) % 1440 < ((end - start) % 1440 or 1440)


def is_every_interface(address: str) -> bool:
    return not split_address(address)[0].strip("0.:")


def describe(kind: type[Config]) -> dict[str, str]:
    """Each setting's name and help."""
    hints = get_type_hints(kind, include_extras=True)
    return {name: get_args(hints[name])[-1].description for name in kind.__struct_fields__}


def make_config(settings: Mapping[str, Any], source: object) -> Config:
    """Check `settings`, which came from `source`."""
    if (role := settings.get("role")) is None:
        raise SetupError(f'{source} lacks its first line, which is role = "gateway", "host" or "relay"')
    if not isinstance(role, str) or role not in KINDS:
        raise SetupError(f'{source}: `role` must be "gateway", "host" or "relay", not {role!r}')
    known = KINDS[role].__struct_fields__
    for name in settings:
        if name != "role" and name not in known:
            close = difflib.get_close_matches(name.lower(), known, n=1)
            remedy = f"did you mean `{close[0]}`?" if close else f"its settings are {', '.join(known)}"
            raise SetupError(f"{source}: a {role} has no setting `{name}`; {remedy}")
    if role == "relay" and "address" not in settings:
        raise SetupError(f"{source}: a relay needs its public `address`, as in --address example.org:7700")
    try:
        return msgspec.convert(settings, KINDS[role])
    except msgspec.ValidationError as error:
        fault = str(error).replace("`$.", "`")
        if "got `str`" in fault:
            fault += "; write numbers, true, false and [lists] without quotes around them"
        elif "Expected `str`," in fault:
            fault += '; write text in "quotes"'
        helps = (
            f". It is: {text}" for name, text in describe(KINDS[role]).items() if f"at `{name}`" in fault
        )
        fault += next(helps, "")
        raise SetupError(f"{source}: {fault}") from error
