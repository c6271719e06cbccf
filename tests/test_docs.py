"""The README, the manual and the journal point only at things that exist."""

import argparse
import ast
import re
from collections.abc import Iterator
from functools import cache
from pathlib import Path

import pytest

from hearthnet.cli.main import parser_for

ROOT = Path(__file__).parent.parent
JOURNAL = ROOT / "journal"
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *JOURNAL.rglob("*.md")])
MODULES = [path for top in ("src", "tests", "experiments") for path in (ROOT / top).rglob("*.py")]

FENCED = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)
INDENTED = re.compile(r"^ {4}.*", re.MULTILINE)
INLINE = re.compile(r"`[^`]+`")
COMMIT = re.compile(r"\bcommit\s+`?[0-9a-f]{7,40}\b")

each_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))


def links(page: Path) -> list[str]:
    prose = INLINE.sub("", FENCED.sub("", page.read_text()))
    return [target for target in re.findall(r"\]\(([^)\s]+)\)", prose) if "://" not in target]


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.+)", FENCED.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def code(page: Path) -> list[str]:
    """Every line of code on the page, with continued lines joined.

    A journal page that names a commit tells of the files and commands of that commit, and not of today's.
    """
    text = page.read_text().replace("\\\n", " ")
    if JOURNAL in page.parents and COMMIT.search(text):
        return []
    prose = FENCED.sub("", text)
    blocks = "\n".join(FENCED.findall(text) + INDENTED.findall(prose))
    return blocks.splitlines() + [" ".join(span.strip("`").split()) for span in INLINE.findall(prose)]


def unknown_words(words: list[str]) -> Iterator[str]:
    """The commands and options in `hearthnet WORDS` that its parser doesn't have."""
    parser = parser_for(words)
    for place, word in enumerate(words):
        if (words[0], word) == ("bench", "--"):  # It hands the rest to the network that it starts.
            yield from unknown_words(["devnet", *words[place + 1 :]])
            return
        choosers = [each for each in parser._actions if isinstance(each, argparse._SubParsersAction)]
        if word.startswith("--"):
            if word.partition("=")[0] not in parser._option_string_actions:
                yield word
        elif choosers and word in choosers[0].choices:
            parser = choosers[0].choices[word]
        elif choosers and word.islower() and not words[place - 1].startswith("--"):
            yield word
            return


def named_tests(page: str) -> set[tuple[str, str]]:
    """The file and name of each test that the page names."""
    return set(re.findall(r"`(tests/\S+\.py)::(\w+)", (ROOT / page).read_text()))


@cache
def expecting_failure(path: Path) -> set[str]:
    """The file's tests that have an `xfail` mark, and its helpers and constants that carry one to a test."""
    found: set[str] = set()

    def carries(nodes: list[ast.AST]) -> bool:
        parts = [part for node in nodes for part in ast.walk(node)]
        return any(getattr(part, "attr", "") == "xfail" or getattr(part, "id", "") in found for part in parts)

    for node in ast.parse(path.read_text()).body:
        if isinstance(node, ast.ImportFrom) and (node.module or "").startswith("tests."):
            if (source := ROOT / f"{node.module.replace('.', '/')}.py").exists():
                found |= {
                    name.asname or name.name for name in node.names if name.name in expecting_failure(source)
                }
        elif isinstance(node, ast.Assign) and carries([node.value]):
            found |= {target.id for target in node.targets if isinstance(target, ast.Name)}
        elif isinstance(node, ast.FunctionDef | ast.ClassDef) and ("pytestmark" in found or carries([node])):
            found.add(node.name)
    return found


def expected_failures() -> set[tuple[str, str]]:
    """Read from the source, since collecting would skip the files that need a real model."""
    return {
        (str(path.relative_to(ROOT)), name)
        for path in (ROOT / "tests").rglob("test_*.py")
        for name in expecting_failure(path)
        if name.startswith(("test_", "Test"))
    }


@each_page
def test_every_link_leads_to_a_file_and_a_heading(page):
    def resolves(link: str) -> bool:
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        return target.exists() and (not anchor or anchor in anchors(target))

    assert [link for link in links(page) if not resolves(link)] == []


@each_page
def test_every_command_exists_with_its_options(page):
    shown = [
        found
        for line in code(page)
        for found in re.findall(r"(?:^|\s|bin/)hearthnet ([a-z][a-z-]*)\b(?!:| 1$)([^|#>;&]*)", line)
    ]
    assert [(name, word) for name, rest in shown for word in unknown_words([name, *rest.split()])] == []


@each_page
def test_every_file_and_make_target_exists(page):
    text = "\n".join(code(page))
    files = re.findall(r"(?<![\w/])(?:docs|journal|experiments|tests|deploy)/[\w/@.-]*\w", text)
    files += [f"{name.replace('.', '/')}.py" for name in re.findall(r"-m (experiments[\w.]+)", text)]
    assert [name for name in files if not (ROOT / name).exists()] == []
    modules = re.findall(r"[\w/]+\.py\b", text)
    assert [name for name in modules if not any(path.match(name) for path in MODULES)] == []
    targets = re.findall(r"^([\w-]+):", (ROOT / "Makefile").read_text(), re.MULTILINE)
    assert [
        name for name in re.findall(r"^\s*make ([\w-]+)", text, re.MULTILINE) if name not in targets
    ] == []


@pytest.mark.parametrize("folder", [JOURNAL, JOURNAL / "bugs"], ids=["decisions", "bugs"])
def test_the_journal_lists_every_page(folder):
    index = folder / "README.md"
    assert {page.name for page in folder.glob("*.md")} - {index.name, *links(index)} == set()


@pytest.mark.parametrize("page", ["docs/known-issues.md", "docs/threat-model.md", "docs/models.md"])
def test_every_test_that_the_manual_names_exists(page):
    named = named_tests(page)
    assert named and [name for path, name in named if f"def {name}(" not in (ROOT / path).read_text()] == []


def test_every_expected_failure_is_a_known_issue_or_a_stated_limit():
    explained = named_tests("docs/known-issues.md") | named_tests("docs/threat-model.md")
    assert expected_failures() - explained == set()


def test_every_test_of_a_known_issue_is_expected_to_fail():
    assert named_tests("docs/known-issues.md") - expected_failures() == set()


def test_every_known_issue_has_a_remedy_and_a_test_or_the_reason_for_none():
    entries = re.split(r"^(?=\*\*)", (ROOT / "docs/known-issues.md").read_text(), flags=re.MULTILINE)[1:]
    whole = re.compile(r"^- Remedy: .*^- Tests?: ", re.MULTILINE | re.DOTALL)
    assert entries and [entry.splitlines()[0] for entry in entries if not whole.search(entry)] == []
