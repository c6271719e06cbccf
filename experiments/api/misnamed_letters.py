"""Can a letter's shape show that its font misnames it? See journal/bugs/a-pdf-can-misname-its-letters.md.

    python experiments/api/misnamed_letters.py

Each digit and letter of each installed font is compared with those of the twelve standard fonts, which every
PDF reader has. A name is doubted if another fits better by a margin. This is the best case: the glyphs are
drawn large and alone, and no font was made to fool it.
"""

import string
import subprocess
import sys
from pathlib import Path

from PIL import Image, ImageFont

SIDE, NAMES = 16, string.digits + string.ascii_letters
STANDARD = "NimbusSans-", "NimbusRoman-", "NimbusMonoPS-"
NO_LATIN = "D050000L", "StandardSymbols"


def shapes(path):
    """Each in a grid over its own ink, with its top and its foot in that grid's units."""
    font, found = ImageFont.truetype(path, 64), {}
    for name in NAMES:
        mask, (_, top, _, foot) = font.getmask(name), font.getbbox(name, anchor="ls")
        ink = Image.frombytes("L", mask.size, bytes(mask))
        grid = ink.crop(ink.getbbox()).resize((SIDE, SIDE)).point(lambda each: 255 * (each > 100), "1")
        found[name] = int.from_bytes(grid.tobytes()), top * SIDE / 64, foot * SIDE / 64
    return found


def distance(a, b):
    return (a[0] ^ b[0]).bit_count() + 4 * (abs(a[1] - b[1]) + abs(a[2] - b[2]))


def main():
    listed = subprocess.check_output(["fc-list", ":lang=en", "-f", "%{file}\n"], text=True).split()
    paths = sorted({Path(each) for each in listed if each.endswith((".ttf", ".otf"))})
    standard = [shapes(each) for each in paths if each.name.startswith(STANDARD)]
    others = [each for each in paths if not each.name.startswith(STANDARD + NO_LATIN)] if standard else []
    honest, false = [], {"digit": [], "letter": []}
    for path in others[: 2 if "--quick" in sys.argv else None]:
        worst = 0
        for true, shape in shapes(path).items():
            far = {name: min(distance(shape, each[name]) for each in standard) for name in NAMES}
            best, kind = min(far.values()), "digit" if true.isdigit() else "letter"
            worst = max(worst, far[true] - best)
            false[kind] += [
                far[name] - best for name in NAMES if name != true and name.isdigit() == true.isdigit()
            ]
        honest.append(worst)
    for margin in 10, 20, 40, 60, 80:
        caught = {
            kind: f"{sum(each > margin for each in some) / max(len(some), 1):.0%}"
            for kind, some in false.items()
        }
        doubted = sum(each > margin for each in honest)
        print(f"{margin}: {doubted} of {len(honest)} honest fonts doubted; caught {caught}")


if __name__ == "__main__":
    main()
