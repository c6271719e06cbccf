"""Has LibreOffice, Chromium and Typst make PDFs from known content.

Each printer spells the same things in its own program's markup. A page is a list of such blocks.
"""

import os
import shutil
import subprocess
from base64 import b64encode
from html import escape
from io import BytesIO
from pathlib import Path
from random import Random

import pytest
import typst
from PIL import Image

# Debian's, from fonts-dejavu-core, fonts-noto-core, fonts-droid-fallback and fonts-urw-base35.
FONTS = [
    "truetype/dejavu/DejaVuSerif.ttf",
    "truetype/dejavu/DejaVuSerif-Bold.ttf",
    *(f"truetype/noto/NotoSans{each}-Regular.ttf" for each in ("Bengali", "Devanagari", "Tamil", "Thai")),
    "truetype/droid/DroidSansFallbackFull.ttf",
    "opentype/urw-base35/StandardSymbolsPS.otf",
]


def furnish(folder, monkeypatch):
    """Gives the programs these fonts and no others, so that their pages are the same on each machine."""
    fonts = [Path("/usr/share/fonts", each) for each in FONTS]
    if not (shutil.which("soffice") and all(map(Path.exists, fonts))):
        give_up = pytest.fail if os.environ.get("CI") else pytest.skip
        give_up("install LibreOffice and the fonts that .ci/run names")
    (folder / "fonts").mkdir()
    for each in fonts:
        shutil.copy(each, folder / "fonts")
    (settings := folder / "fonts.conf").write_text(
        f"<fontconfig><dir>{folder}/fonts</dir><cachedir>{folder}/cache</cachedir>"
        "<alias binding='same'><family>Symbol</family>"
        "<prefer><family>Standard Symbols PS</family></prefer></alias>"
        "</fontconfig>"
    )
    monkeypatch.setenv("FONTCONFIG_FILE", str(settings))


def logo():
    Image.frombytes("L", (120, 45), Random(0).randbytes(120 * 45)).resize((1200, 450)).save(
        file := BytesIO(), "PNG"
    )
    return file.getvalue()


class Chromium:
    STRIKES = "solid", "double", "dotted", "dashed", "wavy"

    def __init__(self, browser):
        self._browser = browser

    def print(self, pages):
        page = self._browser.new_page()
        sheets = (
            f"<div style='break-before: page; position: relative'>{''.join(each)}</div>" for each in pages
        )
        page.set_content("<body style='font-family: DejaVu Serif, Noto Sans Tamil'>" + "".join(sheets))
        return page.pdf(print_background=True)

    def text(self, words):
        return escape(words)

    def line(self, *parts, size=11):
        return f"<p style='font-size: {size}pt'>{' '.join(parts)}</p>"

    def columns(self, words):
        return f"<div style='columns: 2; text-align: justify'>{words}</div>"

    def bullets(self, items, size):
        return f"<ul style='font-size: {size}pt'>{''.join(f'<li>{each}' for each in items)}</ul>"

    def rule(self):
        return "<hr style='border: 0; border-top: 1px dashed'>"

    def logo(self):
        return f"<img style='width: 3cm' src='data:image/png;base64,{b64encode(logo()).decode()}'>"

    def table(self, rows, widths, size, ruled, align, shaded=()):
        def cell(text, at, n):
            look = f"width: {widths[at]}pt; text-align: {align if at else 'left'}; padding: 2pt;"
            look += "border: 1px solid;" * ruled + "background: #ddd;" * (
                (n, at) in shaded or (ruled and not n)
            )
            return f"<td style='{look}'>{text}</td>"

        body = (
            "<tr>" + "".join(cell(each, at, n) for at, each in enumerate(row)) for n, row in enumerate(rows)
        )
        return f"<table style='border-collapse: collapse; font-size: {size}pt'>{''.join(body)}</table>"

    def sum(self, rows):
        looks = "", "border-bottom: 1px solid", ""
        cells = (
            f"<tr><td width=200>{a}<td style='{look}'>{b}" for (a, b), look in zip(rows, looks, strict=True)
        )
        return f"<table style='font-size: 10pt'>{''.join(cells)}</table>"

    def large(self, words):
        return f"<span style='font-size: 32pt'>{words}</span>"

    def struck(self, words, how):
        return f"<s style='text-decoration-style: {how}'>{words}</s>"

    def underlined(self, words):
        return f"<u>{words}</u>"

    def bold(self, words):
        return f"<b>{words}</b>"

    def italic(self, words):
        return f"<i>{words}</i>"

    def red(self, words):
        return f"<span style='color: #cc0000'>{words}</span>"

    def box(self, ticked, round):
        return f"<input type={'radio' if round else 'checkbox'} {'checked' * ticked}>"

    def entry(self, words):
        return f"<input value='{words}'>"

    def fraction(self, over, under, large):
        style = " displaystyle=true" * large
        return (
            f"<math style='font-family: inherit'{style}><mfrac><mn>{over}</mn><mn>{under}</mn></mfrac></math>"
        )

    def power(self, base, power):
        return f"{base}<sup>{power}</sup>"

    def symbol(self, keys):
        return f"<span style='font-family: Standard Symbols PS'>{keys}</span>"

    def stamp(self, words):
        look = "position: absolute; left: 90pt; top: 30pt; rotate: -20deg; color: red; border: 3px solid"
        return f"<div style='{look}; font-size: 28pt'>{words}</div>"

    def circled(self, words):
        return f"<span style='border: 1px solid; border-radius: 50%; padding: 4pt'>{words}</span>"


class Typst:
    STRIKES = "solid", "dotted", "dashed", "densely-dash-dotted"

    def __init__(self, folder):
        self._folder = folder

    def print(self, pages):
        (self._folder / "logo.png").write_bytes(logo())
        (source := self._folder / "pages.typ").write_text("\n#pagebreak()\n".join(map("\n\n".join, pages)))
        return typst.compile(source, font_paths=[self._folder / "fonts"], ignore_system_fonts=True)

    def text(self, words):
        return f'#("{words}")'

    def line(self, *parts, size=11):
        return f"#text({size}pt)[{' '.join(parts)}]"

    def columns(self, words):
        return f"#block(height: 130pt, columns(2, par(justify: true, text(hyphenate: false)[{words}])))"

    def bullets(self, items, size):
        return f"#text({size}pt, list({', '.join(f'[{each}]' for each in items)}))"

    def rule(self):
        return '#line(length: 100%, stroke: (dash: "dashed"))'

    def logo(self):
        return '#image("logo.png", width: 3cm)'

    def table(self, rows, widths, size, ruled, align, shaded=()):
        places = "".join(f"({n}, {at}), " for n, at in shaded)
        look = (
            f'fill: (x, y) => if y == 0 or (y, x) in ({places}) {{ rgb("#dddddd") }}'
            if ruled
            else "stroke: none"
        )
        look += f", inset: 3pt, align: (x, _) => if x == 0 {{ left }} else {{ {align} }}"
        cells = ", ".join(f"[{each}]" for row in rows for each in row)
        return (
            f"#text({size}pt, table(columns: ({', '.join(f'{each}pt' for each in widths)}), {look}, {cells}))"
        )

    def sum(self, rows):
        cells = ", ".join(f"[{each}]" for row in rows for each in row)
        return (
            f"#table(columns: (150pt, auto), inset: 3pt, stroke: none, table.hline(y: 2, start: 1), {cells})"
        )

    def large(self, words):
        return f"#text(32pt, {self.text(words)[1:]})"

    def struck(self, words, how):
        return f'#strike(stroke: (dash: "{how}"))[{words}]'

    def underlined(self, words):
        return f"#underline[{words}]"

    def bold(self, words):
        return f"#strong[{words}]"

    def italic(self, words):
        return f"#emph[{words}]"

    def red(self, words):
        return f'#text(rgb("#cc0000"))[{words}]'

    def box(self, ticked, round):
        tick = (
            "curve(curve.move((1pt, 5pt)), curve.line((4pt, 8pt)), curve.line((9pt, 1pt)))"
            if ticked
            else "none"
        )
        return f"#box(width: 10pt, height: 10pt, baseline: 1pt, stroke: .5pt, radius: {5 * round}pt, {tick})"

    def entry(self, words):
        return f"#box(width: 90pt, outset: 2pt, stroke: (bottom: .5pt))[{words}]"

    def fraction(self, over, under, large):
        return f"${'display' * large or 'inline'}({over}/{under})$"

    def power(self, base, power):
        return f"{base}#super[{power}]"

    def symbol(self, keys):
        return f'#text(font: "Standard Symbols PS")[{keys}]'

    def stamp(self, words):
        return f"#place(top, dx: 90pt, dy: 10pt, rotate(-20deg, rect(stroke: red, text(28pt, red)[{words}])))"

    def circled(self, words):
        return f"#box(baseline: 5pt, ellipse(inset: 2pt)[{words}])"


class LibreOffice:
    STRIKES = (
        "",
        'style:text-line-through-type="double"',
        *(f'style:text-line-through-text="{each}"' for each in "/X"),
    )

    def __init__(self, folder):
        self._folder, self._styles, self._controls = folder, {}, []

    def print(self, pages):
        spaces = {each: each for each in ("office", "style", "text", "table", "form")}
        spaces |= {"draw": "drawing", "fo": "xsl-fo-compatible", "svg": "svg-compatible"}
        names = (
            f'xmlns:{key}="urn:oasis:names:tc:opendocument:xmlns:{name}:1.0"' for key, name in spaces.items()
        )
        fresh = self._style("paragraph", 'fo:break-before="page"')
        body = f'<text:p text:style-name="{fresh}"/>'.join(map("".join, pages))
        (source := self._folder / "pages.fodt").write_text(
            f'<?xml version="1.0" encoding="UTF-8"?><office:document {" ".join(names)} office:version="1.2" '
            'office:mimetype="application/vnd.oasis.opendocument.text"><office:automatic-styles>'
            + "".join(
                f'<style:style style:name="{name}" {style}</style:style>'
                for style, name in self._styles.items()
            )
            + '<text:list-style style:name="L">'
            '<text:list-level-style-bullet text:level="1" text:bullet-char="•">'
            '<style:list-level-properties text:min-label-width="20pt"/></text:list-level-style-bullet>'
            "</text:list-style></office:automatic-styles><office:body><office:text><office:forms>"
            f'<form:form form:name="F">{"".join(self._controls)}</form:form></office:forms>'
            f"{body}</office:text></office:body></office:document>"
        )
        profile = f"-env:UserInstallation={(self._folder / 'profile').as_uri()}"
        export = 'pdf:writer_pdf_Export:{"ExportFormFields": {"type": "boolean", "value": "true"}}'
        subprocess.run(
            ["soffice", profile, "--headless", "--convert-to", export, source], cwd=self._folder, check=True
        )
        return source.with_suffix(".pdf").read_bytes()

    def _style(self, family, properties):
        style = f'style:family="{family}"><style:{family}-properties {properties}/>'
        return self._styles.setdefault(style, f"S{len(self._styles)}")

    def _span(self, words, properties):
        return f'<text:span text:style-name="{self._style("text", properties)}">{words}</text:span>'

    def text(self, words):
        return escape(words)

    def line(self, *parts, size=11, align="left"):
        style = self._style("paragraph", f'fo:text-align="{align}" fo:margin-bottom="2pt"')
        sized = self._span(" ".join(parts), f'fo:font-size="{size}pt" fo:font-family="DejaVu Serif"')
        return f'<text:p text:style-name="{style}">{sized}</text:p>'

    def columns(self, words):
        two = '<style:columns fo:column-count="2" fo:column-gap="12pt"/>'
        style = f'style:family="section"><style:section-properties>{two}</style:section-properties>'
        name = self._styles.setdefault(style, "columns")
        said = self.line(words, align="justify")
        return f'<text:section text:style-name="{name}" text:name="{words}">{said}</text:section>'

    def bullets(self, items, size):
        listed = (f"<text:list-item>{self.line(each, size=size)}</text:list-item>" for each in items)
        return f'<text:list text:style-name="L">{"".join(listed)}</text:list>'

    def rule(self):
        style = self._style("paragraph", 'fo:border-bottom="0.5pt dashed #000000"')
        return f'<text:p text:style-name="{style}"/>'

    def logo(self):
        picture = (
            f"<draw:image><office:binary-data>{b64encode(logo()).decode()}</office:binary-data></draw:image>"
        )
        return self.line(self._shape("frame", 85, 32, inside=picture))

    def table(self, rows, widths, size, ruled, align, shaded=()):
        def cell(text, at, n):
            look = 'fo:padding="2pt"' + ' fo:border="0.5pt solid #000000"' * ruled
            style = self._style(
                "table-cell",
                look + ' fo:background-color="#dddddd"' * ((n, at) in shaded or (ruled and not n)),
            )
            said = self.line(text, size=size, align=align if at else "left")
            return f'<table:table-cell table:style-name="{style}">{said}</table:table-cell>'

        columns = (self._style("table-column", f'style:column-width="{each}pt"') for each in widths)
        whole = self._style("table", f'style:width="{sum(widths)}pt" table:align="left"')
        return (
            f'<table:table table:style-name="{whole}">'
            + "".join(f'<table:table-column table:style-name="{each}"/>' for each in columns)
            + "".join(
                "<table:table-row>"
                + "".join(cell(each, at, n) for at, each in enumerate(row))
                + "</table:table-row>"
                for n, row in enumerate(rows)
            )
            + "</table:table>"
        )

    def sum(self, rows):
        rows = [[name, self.underlined(value) if at == 1 else value] for at, (name, value) in enumerate(rows)]
        return self.table(rows, [150, 50], 11, False, "right")

    def large(self, words):
        return self._span(words, 'fo:font-size="32pt"')

    def struck(self, words, how):
        return self._span(words, f'style:text-line-through-style="solid" {how}')

    def underlined(self, words):
        return self._span(words, 'style:text-underline-style="solid"')

    def bold(self, words):
        return self._span(words, 'fo:font-weight="bold"')

    def italic(self, words):
        return self._span(words, 'fo:font-style="italic"')

    def red(self, words):
        return self._span(words, 'fo:color="#cc0000"')

    def _shape(self, kind, width, height, more="", inside=""):
        style = self._style(
            "graphic",
            'draw:stroke="none" ' * (kind == "frame")
            + 'fo:padding="0pt" draw:fill="none" style:vertical-pos="middle" style:vertical-rel="text"',
        )
        place = f'text:anchor-type="as-char" svg:width="{width}pt" svg:height="{height}pt"'
        return f'<draw:{kind} draw:style-name="{style}" {place} {more}>{inside}</draw:{kind}>'

    def _control(self, kind, state, width):
        name = f"c{len(self._controls)}"
        group = f"pair{len(self._controls) // 2}" if kind == "radio" else name
        self._controls.append(f'<form:{kind} form:name="{group}" xml:id="{name}" form:id="{name}" {state}/>')
        return self._shape("control", width, 14, f'draw:control="{name}"')

    def box(self, ticked, round):
        if round:
            return self._control("radio", f'form:current-selected="{str(ticked).lower()}"', 14)
        return self._control("checkbox", f'form:current-state="{"un" * (not ticked)}checked"', 14)

    def entry(self, words):
        return self._control("text", f'form:current-value="{words}"', 90)

    def fraction(self, over, under, large):
        """Writer alone sets no formulas, so this is two lines in a frame, with the upper underlined."""
        size, width = 11 if large else 8, max(len(over), len(under))
        padded = self.underlined(over.center(len(over) + 2 * (width - len(over)), "\xa0"))
        lines = "".join(self.line(each, size=size, align="center") for each in (padded, under))
        return self._shape(
            "frame", 0.7 * size * width + 2, 2.6 * size, inside=f"<draw:text-box>{lines}</draw:text-box>"
        )

    def power(self, base, power):
        return base + self._span(power, 'style:text-position="super 58%"')

    def symbol(self, keys):
        return self._span(keys, 'fo:font-family="Symbol"')

    def stamp(self, words):
        style = self._style("graphic", 'draw:fill="none" svg:stroke-color="#ff0000" style:wrap="run-through"')
        place = 'svg:width="220pt" svg:height="40pt" draw:transform="rotate (0.35) translate (90pt 40pt)"'
        said = self.line(self._span(words, 'fo:color="#ff0000"'), size=28)
        return self.line(
            f'<draw:rect text:anchor-type="paragraph" draw:style-name="{style}" {place}>{said}</draw:rect>'
        )

    def circled(self, words):
        return self._shape("ellipse", 14 + 8 * len(words), 20, inside=self.line(words, align="center"))
