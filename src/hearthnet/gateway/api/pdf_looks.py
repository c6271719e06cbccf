"""Marks the words of a PDF page that stand out by their look, since a form may show a choice by nothing else.

Stress in running prose, a label and a ruled table's own style are no choices, and get no mark.
Where those can't be told from a choice, the mark stays.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, groupby, pairwise
from operator import attrgetter, itemgetter

from hearthnet.gateway.api.pdf_ink import THIN, Ink
from hearthnet.gateway.api.pdf_lines import BLACK, BOLD, ITALIC, STRESSES, UNDERLINED, Cell, Word

Look = frozenset[str]

# These are in font sizes. The narrowest line of prose, and the furthest that the next one is under it.
_NARROWEST, _LEADING = 10, 2.5
# The furthest apart that the lines of a table's cell are.
_WRAPPED = 1.7
# How far under the baseline an underline lies, and how far past its words it goes, at most.
_UNDER, _PAST = 0.35, 0.7
# A paragraph of so many lines is long for an option, and options follow their question within so many.
_LONG = 3
# Signs that part options, and hardly anything else.
_SLASHES = {"/", "|"}
# The most words of the options that end a paragraph.
_FEW = 5
# A bullet or a number that begins an item of a list.
_ITEM = re.compile(r"\(?\w{1,2}[.)]$|[^\w\"“‘(]$|\[[DE]")  # noqa: RUF001
# The end of a label, or of a sentence. A short word with a capital may be an option such as Mrs.
_STOP = re.compile(r"(?:(?P<label>[:?])|\b[A-Z]\w{0,2}\.(?P<short>)|[.!。][\"”’)]*)(?: |$)")  # noqa: RUF001
# A line that is a sentence, with no label in it.
_SENTENCE = re.compile(r"(?!.*[:?] ).* [a-z]+ .*[.!:][\"”’)]*$")  # noqa: RUF001


def mark_looks(rows: list[list[Cell]], ink: Ink) -> None:
    """A word is marked for what its look has beyond the plainest of its line's size, and its table's."""
    sizes = {cell: round(min(each.main.size for each in row)) for row in rows for cell in row}
    usual = Counter(word.look for word in _words(list(sizes)))
    if len(usual) < 2:
        return
    paragraphs = _paragraphs(sorted((each for each in sizes if _words([each])), key=attrgetter("main.order")))
    body = Counter(word.look for each in paragraphs if len(each) >= _LONG for word in _words(each))
    common = max(body, key=body.__getitem__, default=None)
    ranked = sorted(
        usual,
        key=lambda look: (len(look.intersection(STRESSES)), look != common, BLACK not in look, -usual[look]),
    )
    looks = defaultdict[int, set[Look]](set)
    for cell, size in sizes.items():
        looks[size].update(word.look for word in cell.words)
    plain = {size: next(filter(some.__contains__, ranked), frozenset()) for size, some in looks.items()}
    styles = _table_styles(rows, ink)
    more = {
        word: word.look - plain[size] - styles[cell] for cell, size in sizes.items() for word in cell.words
    }
    lone = {row[0] for row in rows if len(row) == 1}
    wrapped = {line for each in paragraphs if len(each) > 1 for line in each}
    mostly = 2 * len(_words(list(wrapped))) > usual.total()
    spared = {
        *_prose(paragraphs, lone if mostly else set(), more),
        *(word for row in rows for word in _label(row)),
    }
    spared.update(_headings([row for row in rows if _words(row)], wrapped) if body or mostly else ())
    for cell in sizes:
        for word in cell.words:
            if more[word] and not word.mark and word not in spared:
                word.mark = f"[{', '.join(sorted(more[word]))}: "
        if any(word.mark for word in cell.words):
            cell.text = cell.spell()


def _words(cells: list[Cell]) -> list[Word]:
    """Those that have a look, as drawings have none."""
    return [word for cell in cells for word in cell.words if word.look]


def _is_label(cell: Cell) -> bool:
    return cell.text[-1] in ":?"


def _label(row: list[Cell]) -> list[Word]:
    """Its words up to a colon or a question mark, if they have one look and the entry has another."""
    words = _words(row)
    end = next((at for at, each in enumerate(words, 1) if each.text[-1] in ":?"), 0)
    looks = {each.look for each in words[:end] if each.text != ":"}
    entry = next((each for each in words[end:] if each.text[0].isalnum()), None)
    return words[:end] if entry and len(looks) == 1 and entry.look not in looks else []


def _headings(rows: list[list[Cell]], wrapped: set[Cell]) -> Iterator[Word]:
    """Lines of one look with no option beside them: over a paragraph, or apart at the page's head or foot."""
    gaps = [(b[0].down - a[0].down) / b[0].main.size for a, b in pairwise(rows)]
    for at, row in enumerate(rows):
        words, before, after = _words(row), rows[max(at - 2 * _LONG, 0) : at], rows[at + 1 : at + 2]
        if len({each.look for each in words}) > 1 or UNDERLINED in words[0].look:
            continue
        near = gaps[:2] if not before else gaps[:-3:-1] if not after else []
        apart = len(near) == 2 and near[0] > max(_LEADING, 1.5 * near[1])
        title = (
            row[-1].text[-1] != "."
            and row[-1] not in wrapped
            and all(each.text[0].isdigit() for each in row[:-1])
        )
        over = after and after[0][-1] in wrapped and not _ITEM.match(after[0][0].text.split()[0])
        asked = any(_is_label(each[-1]) for each in before)
        if apart or (title and over and not asked and (at < 2 or before[-1][-1].text[-1] == ".")):
            yield from words


def _paragraphs(cells: list[Cell]) -> list[list[Cell]]:
    """Joins each line to the one that wraps into it. The cells are in the order of their drawing."""
    margins = defaultdict[int, float](float)  # By where lines begin.
    for cell in cells:
        margins[round(cell.left)] = max(margins[round(cell.left)], cell.right)
    chains = [cells[:1]]
    for line, under in pairwise(cells):
        size, next_word = line.main.size, under.text.split()[0]
        needed = (under.right - under.left) * (len(next_word) + 3) / len(under.text) + size
        # A line that stops short of the margin may have wrapped in a column, if a sentence goes on.
        margin = under.right if next_word.islower() else max(under.right, margins[round(line.left)])
        if {line.text[-1], under.text[0]} & _SLASHES or (
            line.right - line.left > _NARROWEST * size
            and line.right + needed > margin
            and 0 < under.down - line.down < _LEADING * size
            and under.left < line.left + 4 * size
            and abs(under.main.size - size) < size / 8
            and not _ITEM.match(next_word)
            and not _end_in_options(line, under)
        ):
            chains[-1].append(under)
        else:
            chains.append([under])
    found = []
    for chain in chains:
        goes_on = any(each.text[0].isalpha() and not each.text[0].isupper() for each in chain[1:])
        found += (
            [chain] if goes_on or any(". " in each.text for each in chain) else [[each] for each in chain]
        )
    return found


def _end_in_options(line: Cell, under: Cell) -> bool:
    """Whether both end in the same two words, not all of one look, as a form's questions may."""
    looks = {word.look for each in (line, under) for word in each.words[-2:]}
    return line.text.split()[-2:] == under.text.split()[-2:] and len(looks) > 1


def _prose(paragraphs: list[list[Cell]], lone: set[Cell], more: dict[Word, Look]) -> Iterator[Word]:
    """The words whose look is only stress. The `lone` lines are prose too if they are sentences."""
    for at, lines in enumerate(paragraphs):
        words = _words(lines)
        if all(more[each] for each in words):
            asked = any(_is_label(each[-1]) for each in paragraphs[max(at - _LONG, 0) : at])
            listed = asked or _ITEM.match(lines[0].text.split()[0]) or UNDERLINED in more[words[0]]
            yield from words if len(lines) >= _LONG and not listed else ()
        elif len(lines) > 1:
            yield from _stressed(lines, more)
        elif lines[0] in lone and _SENTENCE.match(lines[0].text):
            # It may be a form's line, so only the looks of stress and of a link count.
            stress = (
                each for each in _stressed(lines, more) if more[each] & {BOLD, ITALIC} or len(more[each]) > 1
            )
            yield from stress


def _stressed(lines: list[Cell], more: dict[Word, Look]) -> Iterator[Word]:
    """A paragraph's words, but for those that stand as an option does."""
    words = _words(lines)
    firsts = {_words([line])[0] for line in lines} | {
        b for line in lines for a, b in pairwise(line.words[:2]) if _ITEM.match(a.text)
    }
    spelt = [" " * (each.parted or each in firsts) + each.text for each in words]
    text, starts = "".join(spelt), list(accumulate(map(len, spelt), initial=0))
    stops = [each for each in _STOP.finditer(text) if each["short"] is None]
    for look, run in groupby(range(len(words)), lambda at: more[words[at]]):
        if not look:
            continue
        first, last = (places := list(run))[0], places[-1] + 1
        start, end = starts[first], starts[last]
        opened = next((each for each in reversed(stops) if each.end() <= start + 1), None)
        closed = next((each for each in stops if each.end() > start + 1), None)
        begin, finish = opened.end() if opened else 0, closed.start() if closed else len(text)
        before, own, after = text[begin:start], text[start:end].strip(), text[end:finish]
        asked = opened and opened["label"]
        lower, count = text[begin:].lstrip()[0].islower(), len(text[begin:finish].split())
        # What begins in lower case is a sentence only if it goes on from a colon to a full stop.
        ended = closed and not (lower and (closed["label"] or asked == "?" or (asked and count < 3)))
        beside = before.split()[-1:] + after.split()[:1] * after.startswith(" ")
        capitals = not own[0].islower() and any(each[0].isupper() or each[0].isdigit() for each in beside)
        items = [each.strip() for each in text[begin:finish].split(",")]
        if not (
            # A slash parts it from another option.
            ({before.rstrip()[-1:], own[0], own[-1], after.lstrip()[:1]} & _SLASHES and "//" not in own)
            # It is a whole item of a list that follows a label.
            or (asked and len(items) > 1 and own.strip(",.") in items)
            # It has lines of its own.
            or (words[first] in firsts and (last == len(words) or words[last] in firsts))
            # Two of these hold: it follows a label, it is in no sentence, and it is one of several capitals.
            or bool(asked) + (not ended) + capitals > 1
            # It is in a few words that trail the last sentence.
            or (opened and not closed and count <= _FEW)
            # Its underline may be a fraction's bar.
            or (
                UNDERLINED in look
                and any(_is_under(each, words[last - 1]) for each in words[last : last + 1])
            )
        ):
            yield from words[first:last]


def _is_under(word: Word, upper: Word) -> bool:
    return (
        word.left < upper.right < word.right + word.size * _LONG and 0 < word.ink.top - upper.base < word.size
    )


def _table_styles(rows: list[list[Cell]], ink: Ink) -> dict[Cell, Look]:
    """The look that a ruled table gives a cell: that of its whole row, or of a column of headings."""
    bands = list(_bands(rows, ink))
    columns = [_columns(band) for band in bands]
    tables = [0, *accumulate(not _share_a_wall(a[0][0], b[0][0], ink) for a, b in pairwise(columns))]
    wide = {table for table, each in zip(tables, columns, strict=True) if len(each) > 1}
    styles, heads = defaultdict[Cell, Look](frozenset), list[tuple[Look, list[list[Cell]]]]()
    for at, (band, parts) in enumerate(zip(bands, columns, strict=True)):
        whole = _shared(band)
        if len(parts) > 1:
            styles |= dict.fromkeys(band, whole)
            heads.append((_shared(parts[0]) - whole, parts))
            continue
        # It spans a table or has empty cells, or else it is text between tables.
        if tables[at] in wide or [len(each) > 1 for each in columns[max(at - 1, 0) : at + 2]] == [1, 0, 1]:
            ground = frozenset(each for each in whole if each.startswith("Ground"))
            styles |= dict.fromkeys(band, whole - {UNDERLINED} if BOLD in whole else ground)
        # Unless it is one more heading, those under it are of another question.
        look, above = heads[-1] if heads and tables[at] in wide else (whole, parts)
        if not (look <= whole and band[-1].right < above[-1][0].left and not _is_label(band[-1])):
            heads.append((frozenset(), parts))
    for look, run in groupby(heads, itemgetter(0)):
        alike = [parts for _, parts in run]
        for at in range(0, max(min(map(len, alike)) - 1, 1), 2):  # Headings may alternate with values.
            # Options are the same in each row, and headings are not.
            if len({each[at][0].text for each in alike}) < 2 or any(
                look - _shared(each[at]) for each in alike
            ):
                break
            styles |= {cell: styles[cell] | look for each in alike for cell in each[at]}
    return styles


def _bands(rows: list[list[Cell]], ink: Ink) -> Iterator[list[Cell]]:
    """What stands between one level rule and the next. A table may lack the first and the last."""
    rows = list(filter(None, ([cell for cell in row if _words([cell])] for row in rows)))
    ruled = [False, *(_is_ruled(a, b, ink) for a, b in pairwise(rows)), False]
    # Whether a rule parts that row and the one before it, and both have several cells.
    inner = [is_ruled and min(map(len, rows[at - 1 : at + 1])) > 1 for at, is_ruled in enumerate(ruled)]
    starts = [0]
    for at, (a, b) in enumerate(pairwise(rows), 1):
        outer = (len(a) == 1 and inner[at + 1]) or (len(b) == 1 and inner[at - 1])
        if ruled[at] or (outer and b[0].down - a[0].down > _WRAPPED * b[0].main.size):
            starts.append(at)
    return ([cell for row in rows[a:b] for cell in row] for a, b in pairwise([*starts, len(rows)]))


def _share_a_wall(first: Cell, second: Cell, ink: Ink) -> bool:
    """Whether the nearest upright rule on their left runs past both, as one of a table does."""
    x = max(ink.wall(int(each.left), int(each.main.base)) for each in (first, second))
    return bool(x) and all(ink.wall(x, int(each.main.base)) > x - THIN for each in (first, second))


def _columns(band: list[Cell]) -> list[list[Cell]]:
    found, edge = list[list[Cell]](), 0.0
    for cell in sorted(band, key=attrgetter("left")):
        if not found or cell.left >= edge:
            found.append([])
            edge = cell.right
        found[-1].append(cell)
        edge = min(edge, cell.right)
    return found


def _is_ruled(upper: list[Cell], lower: list[Cell], ink: Ink) -> bool:
    """Whether a rule lies between two lines. Unlike an underline, it sticks out, or lies well down."""
    main, bottom = upper[0].main, int(lower[0].main.base)
    return any(
        ink.is_ruled(int(x), int(top), bottom)
        for line, top in ((upper, main.base), (lower, main.base + _UNDER * main.size))
        for x in (line[0].left - 2, line[-1].right + _PAST * main.size)
    )


def _shared(cells: list[Cell]) -> Look:
    """What the looks of all their words have."""
    return frozenset.intersection(*{word.look for word in _words(cells)})
