"""Made-up requests, for probes and for newcomers' challenges. They hold nothing that any user wrote."""

from hashlib import shake_256

from msgspec.structs import replace

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.jury import challenge_seed
from hearthnet.ledger.records import Model
from hearthnet.ledger.roster import Roster
from hearthnet.models.odds import MAX_TOP
from hearthnet.models.request import Message, Request, day_of
from hearthnet.models.sampling import defaults_of, with_settings
from hearthnet.overlay.wire.transcript import Terms

CHALLENGE_WORDS = 64
CHALLENGE_TOKENS = 96
MAX_PROBE_TOKENS = 128
# Of a probe that asks for logprobs. False ones in a user's longer answer suspend their host without a probe.
MAX_LOGPROBS_TOKENS = 23

TASKS = (
    "Write a story that uses these words:",
    "Sort these words into groups, and explain each group:",
    "Here are my notes. Turn them into a letter to a friend:",
    "What could a book with this index be about?",
)
# A host that drops system messages must be tried with one.
_MANNERS = (
    "You are a ship's captain. Answer in short sentences, and call the user sailor.",
    "Answer as a numbered list, in a formal tone. Never use the first person.",
    "You teach young children. Use simple words, and end with a question.",
)
_WORDS = """
    anchor apple autumn bakery basket bridge candle canyon castle cellar circus clock cloud copper desert
    doctor dragon engine farmer feather festival forest garden glacier hammer harbour honey island jacket
    journey kettle ladder lantern letter library market meadow mirror mountain museum needle ocean orchard
    painter pepper piano pocket rabbit railway river saddle sailor school shadow silver storm teacher
    thunder tower valley village violin window winter
""".split()  # noqa: SIM905


def made_up_request(model: Model, seed: bytes, words: int, max_tokens: int) -> Request:
    """The same arguments always give the same request. It is cut down to fit the model's context."""
    noise = shake_256(seed).digest(9 + min(words, model.context // 8))
    text = " ".join([TASKS[noise[8] % len(TASKS)], *(_WORDS[byte % len(_WORDS)] for byte in noise[9:])])
    manner = noise[8] // len(TASKS) % (len(_MANNERS) + 1)
    system = [Message("system", each) for each in _MANNERS[manner : manner + 1]]
    return Request(
        model.name,
        (*system, Message("user", text)),
        seed=int.from_bytes(noise[:8], "big") >> 1,
        max_tokens=min(max_tokens, model.context // 4),
    )


def probe_request(model: Model, seed: bytes) -> Request:
    """A request of 32 to 2,048 words for 32 to 128 tokens: no one size marks it as a probe."""
    sizes = digest(b"probe sizes", seed)
    words, tokens = round(32 * 64 ** (sizes[0] / 255)), 32 + sizes[1] * (MAX_PROBE_TOKENS - 32) // 255
    return made_up_request(model, seed, words, tokens)


def logprobs_request(model: Model, seed: bytes) -> Request:
    """A request for a few tokens and their candidates, as a classifier's is."""
    sizes = digest(b"probe sizes", seed)
    request = made_up_request(model, seed, 32 + sizes[0], round(MAX_LOGPROBS_TOKENS ** (sizes[1] / 255)))
    return replace(request, logprobs=1 + sizes[2] % MAX_TOP)


def as_a_user_sends(model: Model, request: Request, ledger_time: int) -> Request:
    """With all that a gateway fills in, or a cheat could tell a probe by its lack."""
    return with_settings(replace(request, day=day_of(ledger_time)), defaults_of(model))


def challenge_terms(roster: Roster, epoch: int, host: bytes, model: Model) -> Terms:
    """What a pending host must answer and sign in an open epoch."""
    seed = challenge_seed(roster, epoch, host)
    return Terms(host, seed, made_up_request(model, seed, CHALLENGE_WORDS, CHALLENGE_TOKENS), model.digest)
