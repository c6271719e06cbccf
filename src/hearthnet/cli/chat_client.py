"""A conversation in the terminal, as one more client of a running gateway."""

import http.client
import json
import re
import secrets
import sys
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from threading import Event, Thread
from typing import Any

from hearthnet.cli.terminal import note, printable, set_status
from hearthnet.node.client import meant_for, request

# An answer may take any time: the gateway keeps its deadline. All else waits at most for a page of verdicts.
_QUICK_SECONDS = 15.0
_WATCH_SECONDS = 1.0
_TAG = "Hearthnet-Tag"

_HELP = "/new starts over, Ctrl-C stops an answer, and /exit or Ctrl-D leaves."
_LOST = "the connection was lost before the answer was complete"

_AUDITS = {
    "not_drawn": "not drawn for audit",
    "pending": "audit pending",
    "undecided": "audit undecided: too few jurors replied",
    "passed": "audit passed",
    "failed": "audit FAILED",
}


class ChatError(Exception):
    """No complete answer came. The message says why."""


class _NotKeptError(ChatError):
    """The gateway has forgotten what was asked for."""


@dataclass
class _Turn:
    id: str
    question: str
    answer: str
    hosts: list[str]
    audit: str
    ledger_time: int
    """No verdict up to this time counts against it."""
    ban: str = ""
    """What became of one of its hosts, for wrong answers."""
    current: bool = True
    """Whether it came after the last /new."""


class Chat:
    """Answers go to standard output, and everything else to standard error."""

    def __init__(
        self, url: str, api_key: str, model: str | None, system: str | None, audit: bool, node: bytes = b""
    ) -> None:
        self._url = url
        self._api_key = api_key
        self._headers = meant_for(node) | ({"Hearthnet-Audit": "always"} if audit else {})
        self._system = [{"role": "system", "content": system}] if system else []
        self._turns: list[_Turn] = []
        self.model = self._choose_model(model)

    def converse(self, read_line: Callable[[str], str]) -> None:
        note(f"Chatting with {self.model}. {_HELP}")
        for news in (each for each in self._get("/status")["problems"] if each["cause"] == "upgrade"):
            note(f"{news['text']} {news['remedy']} {news['command']}")
        while True:
            try:
                # The user may act on an answer without asking again. The watcher alone has the turns now.
                with _meanwhile(self._watch_audits):
                    question = read_line("\n> ").strip()
            except (EOFError, KeyboardInterrupt):
                print()
                break
            try:
                if question in ("/exit", "/quit"):
                    break
                if question == "/new":
                    for turn in self._turns:
                        turn.current = False
                elif re.fullmatch(r"/[a-z?]*", question):
                    note(_HELP)
                elif question:
                    self.ask(question)
            except ChatError as error:
                note(f"FAILED: {error}")
                note("This answer is left out of the conversation, with your question.")
            except KeyboardInterrupt:
                note("Stopped. This answer is left out of the conversation, with your question.")
        try:
            self._forget_disproved()
        except ChatError as error:
            note(f"The last answers may have been disproved since: {error}")

    def _watch_audits(self) -> None:
        if any(turn.audit == "pending" for turn in self._turns):
            self._forget_disproved()

    def _show_progress(self) -> None:
        set_status(self._get(f"/hearthnet/queries/{self._headers[_TAG]}").get("progress", ""))

    def text_of(self, file: bytes) -> str:
        if not file.startswith(b"%PDF-"):
            return file.decode("utf-8-sig")
        with self._request("/hearthnet/text", file) as reply:
            return str(json.load(reply)["text"])

    def ask(self, question: str) -> None:
        began = self._get("/hearthnet/network")["ledger_time"]
        self._forget_disproved()
        messages = list(self._system)
        for turn in (each for each in self._turns if each.current):
            messages += [
                {"role": "user", "content": turn.question},
                {"role": "assistant", "content": turn.answer},
            ]
        body = {
            "model": self.model,
            "messages": [*messages, {"role": "user", "content": question}],
            "stream": True,
            "stream_options": {"include_usage": True},
        }
        answer = ""
        facts: dict[str, Any] = {}
        self._headers[_TAG] = secrets.token_hex(16)
        chunks, waiting = self._stream(body), ExitStack()
        if sys.stderr.isatty():
            waiting.callback(set_status, "")
            waiting.enter_context(_meanwhile(self._show_progress))
        try:
            for chunk in chunks:
                facts |= chunk
                for choice in chunk["choices"]:
                    facts |= choice
                    if text := choice["delta"].get("content"):
                        waiting.close()
                        answer += text
                        print(printable(text), end="", flush=True)
        finally:
            chunks.close()
            waiting.close()
            if answer:
                print(flush=True)
        origin = facts["hearthnet"]
        turn = _Turn(facts["id"], question, answer, origin["hosts"], origin["audit"], began)
        note(_summary(facts))
        with suppress(ChatError):  # A gateway that had just woken gave too early a time before.
            turn.ledger_time = self._get(f"/hearthnet/queries/{turn.id}").get("ledger_time", began)
        self._turns.append(turn)

    def _forget_disproved(self) -> None:
        self._note_bans()
        for turn in list(self._turns):
            name = f"the answer to {turn.question[:40]!r}"
            try:
                if turn.audit not in ("passed", "unknown"):
                    turn.audit = self._get(f"/hearthnet/queries/{turn.id}").get("audit", turn.audit)
            except _NotKeptError:
                if turn.audit == "pending":
                    note(f"The gateway no longer knows how the audit of {name} ended, so it is unchecked.")
                turn.audit = "unknown"
            if turn.audit == "failed":
                note(f"Jurors found {name} wrong, so it is forgotten, with that question.")
            elif turn.ban and turn.audit != "passed":
                note(f"The host of {name} was {turn.ban}, so it is forgotten, with that question.")
            else:
                continue
            self._turns.remove(turn)

    def _note_bans(self) -> None:
        if not (unchecked := [turn for turn in self._turns if turn.audit != "passed"]):
            return
        for ban in self._get(f"/hearthnet/bans?after={min(turn.ledger_time for turn in unchecked)}"):
            for turn in unchecked:
                if ban["time"] > turn.ledger_time and ban["host"] in turn.hosts:
                    turn.ban = ban["standing"]

    def _choose_model(self, wanted: str | None) -> str:
        listed = self._get("/v1/models")["data"]
        names = list(dict.fromkeys(str(each["display_name"]) for each in listed))  # An alias has its model's.
        if any(each["id"] == wanted for each in listed) or (wanted is None and len(names) == 1):
            return wanted or names[0]
        raise ChatError(
            f"choose one of the network's models with --model: {', '.join(names) or 'it has none'}"
        )

    def _stream(self, body: Any) -> Generator[dict[str, Any], None, None]:
        with self._request("/v1/chat/completions", body) as reply:
            for line in reply:
                if line == b"data: [DONE]\n":
                    return
                if line.startswith(b"data: ") and line.endswith(b"\n"):
                    chunk = json.loads(line.removeprefix(b"data: "))
                    if "error" in chunk:
                        raise ChatError(chunk["error"]["message"])
                    yield chunk
        raise ChatError(_LOST)

    def _get(self, path: str) -> Any:
        with self._request(path) as reply:
            return json.load(reply)

    @contextmanager
    def _request(self, path: str, body: Any = None) -> Iterator[http.client.HTTPResponse]:
        timeout = None if body else _QUICK_SECONDS
        try:
            with request(self._url + path, timeout, self._api_key, body, self._headers) as reply:
                if reply.status != http.client.OK:
                    fault = json.load(reply)["error"]
                    raise (_NotKeptError if fault.get("code") == "not_kept" else ChatError)(fault["message"])
                yield reply
        except (ValueError, KeyError) as error:
            raise ChatError(f"what answers at {self._url} is not a Hearthnet gateway") from error
        except OSError as error:
            absent = f"no gateway answers at {self._url} ({error}); start one with `hearthnet gateway`"
            raise ChatError(_LOST if body else absent) from error


@contextmanager
def _meanwhile(look: Callable[[], None]) -> Iterator[None]:
    def watch() -> None:
        while not done.wait(_WATCH_SECONDS):
            with suppress(ChatError):
                look()

    done = Event()
    (watcher := Thread(target=watch, daemon=True)).start()
    try:
        yield
    finally:
        done.set()
        watcher.join()


def _summary(facts: dict[str, Any]) -> str:
    usage = facts["usage"]
    parts = [
        "host " + ", ".join(host[:8] for host in facts["hearthnet"]["hosts"]),
        f"cache hit {usage['prompt_tokens_details']['cached_tokens']} of {usage['prompt_tokens']} tokens",
        _AUDITS[facts["hearthnet"]["audit"]],
    ]
    if facts["finish_reason"] == "length":
        parts.append("reached its length limit")
    return f"[{'; '.join(parts)}]"
