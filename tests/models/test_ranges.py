"""The numbers that complete an answer, against exact arithmetic."""

import json
import operator
from decimal import Decimal
from random import Random

import pytest

from hearthnet.gateway.api.misfits import misfit
from hearthnet.models.engine import Finish
from tests.models.support import ask

HOLDS = {
    "minimum": operator.ge,
    "exclusiveMinimum": operator.gt,
    "maximum": operator.le,
    "exclusiveMaximum": operator.lt,
    "multipleOf": lambda value, step: value % step == 0,
}
STEPS = ["0.25", "0.125", "0.5", "0.1", "0.01", "0.05", "2.5", "1", "3"]


def completes(schema, text):
    return not misfit(ask(schema=json.dumps(schema, default=float)), text, Finish.STOP)


def is_within(value, limits):
    return all(HOLDS[keyword](value, limit) for keyword, limit in limits.items())


def decimal(lot):
    fraction = "".join(lot.choices("0012599", k=lot.choice([0, 0, 1, 2, 3])))
    return Decimal(f"{lot.choice([0, 0, 0, 1, 9, 10, 99, 472])}.{fraction}") * lot.choice([1, 1, -1])


def random_limits(lot):
    first = decimal(lot)
    low, high = sorted([first, lot.choice([decimal(lot), first + decimal(lot) % 1])])
    limits = {
        lot.choice(["minimum", "exclusiveMinimum"]): low,
        lot.choice(["maximum", "exclusiveMaximum"]): high,
    }
    if lot.random() < 0.2:
        del limits[lot.choice(list(limits))]
    if lot.random() < 0.1:
        limits.setdefault(lot.choice(list(HOLDS)[:4]), decimal(lot))
    if lot.random() < 0.4:
        limits["multipleOf"] = Decimal(lot.choice(STEPS))
    return limits


def values_around(limits, lot):
    step = limits.get("multipleOf", Decimal("0.1"))
    for centre in 0, decimal(lot), *limits.values():
        for unit in step, *(Decimal(10) ** -places for places in range(5)):
            yield from ((centre // unit + offset) * unit + 0 for offset in range(-2, 3))


@pytest.mark.parametrize("seed", range(4))
def test_a_number_completes_just_if_it_fits(seed):
    lot = Random(seed)
    for _ in range(50):
        limits, kind = random_limits(lot), lot.choice(["number"] * 5 + ["integer"])
        for value in dict.fromkeys(values_around(limits, lot)):
            fits = is_within(value, limits) and (kind == "number" or value % 1 == 0)
            for text in f"{value.normalize():f}", f"{value:.5f}", f"{value:e}":
                assert completes({"type": kind} | limits, text) == fits, (kind, limits, text)


@pytest.mark.parametrize(
    ("schema", "right", "wrong"),
    [
        ({"minimum": 0, "maximum": 0.99}, "0.9", "0.991"),
        ({"minimum": 0.5, "exclusiveMaximum": 1}, "0.99", "1"),
        ({"minimum": 0.5, "maximum": 0.5, "multipleOf": 0.25}, "0.5", "0.75"),
        ({"enum": [0.5, 0.6, "none"], "multipleOf": 0.25}, "0.5", "0.6"),
        ({"exclusiveMinimum": 0}, "0.50", "0.0"),
        ({"exclusiveMinimum": 0}, f"{6.6e-34:.35f}", "-0"),
        ({"type": ["number", "null"], "maximum": 0.99}, "null", '"0.9"'),
        ({"maximum": 0.99}, '"text"', "1"),
        ({"allOf": [{"exclusiveMinimum": 0}, {"maximum": 0.5}]}, "0.00000001", "0"),
        ({"maximum": 2.75, "allOf": [{"type": "integer"}]}, "2", "2.7"),
        ({"maximum": 0.99, "anyOf": [{"minimum": 0.95}, {"maximum": 0.75}]}, "0.7", "0.9"),
        ({"maximum": 0.99, "$ref": "#/$defs/p", "$defs": {"p": {"minimum": 0.5}}}, "0.9", "0.4"),
    ],
)
def test_a_range_keeps_its_meaning_among_other_keywords(schema, right, wrong):
    assert completes(schema, right) and not completes(schema, wrong)


@pytest.mark.parametrize(
    ("text", "whole"),
    [
        *((each, True) for each in ("1e6", "4.0", "9007199254740993.0", "1e400")),
        *(
            (each, False)
            for each in ("9007199254740993.5", "1.00000000000000000001", "1e-400", "1e999999999")
        ),
        *((each, False) for each in ("NaN", "Infinity")),
    ],
)
def test_an_integer_is_told_by_its_digits_and_not_by_the_nearest_float(text, whole):
    assert completes({"type": "integer"}, text) == whole
