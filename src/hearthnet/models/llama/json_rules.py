"""Rules for every spelling of the JSON values of a shape, in llguidance's dialect of Lark.

llguidance's own rules for a schema have one order of keys, and one spelling of each key and listed value.
"""

import json
from collections.abc import Iterator, Sequence

from hearthnet.models.llama.shapes import Members, Shape

# With no bound, a small model that is denied its next token fills its context with white space.
MAX_BLANKS = 64
# Each bit of a rule's parameter records one key as written, and llguidance counts this many.
# Further keys may be repeated or left out, which the gateway's check sees.
MAX_MARKED = 63
# A character beyond U+FFFF is escaped as two surrogates. One alone is no text.
_CODE = r"[0-9a-ce-f][0-9a-f]{3}|d[0-7][0-9a-f]{2}|d[89ab][0-9a-f]{2}\\(?-i:u)d[c-f][0-9a-f]{2}"
_SHORT_ESCAPES = dict(zip('"\\/\b\f\n\r\t', '"\\/bfnrt', strict=True))
_OF_KIND = {
    "null": '"null"',
    "boolean": '"true" | "false"',
    "number": "NUMBER",
    "string": "STRING",
    "object": "object",
    "array": "array",
}
_COMMON = (
    rf"GAP: /[\x20\t\r\n]{{1,{MAX_BLANKS}}}/",
    # A number may break off, which the gateway's check sees. A model that has copied the E of seat 22E would
    # otherwise have to make up an exponent.
    r"NUMBER: /-?(0|[1-9][0-9]*)(\.[0-9]*)?([eE][+-]?[0-9]*)?/",
    rf'STRING: /"([^"\\\x00-\x1f]|\\["\\\/bfnrt]|\\u(?i:{_CODE}))*"/',
    'comma: GAP? "," GAP?',
    'colon: GAP? ":" GAP?',
    f"any: {' | '.join(_OF_KIND.values())}",
    'object: "{" GAP? (STRING colon any (comma STRING colon any)* GAP?)? "}"',
    'array: "[" GAP? (any (comma any)* GAP?)? "]"',
)


class JsonRules:
    """The rules of one grammar. Each method returns a name that `lines` will define."""

    def __init__(self) -> None:
        self._names: dict[str | Shape, str] = {}
        """By a terminal's definition, or by a rule's shape."""
        self._strings: dict[str, str] = {}
        self._terminals: list[str] = []
        self._shapes: list[Shape] = []

    def lines(self) -> list[str]:
        # Writing a rule may add to `_shapes` and `_terminals`.
        rules = [line for shape in self._shapes for line in self._rules(shape)]
        return [*_COMMON, *self._terminals, *rules]

    def value(self, shape: Shape) -> str:
        if not (shape.strings or shape.layouts or shape.objects or shape.items):
            if len(shape.kinds) == len(_OF_KIND):
                return "any"
            return f"({' | '.join(_of_kinds(shape))})"
        if shape not in self._names:
            self._names[shape] = f"value{len(self._names)}"
            self._shapes.append(shape)
        return self._names[shape]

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

    def _rules(self, shape: Shape) -> Iterator[str]:
        name, options = self._names[shape], _of_kinds(shape)
        if shape.strings:
            options.append(self._any_of(shape.strings))
        options += [self._terminal(rf'"\"" {self._layout(each)} "\""') for each in shape.layouts]
        if shape.items:
            item = self.value(shape.items)
            options.append(f'"[" GAP? ({item} (comma {item})* GAP?)? "]"')
        for place, members in enumerate(shape.objects):
            options.append(f"{name}_{place}")
            yield from self._object(options[-1], members)
        yield f"{name}: {' | '.join(options)}"

    def _one_of(self, characters: str) -> str:
        return self._terminal(" | ".join(map(self._character, characters)))

    def _layout(self, name: str) -> str:
        one_of = self._one_of
        digit, dash, colon = one_of("0123456789"), one_of("-"), one_of(":")
        date = f"{digit}+ {dash} {digit}+ {dash} {digit}+"
        zone = f"({one_of('Zz')} | {one_of('+-')} {digit}+ {colon} {digit}+)"
        # A model that has no zone in mind may put it off with a fraction, which must have a way to end.
        ending = f"({zone} | {one_of('.')} ({digit}+ {zone} | {digit}{{9,}}))"
        time = f"{digit}+ {colon} {digit}+ {colon} {digit}+ {ending}"
        return {"date": date, "time": time, "date-time": f"{date} {one_of('Tt')} {time}"}[name]

    def _object(self, name: str, members: Members) -> Iterator[str]:
        pairs = [f"{self.string(key)} colon {self.value(each)}" for key, each in members.listed.items()]
        marked, free = pairs[:MAX_MARKED], pairs[MAX_MARKED:]
        if members.others:
            unlisted = f"STRING & ~{self._any_of(list(members.listed))}" if pairs else "STRING"
            free.append(f"{self._terminal(unlisted)} colon {self.value(members.others)}")
        # A repetition costs the same for any number of keys. The recursion below would end at 1,000.
        run = f"{name}free (comma {name}free)*"
        if free:
            yield f"{name}free: {' | '.join(free)}"
        if not marked:
            yield f'{name}: "{{" GAP? {f"({run} GAP?)?" if free else ""} "}}"'
            return
        end, room = f'GAP? "}}" {once_written(members.required)}', f"%if bit_count_lt(_, {len(marked)})"
        yield f'{name}: "{{" GAP? ' + (
            f"{name}next::0x0" if members.required else f'({name}next::0x0 | "}}")'
        )
        yield f"{name}marked::_: {' | '.join(each_once(f'{name}more', marked))}"
        yield f"{name}more::_: comma {name}next::_ {'' if free else room} | {end}"
        if free:
            yield f"{name}next::_: {name}marked::_ | {run} {name}rest::_"
            yield f"{name}rest::_: comma {name}marked::_ {room} | {end}"
        else:
            yield f"{name}next::_: {name}marked::_"


def each_once(name: str, members: Sequence[str]) -> list[str]:
    """The options of a parametric rule: any member that is not yet written, and then the rule `name`."""
    return [
        f"{each} {name}::set_bit({bit}) %if bit_clear({bit})" if bit < MAX_MARKED else f"{each} {name}::_"
        for bit, each in enumerate(members)
    ]


def once_written(count: int) -> str:
    """The condition that the first `count` of those members are written."""
    return f"%if is_ones([0:{min(count, MAX_MARKED)}])" if count else ""


def _of_kinds(shape: Shape) -> list[str]:
    return [rule for kind, rule in _OF_KIND.items() if kind in shape.kinds]


def _spellings(character: str) -> Iterator[str]:
    if character >= " " and character not in '"\\':
        yield json.dumps(character)
    if character in _SHORT_ESCAPES:
        yield json.dumps("\\" + _SHORT_ESCAPES[character])
    units = character.encode("utf-16-be", "surrogatepass").hex(" ", 2).split()
    yield "/" + "".join(rf"\\u(?i:{unit})" for unit in units) + "/"
