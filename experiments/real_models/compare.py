"""Gives models the same small tasks, greedily and with thinking off, and counts the right answers.

    python experiments/real_models/compare.py smollm3-3b granite-3.3-2b

It runs the functions that the models write.
"""

import argparse
import json
import re
import subprocess
import sys
from contextlib import closing
from functools import partial

from hearthnet.cli import options
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.files import find_weights
from hearthnet.models.request import Message, Request, Tool, ToolCall
from hearthnet.models.settings import EngineSettings
from hearthnet.models.tool_calls import ToolCallParser

SUMS = {
    "A ferry takes 38 cars a trip. How many trips do 500 cars need?": 14,
    "A coat costs 120. It is cut by 25%, and then 10% tax is added. What does it cost?": 99,
    "Ada is three times as old as Bo. In 12 years she will be twice as old. How old is Ada?": 36,
    "A train leaves at 9:47 and arrives at 13:12. How many minutes does it take?": 205,
    "One pump fills a tank in 6 hours, and another in 3. How many minutes do both need together?": 120,
    "Five scores have a mean of 14. Four of them are 9, 12, 20 and 11. What is the fifth?": 18,
}
CODE = {
    "f(s), which turns 'aaabcc' into 'a3b1c2'": "f('zzyzz') == 'z2y1z2' and f('') == ''",
    "f(xs), the second largest distinct number, or None": "f([5, 5, 3, 1]) == 3 and f([2, 2]) is None",
    "f(s), the seconds in a text like '2h5m' or '1m30s'": "f('1h2m3s') == 3723 and f('45s') == 45",
    "f(pairs), which merges overlapping ranges into a sorted list of tuples": (
        "f([(5, 7), (1, 3), (2, 4)]) == [(1, 4), (5, 7)]"
    ),
    "f(s), which turns snake_case into camelCase": "f('to_do_list') == 'toDoList' and f('x') == 'x'",
    "f(s), whether the brackets ()[]{} in a text are balanced": (
        "f('a([b]){}') and not f('([)]') and not f('(')"
    ),
}
INVOICE = "Invoice 7731 from Holm & Daughters, Tromsø, to Pereira Lda, Porto. 12 nets at 45 EUR. Due 3 May. "
TEXTS = {
    INVOICE + "Name only the buyer's town.": r"\W*Porto\W*",
    INVOICE + "Give only the total, as a number.": r"\W*540( EUR)?\W*",
    "Sort these, and give only the list with commas: pear, fig, apple, lime": r"apple, ?fig, ?lime, ?pear\W*",
    "Translate into German, and say nothing else: The cat is sleeping.": r"\W*Die Katze schläft\W*",
    "Is 'Not bad at all, I would come again' positive or negative? One word.": r"\W*positive\W*",
    "Réponds en un mot : quelle est la capitale du Canada ?": r"\W*Ottawa\W*",
}


def tool(name, description, **types):
    keys = {key: {"type": kind} for key, kind in types.items()}
    return Tool(name, description, json.dumps({"type": "object", "properties": keys, "required": list(keys)}))


TOOLS = (
    tool("weather", "Today's weather in a town.", town="string"),
    tool("read_file", "The text of a file.", path="string"),
    tool("book_table", "Reserve a table.", guests="integer", hour="integer"),
)
READ = (
    Message("user", "Read trip.txt, and tell me the weather in the town that it names."),
    Message("assistant", "", (ToolCall("read_file", '{"path":"trip.txt"}'),)),
    Message("tool", "We arrive in Bergen on Friday."),
)
TOLD = (
    *READ,
    Message("assistant", "", (ToolCall("weather", '{"town":"Bergen"}'),)),
    Message("tool", "Hail, 3 C."),
)
CALLS = {
    (Message("user", "Do I need an umbrella in Lisbon?"),): [("weather", {"town": "Lisbon"})],
    (Message("user", "What is in src/main.py?"),): [("read_file", {"path": "src/main.py"})],
    (Message("user", "Get us a table for six at 19:00."),): [("book_table", {"guests": 6, "hour": 19})],
    (Message("user", "Who wrote Hamlet?"),): "shakespeare",
    READ: [("weather", {"town": "Bergen"})],
    TOLD: "hail",
}


def runs(text, check):
    code = re.search(r"```(?:python)?\n(.*?)```", text, re.DOTALL)
    program = [sys.executable, "-I", "-c", f"{code[1] if code else text}\nassert {check}"]
    return not subprocess.run(["timeout", "60", *program], capture_output=True).returncode


def acts(right, text):
    """`right` is the calls to make, or a word of the prose that should come in their place."""
    if isinstance(right, str):
        return right in text.lower() and "{" not in text
    found = ToolCallParser().feed(text)
    return [(each.name, json.loads(each.arguments)) for each in found if isinstance(each, ToolCall)] == right


def tasks():
    """Each has its kind, messages, tools and check."""
    for question, total in SUMS.items():
        asked = Message("user", f"{question} Work it out in a few short lines, and end with the number.")
        yield "sums", (asked,), (), lambda text, total=total: re.findall(r"\d+", text)[-1:] == [str(total)]
    for what, check in CODE.items():
        asked = Message("user", f"Write the Python function {what}. Give only the code, with no comments.")
        yield "code", (asked,), (), lambda text, check=check: runs(text, check)
    for question, right in TEXTS.items():
        yield "text", (Message("user", question),), (), re.compile(right, re.IGNORECASE).fullmatch
    for messages, right in CALLS.items():
        yield "calls", messages, TOOLS, partial(acts, right)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("models", nargs="*", type=options.model, default=[options.model("smollm2-135m")])
    parser.add_argument("--weights", default="")
    parser.add_argument("--kinds", nargs="*", default=["sums", "code", "text", "calls"])
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--quick", action="store_const", const=["text"], dest="kinds")
    args, driver = parser.parse_args(), Driver()
    for model in args.models:
        settings = EngineSettings(threads=args.threads, cache_tokens=1)
        with closing(Llama(driver, model, find_weights(model, args.weights), settings)) as llama:
            for kind in args.kinds:
                chosen = [task for task in tasks() if task[0] == kind]
                asked = [
                    Request(model.name, each[1], 1, 220, 0, tools=each[2], thinking=False) for each in chosen
                ]
                right = 0
                for task, answer in zip(chosen, driver.answer(llama, asked), strict=True):
                    text = b"".join(token.text for token in answer.tokens).decode(errors="replace").strip()
                    right += (good := bool(task[3](text)))
                    print("right" if good else "WRONG", repr(text), file=sys.stderr, flush=True)
                print(f"{model.name}, {kind}: {right} of {len(chosen)}", flush=True)
