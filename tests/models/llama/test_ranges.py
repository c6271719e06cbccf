"""The numbers that a grammar allows, against exact arithmetic."""

import json
import operator
from decimal import Decimal
from random import Random

import pytest
from llguidance import LLMatcher, LLTokenizer

from hearthnet.models.llama.schemas import ordered_rule, read_schema

BYTES = LLTokenizer("byte")
HOLDS = {
    "minimum": operator.ge,
    "exclusiveMinimum": operator.gt,
    "maximum": operator.le,
    "exclusiveMaximum": operator.lt,
    "multipleOf": lambda value, step: value % step == 0,
}
STEPS = ["0.25", "0.125", "0.5", "0.1", "0.01", "0.05", "2.5", "1", "3"]


class Numbers:
    def __init__(self, schema, strict=True):
        rule = ordered_rule(read_schema(json.dumps(schema, default=float), "tools", strict), strict)
        self.start = LLMatcher(BYTES, f"start: {rule}", log_level=0)

    def after(self, text):
        matcher = self.start.deep_copy()
        return matcher if not matcher.is_error() and matcher.consume_tokens(list(text.encode())) else None

    def allows(self, text):
        return bool(matcher := self.after(text)) and matcher.is_accepting()

    def keeps(self, text):
        """Whether a model that means this text ends with its value: it is only cut or padded by zeros."""
        if not self.after(text):
            return "." in text and text[-1] in "0." and self.keeps(text[:-1])
        if self.allows(text):
            return True
        following = [each for each in ".0123456789" if self.after(text + each)]
        return following == ["0" if "." in text else "."] and self.keeps(text + following[0])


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
def test_a_number_can_be_written_just_if_it_fits(seed):
    lot = Random(seed)
    for _ in range(50):
        limits, kind = random_limits(lot), lot.choice(["number"] * 5 + ["integer"])
        numbers = Numbers({"type": kind} | limits, strict=lot.random() < 0.7)
        for value in dict.fromkeys(values_around(limits, lot)):
            fits = is_within(value, limits) and (kind == "number" or value % 1 == 0)
            for text in f"{value.normalize():f}", f"{value:.5f}":
                assert numbers.keeps(text) if fits else not numbers.allows(text), (kind, limits, text)


def test_whatever_is_begun_can_be_finished_and_then_fits():
    lot = Random(0)
    for _ in range(200):
        numbers = Numbers({"type": "number"} | (limits := random_limits(lot)))
        text = ""
        while not numbers.start.is_error() and not (numbers.allows(text) and lot.random() < 0.5):
            following = [each for each in "-.0123456789" if numbers.after(text + each)]
            assert following or numbers.allows(text), (limits, text)
            text += lot.choice(following or [""])
        assert not text or is_within(Decimal(text), limits), (limits, text)


def test_a_number_may_end_in_a_zero_at_which_its_bound_goes_on():
    assert Numbers({"minimum": 0, "maximum": 1.05}).keeps("1.0")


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
    numbers = Numbers(schema)
    assert numbers.allows(right) and not numbers.allows(wrong)
