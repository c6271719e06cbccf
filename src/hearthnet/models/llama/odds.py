"""A token's logprobs, and how far claimed ones are from a juror's own."""

from collections.abc import Mapping, Sequence
from math import exp, inf, log

import numpy as np

from hearthnet.models.engine import Token
from hearthnet.models.llama.evidence import fingerprint, spread
from hearthnet.models.llama.native import Logits
from hearthnet.models.odds import Candidate, Odds, to_logprob, to_surprise
from hearthnet.models.request import Request

# An error in a logprob counts as a spread of this share of it, or as the error in the chance if that is more.
# Honest ones then add next to nothing to a fingerprint's, so tolerances hold. See journal/logprobs.md.
SPREAD_PER_NAT = 0.25
# Logits must be off by at least this many nats for each unit by which a chance is.
_NATS_PER_CHANCE = 4


def odds_of(logits: Logits, id: int, count: int, pieces: Sequence[bytes]) -> Odds:
    total, top = _total(logits), np.argpartition(logits, -count)[-count:].tolist() if count else []
    ranked = sorted(top, key=logits.item, reverse=True)
    candidates = (Candidate(each, pieces[each], to_surprise(logits.item(each) - total)) for each in ranked)
    return Odds(to_surprise(logits.item(id) - total), tuple(candidates))


def are_possible(token: Token, request: Request, pieces: Sequence[bytes]) -> bool:
    """Whether any logits could give a token's odds."""
    if not (odds := token.odds) or request.logprobs is None:
        return not odds and request.logprobs is None
    listed = {each.id: each.surprise for each in odds.top}
    surprises = list(listed.values())
    return (
        len(listed) == len(odds.top) == request.logprobs
        and all(each.id < len(pieces) and each.text == pieces[each.id] for each in odds.top)
        and surprises == sorted(surprises)
        and listed.get(token.id, max([odds.surprise, *surprises])) == odds.surprise
    )


def distance(
    logits: Logits, request: Request, position: int, token: Token, tolerances: Mapping[str, float]
) -> float:
    """The spread of all that a host has signed of these logits."""
    own = spread(fingerprint(logits, request, position), token)
    return max(own, error(logits, token.id, token.odds, tolerances)) if token.odds else own


def error(logits: Logits, id: int, odds: Odds, tolerances: Mapping[str, float]) -> float:
    """The worst, as a spread. A token that is left out is claimed to be no likelier than the last listed."""
    total, claims = _total(logits), [(id, odds.surprise), *((each.id, each.surprise) for each in odds.top)]
    pairs = [(to_logprob(surprise), _rounded(logits.item(id) - total)) for id, surprise in claims]
    if odds.top:
        rest, least = logits.copy(), pairs[-1][0]
        rest[[each.id for each in odds.top]] = -inf
        pairs.append((least, max(least, _rounded(float(rest.max()) - total))))
    chance = max(abs(exp(told) - exp(own)) for told, own in pairs)
    # Further off than in any near tie. So the token is just beyond its tolerance, as such a choice of it is.
    doubt = 1.01 * tolerances["spread"] if _NATS_PER_CHANCE * chance > tolerances["margin"] else 0.0
    return max(chance, doubt, *(SPREAD_PER_NAT * abs(told - own) for told, own in pairs))


def _rounded(logprob: float) -> float:
    return to_logprob(to_surprise(logprob))


def _total(logits: Logits) -> float:
    """The logit of one token that is as likely as all together."""
    best = logits.max()
    return float(best) + log(np.exp(logits - best).sum(dtype=np.float64))
