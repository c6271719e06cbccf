"""Rules for every spelling of the JSON values of a shape, in llguidance's dialect of Lark.

llguidance's own rules for a schema have one order of keys, and one spelling of each key and listed value.

A model that is denied its next token inside a number or a string writes another value. So there it is denied
nothing. What it writes is mended, or is no JSON and fails the gateway's check.
"""

import json
from collections.abc import Iterator, Sequence

from hearthnet.models.llama.shapes import Members, Shape

# With no bound, a small model that is denied its next token fills its context with white space.
MAX_BLANKS = 64
# Each bit of a rule's parameter records one key as written, and llguidance counts this many.
# Further keys may be repeated or left out, which the gateway's check sees.
MAX_MARKED = 63
# The name of what the model has written once its text can't become JSON.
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
    # Only what follows shows whether a comma is part of the value, as in 1,250. So the last may have one too.
    # A model that is denied a further key takes a blank and then a digit, so that shows nothing.
    f'digit[capture="{ASTRAY}", lazy]: /[0-9]/',
    f'word[capture="{ASTRAY}", lazy]: / *[A-Za-z]/',
    'longer_number: NUMBER "," digit TEXT',
    'longer_string: STRING "," word TEXT',
    'close: ","? GAP? "}"',
    # A layout has no place for a time's words, such as PM.
    r"WORDED: /[0-9]+(:[0-9]+){0,2}(\.[0-9]+)?( [A-Za-z]|[A-Ya-y])/",
    rf'worded_time[capture="{ASTRAY}", lazy]: "\"" WORDED',
    rf'worded_date_time[capture="{ASTRAY}", lazy]: /"[0-9]+-[0-9]+-[0-9]+T/ WORDED',
    'comma: GAP? "," GAP?',
    'colon: GAP? ":" GAP?',
    f"any: {' | '.join(_OF_KIND.values())}",
    "member: STRING colon (any | longer_number | longer_string)",
    'object: "{" GAP? (member (comma member)* close | "}")',
    'array: "[" GAP? (any (comma any)* GAP?)? "]"',
)


class JsonRules:
    """The rules of one grammar. Each method returns a name that `lines` will define."""

    def __init__(self) -> None:
        self._names: dict[str | Shape | frozenset[str], str] = {}
        """By a terminal's definition, or by a rule's shape, or its types if it has nothing more."""
        self._strings: dict[str, str] = {}
        self._terminals: list[str] = []
        self._shapes: list[tuple[str, Shape]] = []

    def lines(self) -> list[str]:
        # Writing a rule may add to `_shapes` and `_terminals`.
        rules = [line for name, shape in self._shapes for line in self._rules(name, shape)]
        return [*_COMMON, *self._terminals, *rules]

    def value(self, shape: Shape) -> str:
        is_plain = not (shape.strings or shape.layouts or shape.objects or shape.items)
        if (key := shape.kinds if is_plain else shape) not in self._names:
            self._names[key] = f"value{len(self._names)}"
            self._shapes.append((self._names[key], shape))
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

    def _rules(self, name: str, shape: Shape) -> Iterator[str]:
        options = [rule for kind, rule in _OF_KIND.items() if kind in shape.kinds]
        if shape.strings:
            options.append(self._any_of(shape.strings))
        options += [self._terminal(rf'"\"" {self._layout(each)} "\""') for each in shape.layouts]
        options += [f"worded_{each.replace('-', '_')} TEXT" for each in shape.layouts if "time" in each]
        if shape.items:
            item = self.value(shape.items)
            options.append(f'"[" GAP? ({item} (comma {item})* GAP?)? "]"')
        for place, members in enumerate(shape.objects):
            options.append(f"{name}_{place}")
            yield from self._object(options[-1], members)
        yield f"{name}: {' | '.join(options)}"
        if longer := [f"longer_{kind}" for kind in _LONGER if kind in shape.kinds]:
            # It repeats the options, since each rule within a rule takes the compiler's stack.
            yield f"{name}held: {' | '.join(options + longer)}"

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

    def _held(self, shape: Shape) -> str:
        """As `value`, for a member's. In an array, a comma always begins the next item."""
        return self.value(shape) + ("" if shape.kinds.isdisjoint(_LONGER) else "held")

    def _object(self, name: str, members: Members) -> Iterator[str]:
        pairs = [f"{self.string(key)} colon {self._held(each)}" for key, each in members.listed.items()]
        marked, free = pairs[:MAX_MARKED], pairs[MAX_MARKED:]
        if members.others:
            unlisted = f"STRING & ~{self._any_of(list(members.listed))}" if pairs else "STRING"
            free.append(f"{self._terminal(unlisted)} colon {self._held(members.others)}")
        # A repetition costs the same for any number of keys. The recursion below would end at 1,000.
        run = f"{name}free (comma {name}free)*"
        if free:
            yield f"{name}free: {' | '.join(free)}"
        if not marked:
            yield f'{name}: "{{" GAP? ({f"{run} close | " if free else ""}"}}")'
            return
        end, room = f"close {_once_written(members.required)}", f"%if bit_count_lt(_, {len(marked)})"
        yield f'{name}: "{{" GAP? ' + (
            f"{name}next::0x0" if members.required else f'({name}next::0x0 | "}}")'
        )
        yield f"{name}marked::_: {' | '.join(_each_once(f'{name}more', marked))}"
        yield f"{name}more::_: comma {name}next::_ {'' if free else room} | {end}"
        if free:
            yield f"{name}next::_: {name}marked::_ | {run} {name}rest::_"
            yield f"{name}rest::_: comma {name}marked::_ {room} | {end}"
        else:
            yield f"{name}next::_: {name}marked::_"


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
