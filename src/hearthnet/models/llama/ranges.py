"""A number's bounds, in the shapes that llguidance gets right.

Where it forbids a number that fits, the model must add a digit, and so changes the value. Next to an
exclusive bound, just below zero, and after a maximum, it forbids a final zero, which `multipleOf` may demand.

So each side of zero gets a range that includes its end nearer to zero, and the beginnings are listed.
"""

from collections.abc import Iterator
from decimal import Context, Decimal
from fractions import Fraction
from math import inf
from typing import Any

from hearthnet.models.fitting import Fit, fit

# llguidance keeps numbers as floats, which hold every integer up to this one.
EXACT = 2**53
# Each keyword, and the direction in which its range lies.
BOUNDS = {"minimum": 1, "exclusiveMinimum": 1, "maximum": -1, "exclusiveMaximum": -1}
# The least size of a number that can't be zero, or its share of a bound under 1. Each digit nests a regex.
FINEST = Decimal("1e-40")
_MIRRORED = dict(zip(BOUNDS, ("maximum", "exclusiveMaximum", "minimum", "exclusiveMinimum"), strict=True))

Node = dict[str, Any]
Limits = dict[str, float]


class Edges(list[float]):
    """Numbers that are listed only to fill the gaps in a range's rule."""


def restate_range(node: Node) -> None:
    """Rewrites the schema in place, to one that the same values fit."""
    limits = {keyword: node[keyword] for keyword in (*BOUNDS, "multipleOf") if keyword in node}
    if (
        "number" not in str(node.get("type", "number"))
        or not all(map(_is_plain, limits.values()))
        or limits.get("multipleOf", 1) <= 0
        or not isinstance(node.get("allOf", []), list)
    ):
        return
    node |= {keyword: 0 for keyword, limit in limits.items() if limit == 0}  # Not -0.0, which is spelt "-0".
    options: list[Node] = [limits]
    if limits.keys() & BOUNDS:
        options = [*_from_zero(limits, True), *map(mirror, _from_zero(mirror(limits), False))]
    edges = {each for option in options for each in _beginnings(option)}
    if "multipleOf" in limits:  # A constant has one spelling, without the zeros that this may demand.
        constants: list[Any] = node["enum"] if isinstance(node.get("enum"), list) else [node.get("const")]
        edges.update(each for each in constants if _is_plain(each))
    if listed := sorted(each for each in edges if each % 1 and _fits(each, limits)):
        options.append({"enum": Edges(listed)})
    if options and options != [limits]:
        node["allOf"] = [*node.get("allOf", ()), {"anyOf": options}]
        for keyword in limits:
            del node[keyword]


def _from_zero(limits: Limits, with_zero: bool) -> Iterator[Limits]:
    """The part of the range from zero upwards, if it has one."""
    rest = {keyword: limit for keyword, limit in limits.items() if BOUNDS.get(keyword) != 1}
    first = max(0, limits.get("minimum", 0))
    below = max(limits.get("exclusiveMinimum", -inf), -inf if with_zero else 0)
    if below >= first and "multipleOf" in rest:
        step = _exact(rest["multipleOf"])
        first = max(float((_exact(below) // step + 1) * step), _after(below))
    elif below >= first:
        scale = Decimal(repr(min([1, *rest.values()]))).adjusted()
        first = _after(below) if below else max(float(FINEST.scaleb(scale)), _after(0))
        rest |= {} if below else {"exclusiveMinimum": 0}  # With an exponent, a number may be smaller.
    if _fits(first, {keyword: limit for keyword, limit in rest.items() if keyword in BOUNDS}):
        yield rest | {"minimum": first}


def _after(bound: float) -> float:
    """The next number that has few enough digits for llguidance to read it exactly."""
    return float(Context(prec=15, Emin=-290).next_plus(Decimal(repr(bound))))


def mirror(limits: Limits) -> Limits:
    """The limits of the negated numbers."""
    return {_MIRRORED.get(key, key): 0 - limit if key in BOUNDS else limit for key, limit in limits.items()}


def _beginnings(limits: Limits) -> Iterator[float]:
    """Each bound, cut off after each of its digits."""
    for keyword in limits.keys() & BOUNDS:
        sign, digits, exponent = Decimal(repr(limits[keyword])).as_tuple()
        for cut in range(len(digits)):
            yield float(Decimal((sign, digits[: len(digits) - cut], int(exponent) + cut)))


def _fits(value: float, limits: Limits) -> bool:
    return fit(value, limits, lambda steps: None) is Fit.YES


def _is_plain(value: Any) -> bool:
    return type(value) in (int, float) and abs(value) < EXACT


def _exact(number: float) -> Fraction:
    return Fraction(repr(number))
