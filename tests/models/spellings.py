"""Seeded values, schemas that they fit, and the ways in which JSON may spell them."""

import json
import re
from decimal import Decimal
from random import Random
from typing import Any

NUMBERS = [0, 1, -7, 25, 2500, 10**6, 2**63 - 1, 0.5, -0.015, 3e-4, 1.05, 12.75]
FORMATTED = {"2024-02-29": "date", "ada@example.org": "email", "192.0.2.1": "ipv4"}
FORMATTED |= {"23:59:00.1234567890-05:30": "time", "2024-05-17t06:15:00Z": "date-time"}
WORDS = [
    "",
    "a",
    "ab",
    "path",
    "a/b",
    "text/html",
    "C:\\x",
    'a "b"',
    "a\n\tb",
    "Zoë",
    "打开",
    "😀",
    "\x7f\x01",
]
PATTERNS = [
    "^[^<]*$",
    r"^(\w|\W){0,40}$",
    r"^[a-z]+(?:/[a-z]+)?$",
    r"^\S*$",
    "^a|b$",
    "^a",
    "a$",
    "(?i)^[A-Z]*$",
]
BLANKS = ["", "", "", " ", " ", "  ", "\t", "\n", "\r\n", "\n\n\n", "\n" + " " * 48]


def draw_value(lot: Random, depth: int = 3) -> Any:
    match lot.randrange(5) if depth else None:
        case 0 | 1:
            return draw_members(lot, depth)
        case 2:
            return [draw_value(lot, depth - 1) for _ in range(lot.randint(0, 3))]
    return lot.choice(lot.choice([NUMBERS, WORDS, [*FORMATTED, None, True, False]]))


def draw_members(lot: Random, depth: int = 3) -> dict[str, Any]:
    members = {key: draw_value(lot, depth - 1) for key in lot.sample(WORDS, lot.randint(0, 4))}
    return members | {f"k{number}": number for number in range(70 * (lot.random() < 0.04))}


def schema_around(value: Any, lot: Random) -> dict[str, Any]:
    """A schema that the value is likely to fit. Only a validator can say that it does."""
    definitions: dict[str, Any] = {}
    return _around(value, lot, definitions) | {"$defs": definitions}


def _around(value: Any, lot: Random, definitions: dict[str, Any]) -> dict[str, Any]:
    def again(other: Any = value) -> dict[str, Any]:
        return _around(other, lot, definitions)

    def among_others(own: Any, other: Any) -> list[Any]:
        return lot.sample([own, other], 2)

    match lot.randrange(24):
        case 0:
            return {lot.choice(["anyOf", "oneOf"]): among_others(again(), again(draw_value(lot, 2)))}
        case 1:
            return {"allOf": [again(), again()]}
        case 2:
            return again() | {"anyOf": among_others(again(), again(draw_value(lot, 1)))}
        case 3 | 4:
            name = f"d{lot.getrandbits(40)}"
            definitions[name] = again() | {"$anchor": name}
            return {"$ref": lot.choice([f"#/$defs/{name}", f"#{name}"])} | lot.choice([{}, again()])
        case 5 | 6:
            return {"enum": among_others(value, draw_value(lot, 1))}
        case 7:
            return lot.choice([{"const": value}, {"not": again(draw_value(lot, 1))}, {}])
    keywords = _keywords(value, lot, again)
    return {keyword: each for keyword, each in keywords.items() if lot.random() < 0.7}


def _keywords(value: Any, lot: Random, around: Any) -> dict[str, Any]:
    if isinstance(value, dict):
        listed = [key for key in value if lot.random() < 0.85]
        matched = {f"^{re.escape(key)}$": around(value[key]) for key in list(value)[: lot.choice([0, 0, 2])]}
        unlisted = [around(each) for key, each in value.items() if key not in listed]
        return {
            "type": lot.choice(["object", ["object", "null"]]),
            "properties": {"absent": lot.choice([False, {}])} | {key: around(value[key]) for key in listed},
            "required": lot.sample(list(value), lot.randint(0, len(value))),
            "additionalProperties": {"anyOf": unlisted} if unlisted and lot.random() < 0.8 else False,
            "minProperties": len(value),
        } | ({"patternProperties": matched} if matched else {})
    if isinstance(value, list):
        count = lot.randint(0, len(value))
        first, others = list(map(around, value[:count])), list(map(around, value[count:]))
        layout = {"items": {"anyOf": others} if others else False} | ({"prefixItems": first} if first else {})
        return {"type": "array", "minItems": len(value), "maxItems": len(value)} | layout
    if isinstance(value, str):
        pattern = {"pattern": lot.choice([f"^{re.escape(value)}$", *PATTERNS])}
        formatted = {"format": FORMATTED[value]} if value in FORMATTED else {}
        return {"type": "string", "minLength": len(value), "maxLength": len(value)} | pattern | formatted
    if value is None or isinstance(value, bool):
        return {"type": ["null", "boolean"]}
    whole = {"type": "integer", "multipleOf": value or 1} if isinstance(value, int) else {}
    return {"type": "number", "minimum": value, "exclusiveMaximum": value + 1} | lot.choice([{}, whole])


def spell(value: Any, lot: Random) -> str:
    def spaced(text: str) -> str:
        return lot.choice(BLANKS) + text + lot.choice(BLANKS)

    if isinstance(value, dict):
        keys = lot.sample(list(value), len(value))
        pairs = [f"{spaced(spell(key, lot))}:{spaced(spell(value[key], lot))}" for key in keys]
        return "{" + (",".join(pairs) or lot.choice(BLANKS)) + "}"
    if isinstance(value, list):
        return "[" + (",".join(spaced(spell(each, lot)) for each in value) or lot.choice(BLANKS)) + "]"
    if isinstance(value, str):
        return '"' + "".join(_spell_character(each, lot) for each in value) + '"'
    if value is None or isinstance(value, bool):
        return json.dumps(value)
    power = lot.choice([0, 0, 0, -3, -1, 1, 4, 6])
    digits = f"{Decimal(repr(value)).scaleb(-power).normalize():f}"
    digits += lot.choice(["", "", "00" if "." in digits else ".0"])
    return digits + (lot.choice("eE") + format(power, lot.choice(["d", "+d", "+04d"])) if power else "")


def _spell_character(character: str, lot: Random) -> str:
    units = character.encode("utf-16-be").hex(" ", 2).split()
    escaped = "".join("\\u" + lot.choice([unit, unit.upper()]) for unit in units)
    plain = json.dumps(character, ensure_ascii=False)[1:-1]
    return lot.choice([plain, plain, "\\/" if character == "/" else plain, escaped])
