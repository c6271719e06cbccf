"""The numbers of a range that are written with an exponent, which llguidance allows only where it has none.

A model that is denied the `e` of 3e-4 ends the number there, or adds digits, and so changes the value.
But a mantissa must be in range too. A model that began 25 where 0.25 is meant would have to make up an
exponent.
"""

from collections.abc import Iterator
from decimal import Decimal

from hearthnet.models.llama.ranges import FINEST, Limits, mirror

# Floats hold all that lies between these.
_LEAST, _MOST = 1e-307, 1e308
# A model that must add an exponent, and has none in mind, would otherwise add digits for ever.
_DIGITS = "[0-9]{1,20}"
# What stands before the `e`, by its own power of ten.
_MANTISSAS = {
    -1: r"0\.[1-9][0-9]{0,20}",
    **{power: rf"[1-9][0-9]{{{power}}}(\.{_DIGITS})?" for power in range(3)},
}


def with_exponents(limits: Limits) -> str:
    """A terminal for them, or nothing if there are none."""
    sides = ("", limits), ('"-" ', mirror(limits))
    return " | ".join(sign + each for sign, side in sides for each in _above_zero(side))


def _above_zero(limits: Limits) -> Iterator[str]:
    if limits.get("exclusiveMinimum") == 0 and limits.get("minimum", 0) <= float(FINEST):
        limits = limits | {"minimum": 0}  # It only keeps plain numbers short.
    low = max(_LEAST, limits.get("minimum", 0), limits.get("exclusiveMinimum", 0))
    high = min(_MOST, limits.get("maximum", _MOST), limits.get("exclusiveMaximum", _MOST))
    if max(low, 1) > high or low >= 10:
        return
    (first, least), (last, most) = _parts(low), _parts(high)
    under = "~" + _over(most, or_equal=high == limits.get("exclusiveMaximum"))
    mantissas = {power: f"/{each}/" for power, each in _MANTISSAS.items() if power < last}
    mantissas.setdefault(0, f"(/{_MANTISSAS[0]}/ & {under})")
    over = _over(least, or_equal=low != limits.get("exclusiveMinimum"))
    if first >= -1:
        del mantissas[-1]
        mantissas[0] = mantissas[0] if first else f"({mantissas[0]} & {over})"
    for power, mantissa in mantissas.items():
        if first + 1 < last:
            yield f"{mantissa} {_exponents(first + 1 - power, last - 1 - power)}"
    for exponent in sorted({first, last}):
        conditions = [mantissas[0]]
        if exponent == first:
            conditions.append(over)
        if exponent == last:
            conditions.append(under)
        yield f"({' & '.join(conditions)}) {_exponents(exponent, exponent)}"


def _parts(number: float) -> tuple[int, str]:
    """Its power of ten, and its digits."""
    exact = Decimal(repr(number))
    return exact.adjusted(), "".join(map(str, exact.as_tuple().digits)).rstrip("0")


def _over(digits: str, or_equal: bool) -> str:
    """The mantissas from 1 to 10 that are greater than the one with these digits."""
    options, same = [], ""
    for place, digit in enumerate(digits):
        same += r"\." * (place == 1)
        options += [f"{same}[{int(digit) + 1}-9]"] if digit != "9" else []
        same += digit
    return f"/({'|'.join([*options, same if or_equal else same + '[.0]*[1-9]'])})[.0-9]*/"


def _exponents(first: int, last: int) -> str:
    sides = (r"\+?", max(first, 0), last), ("-", max(-last, 0), -first)
    options = (
        f"{sign}0{{0,2}}({'|'.join(_integers(low, high))})" for sign, low, high in sides if low <= high
    )
    return f"/[eE]({'|'.join(options)})/"


def _integers(low: int, high: int) -> Iterator[str]:
    """Patterns for those from `low` to `high`, by the hundred or ten where that can be done."""
    while low <= high:
        if low and not low % 100 and low + 99 <= high:
            yield f"{low // 100}[0-9][0-9]"
            low += 100
        else:
            end = min(high, low // 10 * 10 + 9)
            yield f"{low // 10 or ''}[{low % 10}-{end % 10}]"
            low = end + 1
