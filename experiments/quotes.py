"""Counts a register's leaks and refusals on a seeded mix of prompts: `quotes.py [SEEDS [WORD]]`.

A leak is a prompt that its text's first reader may carry. A refusal is a new prompt that some reader may not.
"""

import re
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pydoc_data.topics import topics
from random import Random

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.world import World
from hearthnet.models.request import Message, Request
from hearthnet.overlay.client.register import Register, Text
from hearthnet.overlay.client.texts import Texts
from hearthnet.routing.prompt import Prompt, answer_hash

WORDS = re.findall(r"\b[A-Za-z]{1,14}\b[,.]?", " ".join(topics.values()))


class User:
    def __init__(self, seed: int) -> None:
        self.lot, self.machine, self.sent = Random(seed), World(seed).machine("10.0.0.1"), 0
        self.restart()

    def restart(self) -> None:
        self.machine.world.run(1)
        self.machine.crash()
        self.register = Register(self.machine, self.machine.store, SigningKey(bytes(32)), False)

    def words(self, least: int, most: int = 0) -> str:
        size = round(least * (max(least, most) / least) ** self.lot.random())
        return " ".join(self.lot.choices(WORDS, k=size // 3 + 1))[:size]

    def edit(self, text: str, times: int = 1) -> str:
        words = text.split(" ")
        for at in self.lot.sample(range(len(words)), times):
            words[at : at + 1] = self.lot.choices(WORDS, k=self.lot.choice([0, 1, 1, 2]))
        return " ".join(words)

    def send(self, text: str, answer: str = "", raw: bool = False) -> set[int]:
        """Each prompt has its number as its reader. Returns the readers that may not carry it."""
        request = Request("standin", (Message("assistant" if raw else "user", text),), seed=1)
        texts = Texts(self.register, Prompt.of(request).trail, True)
        barred = {int(reader) for sides in texts.binding for reader in sides.readers}
        self.sent += 1
        texts.record(readers={b"%d" % self.sent})
        if answer:
            texts.add_answer(Text(answer_hash(answer), answer, answer=True))
        return barred

    def leaks(self, first: str, later: str, raw: bool = False) -> bool:
        self.send(first, raw=raw)
        return self.sent not in self.send(later, raw=raw)


def leak_edit(user: User, size: int, edits: int, raw: bool) -> bool:
    return user.leaks(text := user.words(size), user.edit(text, edits), raw)


def leak_excerpt(user: User, size: int) -> bool:
    return user.leaks(text := user.words(4000), text[500 : 500 + size])


def leak_pasted(user: User) -> bool:
    """An edit of a document's excerpt, which is a template's field."""
    user.send(document := user.words(8000))
    fixed = user.words(200)
    for _ in range(5):
        user.send(fixed + user.words(50))
    return user.leaks(fixed + document[:400], fixed + user.edit(document[:400]))


def leak_field(user: User, past: int, restart: bool, since: int) -> bool:
    fixed = user.words(200, 3000)
    for _ in range(5):
        user.send(fixed + user.words(past))
    if restart:
        user.restart()
    for _ in range(since):
        user.send(fixed + user.words(100))
    return user.leaks(fixed + (text := user.words(150, 2000)), fixed + user.edit(text))


def leak_title(user: User, chats: int) -> bool:
    tasks = [user.words(300, 1200) for _ in range(3)]
    for _ in range(chats + 1):
        user.send(question := user.words(150, 2000), answer := user.words(200, 1500))
        reader = user.sent
        for task in tasks:
            user.send(f"{task}\nUSER: {question}\nASSISTANT: {answer}\n</chat_history>")
    return reader not in user.send(user.edit(question))


def leak_lines(user: User, kind: str, part: str) -> bool:
    """A private text that has nothing but usual lines."""
    stock = [str(1000 + each) if kind == "numbers" else user.words(8, 30) for each in range(30)]
    for _ in range(12):
        user.send("\n".join(user.lot.choices(stock, k=40)))
    lines = user.lot.choices(stock, k=40)
    later = lines[:20] if part == "half" else lines[:20] + lines[21:]
    return user.leaks("\n".join(lines), "\n".join(later))


def classifier(user: User, uses: int, size: int, joint: str) -> Callable[[str], str]:
    task, labels = user.words(40, 600), [user.words(size, 2 * size) for _ in range(user.lot.randint(8, 30))]

    def fill(text: str) -> str:
        return f"{task}\n{joint.join(user.lot.sample(labels, len(labels)))}\n{text}"

    for _ in range(uses):
        user.send(fill(user.words(40, 200)))
    return fill


def leak_classified(user: User, shuffled: bool) -> bool:
    fill = classifier(user, 20, 15, "\n")
    first = fill(text := user.words(100, 600))
    return user.leaks(first, fill(text) if shuffled else user.edit(first))


def refuse_labels(user: User, uses: int, size: int, joint: str, restart: bool = False) -> bool:
    fill = classifier(user, uses, size, joint)
    if restart:
        user.restart()
    return bool(user.send(fill(user.words(80))))


def refuse_shorter(user: User, past: int, restart: bool, since: int) -> bool:
    head, tail = user.words(200, 15_000), user.words(10, 500)
    for _ in range(5):
        user.send(head + user.words(past) + tail)
    if restart:
        user.restart()
    return bool([user.send(head + user.words(80) + tail) for _ in range(since + 1)][-1])


def refuse_template(user: User, uses: int, fields: int, most: int) -> bool:
    parts = [user.words(50, 1500) for _ in range(fields)]
    texts = ["".join(part + user.words(5, most) for part in parts) for _ in range(uses + 1)]
    return bool([user.send(text) for text in texts][-1])


def refuse_variant(user: User, uses: int, bare: bool) -> bool:
    """A new task, behind any of three usual headers."""
    headers, task = [user.words(200, 1000) for _ in range(3)], user.words(200, 1000)
    for header in headers * 5:
        user.send(header + user.words(20, 300))
    if bare:
        user.send(task)
    return bool(
        [user.send(user.lot.choice(headers) + task + user.words(20, 300)) for _ in range(uses + 1)][-1]
    )


def refuse_retrieval(user: User, stock: int, size: int) -> bool:
    task, passages = user.words(100, 600), [user.words(size) for _ in range(stock)]
    texts = ["\n".join([task, *user.lot.sample(passages, 3), user.words(50)]) for _ in range(30)]
    return bool([user.send(text) for text in texts][-1])


def refuse_raw(user: User, field: int) -> bool:
    parts = [user.words(25) for _ in range(3)]
    texts = [f"{parts[0]} {user.words(field)} {parts[1]} {user.words(field)} {parts[2]}" for _ in range(12)]
    return bool([user.send(text, raw=True) for text in texts][-1])


BOTH = False, True
CASES = [
    *(partial(leak_edit, size=n, edits=e, raw=True) for n in (80, 100, 150) for e in (1, 2, 3)),
    *(partial(leak_edit, size=n, edits=1, raw=False) for n in (100, 200, 2000)),
    *(partial(leak_excerpt, size=n) for n in (100, 400, 2000)),
    *(partial(leak_field, past=n, restart=r, since=s) for n in (300, 60_000) for r in BOTH for s in (0, 2)),
    partial(leak_pasted),
    *(partial(leak_title, chats=n) for n in (0, 4, 8)),
    *(partial(leak_lines, kind=k, part=p) for k in ("numbers", "words") for p in ("edit", "half")),
    *(partial(leak_classified, shuffled=s) for s in BOTH),
    *(
        partial(refuse_labels, uses=u, size=n, joint=j)
        for u in (8, 60)
        for n in (8, 20)
        for j in ("\n", ", ")
    ),
    partial(refuse_labels, uses=60, size=20, joint="\n", restart=True),
    *(partial(refuse_shorter, past=n, restart=r, since=2) for n in (6000, 60_000) for r in BOTH),
    *(
        partial(refuse_template, uses=u, fields=f, most=n)
        for u in (4, 8)
        for f in (1, 4)
        for n in (500, 30_000)
    ),
    *(partial(refuse_variant, uses=u, bare=b) for u in (4, 8) for b in BOTH),
    *(partial(refuse_retrieval, stock=s, size=n) for s in (10, 50) for n in (200, 1000)),
    *(partial(refuse_raw, field=n) for n in (12, 25, 40)),
]


def run(seeds: int, case: partial[bool]) -> str:
    failures = sum(case(User(seed)) for seed in range(seeds))
    return f"{failures:4} {case.func.__name__} {case.keywords}"


if __name__ == "__main__":
    cases = [case for case in CASES if "".join(sys.argv[2:]) in case.func.__name__]
    with ProcessPoolExecutor(6) as pool:
        print(
            *pool.map(
                partial(run, 2 if "--quick" in sys.argv else int("".join(sys.argv[1:2]) or 200)), cases
            ),
            sep="\n",
        )
