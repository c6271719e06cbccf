"""The check of a value against a schema agrees with a validator that isn't ours, and keeps to its budget."""

from collections import Counter
from random import Random
from time import thread_time

import pytest

from hearthnet.gateway.api.misfits import CHECK_STEPS
from hearthnet.models import backtracking
from hearthnet.models.fitting import Checker, Fit, fit
from hearthnet.models.formats import FORMATS
from hearthnet.models.patterns import Patterns
from hearthnet.models.schemas import Budget, Unsupported
from tests.models.schemas import draw_object, draw_schema, valid

SIMPLE = [None, True, 0, 1, 1.0, 3, 6, 7, 0.1, -0.5, 49, "", "ab", "cat", "dog", "a@b", "a,b", "2024-05-17"]
EXTRA = [
    {"minProperties": 2},
    {"patternProperties": {"^[bc]": {"type": "integer"}}, "additionalProperties": False},
    {"patternProperties": {"a": {"type": "string"}}},
    {"format": "date"},
    {"multipleOf": 0.5},
    {"not": {"pattern": "o"}},
]


def draw_value(lot, depth=2):
    match lot.randrange(4) if depth else None:
        case 0:
            return [draw_value(lot, depth - 1) for _ in range(lot.randrange(3))]
        case 1:
            return {name: draw_value(lot, depth - 1) for name in lot.sample("aabbc", lot.randrange(3))}
    return lot.choice(SIMPLE)


def test_it_agrees_with_another_validator():
    lot, tally = Random(1), Counter()
    for _ in range(1500):
        schema = lot.choice([{}, *[draw_schema(lot)] * 3]) | lot.choice([{}] * 6 + EXTRA)
        schema["$defs"] = {"base": draw_object(lot, 1)}
        for value in [draw_value(lot) for _ in range(6)]:
            right = Fit.YES if valid(value, schema) else Fit.NO
            assert fit(value, schema, lambda steps: None) is right, (value, schema)
            tally[right] += 1
    assert min(tally.values()) > 1500


def test_a_decimal_is_a_multiple_as_it_is_written():
    found = [fit(each, {"multipleOf": 0.01}, lambda steps: None) for each in (19.99, 19.995)]
    assert found == [Fit.YES, Fit.NO]


def test_a_long_number_costs_steps_by_its_length():
    steps, number = [], int("7" * 4000)
    assert fit(number, {"multipleOf": number}, steps.append) is Fit.YES and sum(steps) > 1000


@pytest.mark.parametrize(
    ("pattern", "text", "found"),
    [
        ("^(a+)+$", "a" * 5000 + "!", Fit.NO),
        (r"^\s$", "\u00a0", Fit.YES),
        (r"^[^\s]|\S", "\u00a0\u2028\ufeff\v", Fit.NO),
        (r"^[\s\S]\S$", "\u00a0é", Fit.YES),
        ("(?<=a)b", "ab", Fit.YES),
        (r"^\p{Letter}$", "1", Fit.NO),
        (r"^[\s-_]$", "\u00a0", Fit.YES),
        (r"^\p{Script=Han}\u{1F4A1}$", "灯💡", Fit.YES),
        (r"\p{L}{1000}", "a" * 9, Fit.NO),
        (r"\p{L}{1000}", "a", Fit.NO),
        ("[ab]{900}c", "a" * 100_000, None),
        (r"\PL{0}" * 1000, "a", None),
        (r"(?i)[\x00-\x{10ffff}]{0}" * 200, "a", None),
        ("(" + "a{0,999}" * 200 + "){0}", "a", None),
        ("^a{1,1024}$", "a" * 1025, Fit.NO),
        ("^a{1,1024}$", "a" * 1024, Fit.YES),
        ("^a{1,1000}$", "a" * 1001, Fit.NO),
        ("^a{1,1000}$", "a" * 1000, Fit.YES),
        ("^(?!b)(a|a)+$", "a" * 5000 + "!", None),
        ("(?=a)((a{1000}){1000}){1000}", "a", None),
        ("(?=a)" + "(" * 40 + "a" + ")+" * 40, "a", None),
        ("(?x)(?=a)(a{1 000}) {1 000}", "a", None),
        ("(?=a)a(?R)?", "a", None),
        ("*.txt", "a.txt", None),
        ("(?=a)((){3000}){3000}", "a", None),
        ("(?=a)(a{1000})(?i){1000}", "a", None),
        ("(?i)^(?=a)", "A", Fit.YES),
        ("\ud800", "a", Fit.NO),
    ],
    ids=[
        "backtracking",
        "a space that RE2 lacks",
        "such spaces are nothing else",
        "such a space in a class",
        "look-behind",
        "a long name of a class",
        "such a space before a hyphen",
        "spelt as in JavaScript",
        "large",
        "large, and plainly unmet",
        "slow",
        "slow to read",
        "folded",
        "counted",
        "long",
        "within a long count",
        "over the longest count",
        "the longest count",
        "backtracking after a look ahead",
        "counts that multiply",
        "repeats that double",
        "counts that blanks hide",
        "recursion",
        "unreadable",
        "empty groups",
        "a flag before a count",
        "a flag first",
        "a lone surrogate",
    ],
)
def test_a_pattern_is_checked_within_the_budget_or_left_open_and_is_never_logged(pattern, text, found, capfd):
    left = 100_000

    def look(steps):
        nonlocal left
        if (left := left - steps) < 0:
            raise Unsupported

    assert fit(text, {"pattern": pattern}, look) is found
    assert capfd.readouterr().err == ""


WIDE = f"[{''.join(chr(0x4E00 + 2 * n) for n in range(3000))}a]"
FORMATTED = {
    "date": (["2024-02-29"], ["2023-02-29", "2024-13-01", "20240517", "٢٠٢٤-05-17"]),
    "time": (["23:59:59.5-05:00"], ["10:15", "10:15:00", "24:00:00Z", "10:15:00+25:00"]),
    "date-time": (["2024-05-17t10:15:00z"], ["2024-05-17T10:15:00", "2024-04-31T10:15:00Z"]),
    "duration": (["P1Y2M3DT4H5M6.5S"], ["20 minutes", "P1H"]),
    "email": (["a.b+c@x-y.org", "a@[192.0.2.1]"], ["Kim", "a b@x.org", "a..b@x.org", "a@-x.org", "a@[1.2]"]),
    "hostname": (["a", "x-1.example.org"], ["", "a..b", "a-.b", "a_b", "a" * 64]),
    "uri": (
        ["https://u:p@x.org:80/a%20b?c=/d#e", "mailto:a@x.org", "file:///a", "http://[::1]/"],
        [
            "example.com/a",
            "http://x.org/a b",
            "http://x.org/%zz",
            "http://x:y",
            "http://[x]",
            "a:#b#c",
            "a:é",
        ],
    ),
    "ipv4": (["192.0.2.1"], ["10.0.0.300", "1.2.3", "01.2.3.4"]),
    "ipv6": (["2001:db8::1", "::ffff:192.0.2.1"], ["1::2::3", "fe80::1%eth0", "1:2"]),
    "uuid": (["00000000-0000-4000-8000-00000000000A"], ["-" * 36, "0" * 32]),
}


@pytest.mark.parametrize("name", FORMATS)
def test_a_format_is_checked_whole(name):
    right, wrong = FORMATTED[name]
    texts = [*right, *wrong, right[0] + "\n"]
    assert [each for each in texts if fit(each, {"format": name}, lambda steps: None)] == right


def test_options_that_overlap_in_a_loose_schema_do_not_make_its_not_refuse_a_valid_value():
    schema = {"not": {"oneOf": [{"type": "integer"}, {"type": "number"}]}}
    assert Checker(schema, lambda steps: None, overlaps=True).check(1) is not Fit.NO


@pytest.mark.parametrize(
    ("pattern", "fits", "misfits"),
    [
        (r"^(?!\.)(?!.*\.\.)[\w'+\-.]*[\w+-]@([a-z\d][a-z\d-]*\.)+[a-z]{2,}$", "a.b@x.org", "a..b@x.org"),
        (r"^(?=.*\d)(?=.*[A-Z]).{8,}$", "Secret123", "Secret٢٣٤"),
        (r"^(\p{Extended_Pictographic}|\p{Emoji_Component})+$", "💡👍🏽", "💡a"),
        (r"^(?<quote>['`])\w*\k<quote>$", "'a'", "'a`"),
        (r"^[a-z]{1,5000}\Z", "abc", "abc\n"),
        (r"^(?!x)[^]{e}$", "\n{e}", "a"),
        (r"^(?!x)\ud83d\udca1$", "💡", "a"),
        (r"^(?P<b>\x61\u0062+)\pL(?P=b)\1\040\U00000063$", "abbéabbabb c", "abbéabab c"),
    ],
)
def test_a_pattern_that_re2_cannot_read_is_checked_all_the_same(pattern, fits, misfits):
    found = [fit(text, {"pattern": pattern}, lambda steps: None) for text in (fits, misfits)]
    assert found == [Fit.YES, Fit.NO]
    assert fit(fits, {"pattern": pattern}, lambda steps: None, timed=False) is None


@pytest.mark.real
@pytest.mark.parametrize(
    ("pattern", "text"),
    [
        ("(?!x)" + "a" * 3000 + r"\d", "a" * 4000),
        (f"(?!x){WIDE}*\\d", "a" * 20_000),
        (f"(?!x){WIDE}", "b" * 2_000_000),
    ],
    ids=["a long literal", "a run of a wide set", "a search for one"],
)
def test_no_pattern_keeps_the_backtracking_library_from_its_clock(pattern, text):
    """Each took over 5 s, where a match has 0.1."""
    began = thread_time()
    assert fit(text, {"pattern": pattern}, Budget(CHECK_STEPS).spend) is not Fit.YES
    assert thread_time() - began < 2


def test_both_libraries_give_a_pattern_one_meaning():
    atoms = r"a é . \d \D \w \W \s \S \b \B [\w-.] [^\s] [\S\d] [\s-_] [^\W] [a\\-z] [[:alpha:]] \p{L} \u00e9"
    parts = [*atoms.split(), *"^$|*+?()", "(?:", "{2}", "{1,}", r"\x{e9}", r"\$", "[$[]", "{", "(?i:A)"]
    lot, patterns, tally = Random(1), Patterns(lambda steps: None, timed=False), Counter()
    for _ in range(3000):
        pattern = "".join(lot.choices(parts, k=lot.randint(1, 4)))
        if not (patterns.can_read(pattern) and (other := backtracking.compiled(pattern, lambda steps: None))):
            continue
        for text in ("".join(lot.choices("aA1٣é_-.$[{ \n\xa0\x1c", k=lot.randint(1, 3))) for _ in range(10)):
            tally[found := patterns.match(pattern, text)] += 1
            # RE2 finds a place that is no word's edge between the bytes of one character.
            assert found == bool(other.search(text)) or r"\B" in pattern, (pattern, text)
    assert min(tally.values()) > 2000


def test_a_pattern_may_spell_a_character_as_two_surrogates():
    assert fit("💡", {"pattern": r"^\ud83d\udca1$"}, lambda steps: None) is Fit.YES


def test_a_malformed_keyword_switches_off_no_other():
    keywords = (
        "type enum allOf anyOf oneOf not $ref format pattern multipleOf minimum maximum exclusiveMinimum"
    )
    keywords += " minLength required properties patternProperties propertyNames items prefixItems minItems"
    lot, tally = Random(2), Counter()
    for _ in range(1500):
        schema = lot.choice([{}, draw_schema(lot)]) | lot.choice([{}] * 3 + EXTRA)
        schema |= {"$defs": {"base": draw_object(lot, 1)}}
        absent = [keyword for keyword in keywords.split() if keyword not in schema]
        spoilt = dict.fromkeys(lot.sample(absent, 3)) | schema
        if "type" not in schema:
            spoilt["type"] = "INTEGER"
        for value in (draw_value(lot) for _ in range(4)):
            tally[fits := valid(value, schema)] += 1
            assert (fit(value, spoilt, lambda steps: None) is not Fit.NO) == fits, (value, spoilt)
    assert min(tally.values()) > 500
