"""Rules for every spelling of the JSON values of a shape, in llguidance's dialect of Lark.

llguidance's own rules for a schema have one order of keys, and one spelling of each key and listed value.

A model that is denied its next token inside a number or a string writes another value. So there it is denied
nothing. What it writes is mended, or is no JSON and fails the gateway's check. Only what follows a comma
shows whether that is part of the value, so the same goes up to the next colon. See journal/after-a-comma.md.
"""

import json
import re
from collections.abc import Iterator, Sequence
from functools import partial

from hearthnet.models.llama.shapes import Members, Shape

# With no bound, a small model that is denied its next token fills its context with white space.
MAX_BLANKS = 64
# Each bit of a rule's parameter records one key as written, and llguidance counts this many.
# Further keys may be repeated or left out, which the gateway's check sees.
MAX_MARKED = 63
# The name of what the model has written once its text can't become JSON. No rule with this name may match
# JSON, even of the wrong shape, since another option of a union may be open and allow it.
ASTRAY = "astray"
_SHORT_ESCAPES = dict(zip('"\\/\b\f\n\r\t', '"\\/bfnrt', strict=True))
_OF_KIND = {
    "null": '"null"',
    "boolean": '"true" | "false"',
    "number": "number",
    "string": "string",
    "object": "object",
    "array": "array",
}
# The kinds of value that can go on past a comma.
_LONGER = ("number", "string")
_COMMON = (
    r"TEXT: /(.|\n)*/",
    rf"GAP: /[\x20\t\r\n]{{1,{MAX_BLANKS}}}/",
    r"NUMBER: /[0-9-][0-9.eE+-]*/",
    r'STRING: /"([^"\\]|\\(.|\n))*"/',
    # The value goes on, as in 9:45, 1 250 or "The "Best" Years". A comment is no part of it.
    rf'onward[capture="{ASTRAY}", lazy]: / *([^ \t\r\n,\]}}\/]|\/[^\/*])/',
    "number: NUMBER (onward TEXT)?",
    "string: STRING (onward TEXT)?",
    # It goes on past a comma, as in 1, 250 or "Sizes 5", "6" and 7", since no key or item follows.
    rf'no_key[capture="{ASTRAY}", lazy]: /[^ \t\r\n"}}\/]|\/[^\/*]/',
    rf'no_colon[capture="{ASTRAY}", lazy]: /[^ \t\r\n:]/',
    # Text that may yet be one of JSON's three words, or begins with one.
    r"LITERAL: /t(ru?)?|f(a(ls?)?)?|n(ul?)?/ | /true|false|null/ TEXT",
    r'NO_ITEM: /[^ \t\r\n"\[\]{0-9\/-]|\/[^\/*]/ TEXT & ~LITERAL',
    f'no_item[capture="{ASTRAY}", lazy]: NO_ITEM',
    "longer_member: comma (no_key | STRING GAP? no_colon) TEXT",
    "longer_answer: / *,/ GAP? no_colon TEXT",
    'close: (GAP | comma)? "}"',
    # A model that is denied a further key writes some word, which would pass for more of the value.
    # So it may name one. That may stand for a listed key, so it gets a question mark, and the answer fails.
    "NAMED: STRING & ~ECHO",
    f'doubt[capture="{ASTRAY}"]: comma NAMED GAP? ":" "?"',
    # Where no listed key is left to stand for, it gets a comma and the end, and the gateway drops it.
    'stray: comma NAMED GAP? ":" "," GAP? "}"',
    # Small models copy this key from the schema in their prompt. It stands for no other, and is dropped.
    r'ECHO: "\"additionalProperties\""',
    'loose_comma: comma (ECHO GAP? ":" "," GAP?)?',
    'loose_close: close | comma ECHO GAP? ":" "," GAP? "}"',
    # A layout has no place for a time's words, such as PM. They are written, for the gateway to refuse.
    r'WORDED: /[0-9]+(:[0-9]+){0,2}(\.[0-9]+)?( [A-Za-z]|[A-Ya-y])([^"\\]|\\(.|\n))*"/',
    r'WORDED_TIME: "\"" WORDED',
    r'WORDED_DATE_TIME: /"[0-9]+-[0-9]+-[0-9]+T/ WORDED',
    'comma: GAP? "," GAP?',
    'colon: GAP? ":" GAP?',
    f"any: {' | '.join(_OF_KIND.values())}",
    "member: STRING colon (any | (NUMBER | STRING) longer_member)",
    'object: "{" GAP? (member (comma member)* close | "}")',
    'array: "[" GAP? (any (comma any)* (GAP | comma (no_item TEXT)?)?)? "]"',
)


class JsonRules:
    """The rules of one grammar. Each method returns a name that `lines` will define."""

    def __init__(self) -> None:
        self._names: dict[object, str] = {}
        """By a terminal's definition, or by a rule's shape, or its types if it has nothing more."""
        self._strings: dict[str, str] = {}
        self._terminals: list[str] = []
        self._shapes: list[tuple[str, Shape, Sequence[str], bool]] = []

    def lines(self) -> list[str]:
        # Writing a rule may add to `_shapes` and `_terminals`.
        rules = [line for each in self._shapes for line in self._rules(*each)]
        return [*_COMMON, *self._terminals, *rules]

    def value(self, shape: Shape, place: str = "member") -> str:
        """`place` ends the name of a rule `longer_`. An item has none, since there 1,250 is two numbers."""
        return self._value(shape, place, _is_rigid(shape))

    def _value(self, shape: Shape, place: str, whole: bool) -> str:
        """`whole` is whether a key that follows all those of its object can be meant for no other object."""
        whole &= bool(shape.objects or shape.items)
        is_plain = not (shape.strings or shape.layouts or shape.objects or shape.items)
        longer = tuple(f"{kind.upper()} longer_{place}" for kind in _LONGER if place and kind in shape.kinds)
        if (key := (shape.kinds if is_plain else shape, longer, whole)) not in self._names:
            self._names[key] = f"value{len(self._names)}"
            self._shapes.append((self._names[key], shape, longer, whole))
        return self._names[key]

    def string(self, text: str) -> str:
        """A terminal for this string, with any of its characters escaped."""
        if text not in self._strings:
            self._strings[text] = self._terminal(" ".join([r'"\""', *map(self._character, text), r'"\""']))
        return self._strings[text]

    def _character(self, character: str) -> str:
        if character not in self._names:
            self._names[character] = self._terminal(" | ".join(_spellings(character)))
        return self._names[character]

    def _terminal(self, definition: str) -> str:
        if definition not in self._names:
            self._names[definition] = name = f"T{len(self._names)}"
            self._terminals.append(f"{name}: {definition}")
        return self._names[definition]

    def _any_of(self, strings: Sequence[str]) -> str:
        return self._terminal(" | ".join(map(self.string, strings)))

    def _rules(self, name: str, shape: Shape, longer: Sequence[str], whole: bool) -> Iterator[str]:
        options = [*(rule for kind, rule in _OF_KIND.items() if kind in shape.kinds), *longer]
        if "number" in shape.kinds and "null" not in shape.kinds:
            # A model that knows no number, and is denied null, makes one up. So the gateway refuses null.
            options.append(_OF_KIND["null"])
        if shape.strings:
            options.append(self._any_of(shape.strings))
        options += [self._terminal(rf'"\"" {self._layout(each)} "\""') for each in shape.layouts]
        options += [f"WORDED_{each.replace('-', '_').upper()}" for each in shape.layouts if "time" in each]
        if shape.items:
            # A model that was denied an item's type could end the list instead. So the gateway refuses that.
            unfit = [rule for kind, rule in _OF_KIND.items() if not _has(shape.items, kind)]
            first = self._value(shape.items, "", whole and not shape.objects)
            item = f"({' | '.join([first, *unfit])})"
            options.append(f'"[" GAP? ({first} (comma {item})* (GAP | comma (no_item TEXT)?)?)? "]"')
        for place, members in enumerate(shape.objects):
            options.append(f"{name}_{place}")
            yield from self._object(options[-1], members, whole)
        yield f"{name}: {' | '.join(options)}"

    def _one_of(self, characters: str) -> str:
        return self._terminal(" | ".join(map(self._character, characters)))

    def _layout(self, name: str) -> str:
        one_of = self._one_of
        digit, dash, colon = one_of("0123456789"), one_of("-"), one_of(":")
        date = f"{digit}+ {dash} {digit}+ {dash} {digit}+"
        # An offset such as +0200 fits no format, but a model that may not end it goes on with zeros.
        zone = f"({one_of('Zz')} | {one_of('+-')} ({digit}+ {colon} {digit}+ | {digit}{{3,}}))"
        # A model that has no zone in mind may put it off with a fraction, which must have a way to end.
        ending = f"({zone} | {one_of('.')} ({digit}+ {zone} | {digit}{{9,}}))"
        time = f"{digit}+ {colon} {digit}+ {colon} {digit}+ {ending}"
        return {"date": date, "time": time, "date-time": f"{date} {one_of('Tt')} {time}"}[name]

    def _object(self, name: str, members: Members, whole: bool) -> Iterator[str]:
        is_wrapper = len(members.listed) == 1 and not members.others
        value = partial(self._value, place="member", whole=whole and is_wrapper)
        pairs = [f"{self.string(key)} colon {value(each)}" for key, each in members.listed.items()]
        marked, free = pairs[:MAX_MARKED], pairs[MAX_MARKED:]
        if members.others:
            unlisted = f"STRING & ~{self._any_of(list(members.listed))}" if pairs else "STRING"
            free.append(f"{self._terminal(unlisted)} colon {value(members.others)}")
        # A repetition costs the same for any number of keys. The recursion below would end at 1,000.
        run = f"{name}free (comma {name}free)*"
        if free:
            yield f"{name}free: {' | '.join(free)}"
        if not marked:
            yield f'{name}: "{{" GAP? ({f"{run} close | " if free else ""}"}}")'
            return
        goes_on = any(each.kinds.intersection(_LONGER) for each in members.listed.values())
        is_closed = goes_on and not members.others
        means_one = any(re.fullmatch(r"(?i)additional[\W_]?properties", key) for key in members.listed)
        loose = "loose_" * (is_closed and not means_one)
        end, room = f"{loose}close {_once_written(members.required)}", f"%if bit_count_lt(_, {len(marked)})"
        if is_closed and whole and not free:
            end += f" | doubt {room} | stray {_once_written(len(marked))}"
        elif is_closed:
            end += " | doubt"
        yield f'{name}: "{{" GAP? ' + (
            f"{name}next::0x0" if members.required else f'({name}next::0x0 | "}}")'
        )
        yield f"{name}marked::_: {' | '.join(_each_once(f'{name}more', marked))}"
        yield f"{name}more::_: {loose}comma {name}next::_ {'' if free else room} | {end}"
        if free:
            yield f"{name}next::_: {name}marked::_ | {run} {name}rest::_"
            yield f"{name}rest::_: {loose}comma {name}marked::_ {room} | {end}"
        else:
            yield f"{name}next::_: {name}marked::_"


def _has(shape: Shape, kind: str) -> bool:
    """Whether any of its values are of this kind."""
    some = {"string": shape.strings or shape.layouts, "object": shape.objects, "array": shape.items}
    return kind in shape.kinds or bool(some.get(kind))


def _is_rigid(shape: Shape) -> bool:
    """Whether it is no union of objects, and what it holds leaves no choice of keys."""
    waiting = [each for members in shape.objects for each in members.listed.values()]
    waiting += [shape.items] if shape.items and not shape.objects else []
    seen = set[Shape]()
    for each in waiting:
        if each in seen:
            continue
        seen.add(each)
        if each.kinds & {"object", "array"} or (each.objects and (each.kinds or each.objects[1:])):
            return False
        waiting += [each.items] if each.items else []
        for members in each.objects:
            if members.others or members.required < len(members.listed):
                return False
            waiting += members.listed.values()
    return len(shape.objects) < 2


def _each_once(name: str, members: Sequence[str]) -> list[str]:
    """The options of a parametric rule: any member that is not yet written, and then the rule `name`."""
    return [
        f"{each} {name}::set_bit({bit}) %if bit_clear({bit})" if bit < MAX_MARKED else f"{each} {name}::_"
        for bit, each in enumerate(members)
    ]


def _once_written(count: int) -> str:
    """The condition that the first `count` of those members are written."""
    return f"%if is_ones([0:{min(count, MAX_MARKED)}])" if count else ""


def _spellings(character: str) -> Iterator[str]:
    if character >= " " and character not in '"\\':
        yield json.dumps(character)
    if character in _SHORT_ESCAPES:
        yield json.dumps("\\" + _SHORT_ESCAPES[character])
    units = character.encode("utf-16-be", "surrogatepass").hex(" ", 2).split()
    yield "/" + "".join(rf"\\u(?i:{unit})" for unit in units) + "/"
