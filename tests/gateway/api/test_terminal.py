"""`hearthnet chat` shows a host's text as text, and never shows a failed answer as complete."""

import contextlib
import io
import os
import socket
import subprocess
import sys
import threading
import time

import pytest
from msgspec.structs import replace

from hearthnet.cli import chat_client
from hearthnet.cli.chat_client import Chat, ChatError
from hearthnet.cli.main import main
from hearthnet.gateway.outcome import AuditState, Claim
from hearthnet.gateway.refusals import NO_LEASE
from hearthnet.gateway.web import queries
from hearthnet.ledger.records import UNANSWERED_PROBES, Standing, Verdict
from hearthnet.node.files import ensure_key
from tests.gateway.api.front import HOST, LOST, MODEL, complete, sleep_through_a_ban
from tests.gateway.api.test_pdfs import SCAN, pdf, says

pytestmark = pytest.mark.real


@pytest.fixture(autouse=True)
def piped(monkeypatch):
    def pipe(data: bytes) -> None:
        monkeypatch.setattr("sys.stdin", io.TextIOWrapper(io.BytesIO(data)))

    pipe(b"")
    return pipe


def test_one_question_gives_the_answer_on_stdout_and_its_facts_on_stderr(front, piped, capsys):
    piped("\ufeffdé jà vu\n".encode())
    assert main(["chat", "--url", f"{front.url}/v1/", "--audit", "Translate", "this:", "-"]) == 0
    out, err = capsys.readouterr()
    assert out == "Hello, world.\n"
    assert err == f"[host {HOST.hex()[:8]}; cache hit 64 of 100 tokens; not drawn for audit]\n"
    (query,) = front.gateway.queries
    assert query.request.messages[0].content == "Translate this:\n\ndé jà vu" and query.options.audit_always


def test_a_minus_among_the_words_is_sent_and_input_that_is_not_sent_is_named(
    front, monkeypatch, tmp_path, capsys
):
    (notes := tmp_path / "notes.txt").write_text("Pelican")
    with notes.open() as redirected:
        monkeypatch.setattr("sys.stdin", redirected)
        assert main(["chat", "--url", front.url, "What", "is", "25", "-", "13"]) == 0
        assert "is not sent" in capsys.readouterr().err
        assert main(["chat", "--url", front.url, "-", "25", "-", "13"]) == 0
        assert "is not sent" not in capsys.readouterr().err
    asked = [each.request.messages[0].content for each in front.gateway.queries]
    assert asked == ["What is 25 - 13", "25 - 13\n\nPelican"]


@pytest.mark.parametrize("key", ["secret", "sécret", "ключ"])
def test_the_folder_gives_the_address_and_key(open_front, tmp_path, capsys, key):
    front = open_front(api_key=key)
    settings = f'role="gateway"\nhttp="127.0.0.1:{front.port}"\napi_key="{key}"'
    (tmp_path / "config.toml").write_text(settings, encoding="utf-8")
    ensure_key(tmp_path / "node.key")
    assert main(["chat", "--dir", str(tmp_path), "Hi"]) == 0
    assert main(["chat", "--url", front.url, "Hi"]) == 1
    assert "api_key" in capsys.readouterr().err


def test_a_host_can_not_drive_the_terminal(front, capsys):
    front.play("a\x1b]52;c;AA==\x07\x9b2J\r\n\tb\u202e\x08", complete())
    main(["chat", "--url", front.url, "Hi"])
    assert capsys.readouterr().out == "a\\x1b]52;c;AA==\\x07\\x9b2J\n\tb\\u202e\\x08\n"


def test_a_failed_answer_is_an_error(front, capsys):
    front.play("half an ans", LOST)
    assert main(["chat", "--url", front.url, "Hi"]) == 1
    assert capsys.readouterr().err == f"hearthnet: {LOST.message}\n"


def test_failed_and_disproved_answers_leave_the_conversation(front, monkeypatch, capsys):
    doubtful = complete(audit=AuditState.PENDING)

    def user():
        for question, script in [
            ("one", ["good", complete()]),
            ("two", ["bad", doubtful]),
            ("three", ["ha", LOST]),
        ]:
            front.play(*script)
            yield question
        doubtful.audit = AuditState.FAILED
        yield from ["four", "/help", "/new", "five"]
        raise EOFError

    lines = user()
    Chat(front.url, "", None, "Be brief.", audit=False).converse(lambda prompt: next(lines))
    sent = [[message.content for message in query.request.messages] for query in front.gateway.queries]
    assert sent[3:] == [["Be brief.", "one", "good", "four"], ["Be brief.", "five"]]
    said = capsys.readouterr().err
    assert "Jurors found the answer to 'two' wrong" in said
    assert f"FAILED: {LOST.message}\nThis answer is left out of the conversation, with your question." in said


def history_after(front, ending, meanwhile):
    """What the second question carries."""
    chat = Chat(front.url, "", None, None, audit=False)
    front.play("first", ending)
    chat.ask("one")
    front.play("later", complete())
    meanwhile()
    chat.ask("two")
    return [message.content for message in front.gateway.queries[-1].request.messages[:-1]]


def test_a_failed_audit_is_noticed_however_many_queries_other_programs_ask(front, capsys, monkeypatch):
    monkeypatch.setattr(queries, "MAX_DOUBTED", 2)
    doubtful = complete(audit=AuditState.PENDING)

    def meanwhile():
        doubtful.audit = AuditState.FAILED
        for _ in range(2 * queries.MAX_QUERIES):
            front.chat().read()

    assert history_after(front, doubtful, meanwhile) == []
    assert "Jurors found the answer to 'one' wrong" in capsys.readouterr().err


def test_an_audit_that_a_restart_lost_is_said_to_be_unknown(front, capsys):
    history_after(front, complete(audit=AuditState.PENDING), lambda: (front.stop(), front.start()))
    assert "no longer knows how the audit of the answer to 'one' ended" in capsys.readouterr().err


@pytest.mark.parametrize(("reason", "history"), [("Wrong.", []), (UNANSWERED_PROBES, ["one", "first"])])
def test_only_a_suspension_for_wrong_answers_takes_an_unchecked_one_out(front, reason, history):
    verdict = Verdict(1, HOST, Standing.SUSPENDED, 0, 1, reason)
    assert history_after(front, complete(), lambda: front.gateway.ledger.judge(verdict)) == history


def test_a_ban_that_is_over_before_the_next_question_takes_an_unchecked_answer_out(front):
    def meanwhile():
        front.gateway.ledger.judge(Verdict(1, HOST, Standing.SUSPENDED, 0, 1, "Wrong."))
        front.gateway.ledger.judge(Verdict(2, HOST, Standing.VERIFIED, 0, 2, "Verified."))

    assert history_after(front, complete(), meanwhile) == []


def test_a_suspension_for_silence_takes_no_answer_out_after_a_snapshot(front):
    def meanwhile():
        front.gateway.ledger.judge(Verdict(1, HOST, Standing.SUSPENDED, 0, 1, UNANSWERED_PROBES))
        for watcher in front.gateway.ledger._watchers:
            watcher(None)

    assert history_after(front, complete(), meanwhile) == ["one", "first"]


def test_a_ban_that_was_over_before_an_answer_leaves_it_in(front):
    front.gateway.ledger.judge(Verdict(1, HOST, Standing.SUSPENDED, 0, 1, "Wrong."))
    verified = Verdict(2, HOST, Standing.VERIFIED, 0, 2, "Verified.")
    front.gateway.ledger.judge(verified)
    later = replace(verified, seq=3)
    assert history_after(front, complete(), lambda: front.gateway.ledger.judge(later)) == ["one", "first"]


def test_a_ban_counts_though_a_recovery_has_freed_its_number(front):
    def meanwhile():
        ledger.forfeit()
        ledger.judge(Verdict(1, HOST, Standing.SUSPENDED, 0, 2, "Wrong."))

    ledger = front.gateway.ledger
    ledger.judge(Verdict(1, b"a stranger", Standing.DROPPED, 0, 1, "Wrong."))
    assert history_after(front, complete(), meanwhile) == []


def test_a_ban_that_a_gateway_slept_through_takes_no_later_answer_out(front):
    sleep_through_a_ban(front.gateway)
    assert history_after(front, complete(), lambda: None) == ["one", "first"]


def test_a_gateway_that_has_just_woken_is_asked_for_the_bans_that_it_slept_through(front):
    def meanwhile():
        front.gateway.ledger.leased = lambda: False
        front.gateway.ledger.saved.append(Verdict(1, HOST, Standing.DROPPED, 0, 1, "Wrong."))

    assert history_after(front, complete(), meanwhile) == []


def test_no_unchecked_answer_is_sent_on_while_the_verdicts_since_cannot_be_had(front):
    def meanwhile():
        front.gateway.ledger.judge(Verdict(1, HOST, Standing.SUSPENDED, 0, 1, "Wrong."))
        front.gateway.ledger.reachable = False
        front.gateway.cause = NO_LEASE

    with pytest.raises(ChatError, match=NO_LEASE.message):
        history_after(front, complete(), meanwhile)
    assert len(front.gateway.queries) == 1


def test_a_gateway_names_its_outage_before_the_chat_takes_it_for_absent(front):
    allowed = []

    def meanwhile():
        front.gateway.cause = NO_LEASE
        front.gateway.pauses_while_cut_off = lambda seconds: allowed.append(seconds) or []

    with pytest.raises(ChatError, match=NO_LEASE.message):
        history_after(front, complete(), meanwhile)
    assert allowed and max(allowed) < chat_client._QUICK_SECONDS


def test_a_crash_of_the_chat_leaves_no_core_dump(front):
    program = """
import resource, sys
from hearthnet.cli.main import main
calls = []
resource.setrlimit = lambda *limit: calls.append(limit)
main(["chat", "--url", sys.argv[1], "Hi"])
sys.exit((resource.RLIMIT_CORE, (0, 0)) not in calls)"""
    assert subprocess.run([sys.executable, "-c", program, front.url], check=False).returncode == 0


@pytest.mark.parametrize("last", [["/exit"], ["/new", "/exit"], []], ids=["exit", "new", "at the prompt"])
def test_the_last_answer_is_flagged_without_another_question(front, monkeypatch, last):
    def user():
        front.play("bad", doubtful := complete(audit=AuditState.PENDING))
        yield "one"
        doubtful.audit = AuditState.FAILED
        yield from last
        assert flagged.wait(30)
        raise EOFError

    lines, flagged = user(), threading.Event()
    monkeypatch.setattr(chat_client, "note", lambda text: "'one' wrong" in text and flagged.set())
    Chat(front.url, "", None, None, audit=False).converse(lambda prompt: next(lines))
    assert flagged.is_set()


def test_a_closed_standard_input_is_no_error_and_a_socket_is_named(front, monkeypatch, capsys):
    ours, theirs = socket.socketpair()
    with ours, theirs:
        for stdin in None, theirs:
            monkeypatch.setattr("sys.stdin", stdin)
            assert main(["chat", "--url", front.url, "Hi"]) == 0
            assert ("is not sent" in capsys.readouterr().err) is bool(stdin)


def test_a_long_paste_is_asked_whole_though_the_answers_are_piped(front):
    ours, theirs = os.openpty()
    question, words = "word " * 2000 + "end", [sys.executable, "-m", "hearthnet", "chat", "--url", front.url]
    with subprocess.Popen(words, stdin=theirs, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as chat:
        os.close(theirs)
        screen = threading.Thread(target=drain, args=[ours])
        screen.start()
        while b"Chatting with" not in chat.stderr.readline():
            assert chat.poll() is None
        os.write(ours, f"{question}\n/exit\n".encode())
        assert chat.stdout.read() == b"Hello, world.\n"
    screen.join()
    os.close(ours)
    assert [query.request.messages[0].content for query in front.gateway.queries] == [question]


def test_what_is_typed_is_shown_though_the_terminal_is_open_only_for_reading(front):
    ours, theirs = os.openpty()
    words, keys = [sys.executable, "-m", "hearthnet", "chat", "--url", front.url], os.ttyname(theirs)
    with (
        open(os.open(keys, os.O_RDONLY | os.O_NOCTTY)) as stdin,
        subprocess.Popen(words, stdin=stdin, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as chat,
    ):
        while b"Chatting with" not in chat.stderr.readline():
            assert chat.poll() is None
        time.sleep(0.5)  # Until readline begins, the terminal shows what is typed by itself.
        os.write(ours, b"/exit\n")
    os.write(theirs, b".")
    shown = b""
    while not shown.endswith(b"."):
        shown += os.read(ours, 65536)
    os.close(ours)
    os.close(theirs)
    assert b"/exit" in shown


def drain(terminal):
    with contextlib.suppress(OSError):  # Linux ends a terminal's output with an error.
        while os.read(terminal, 65536):
            pass


def test_an_alias_is_not_taken_for_a_second_model(open_front):
    front = open_front(aliases=(f"gpt-4o={MODEL}",))
    assert main(["chat", "--url", front.url, "Hi"]) == 0


def test_a_terminal_shows_a_long_reading_until_the_text_begins(front, monkeypatch, capsys):
    read, show = threading.Event(), chat_client.set_status

    def watch(text):
        show(text)
        front.gateway.queries[0].claimed = Claim(75, 3280)
        if "reading" in text:
            read.set()

    monkeypatch.setattr(chat_client, "set_status", watch)
    monkeypatch.setattr(sys.stderr, "isatty", lambda: True)
    front.play(read, "Done.", complete())
    assert main(["chat", "--url", front.url, "Hi"]) == 0
    out, err = capsys.readouterr()
    *_, shown, last = err.split("\r\x1b[K")
    assert out == "Done.\n" and "the host expects 75 s for 3,280 tokens" in shown and "reading" not in last


def test_a_piped_pdf_is_read_or_refused(front, piped, capsys):
    piped(pdf(says("Green")))
    assert main(["chat", "--url", front.url, "Why?", "-"]) == 0
    piped(pdf(SCAN))
    assert main(["chat", "--url", front.url, "Why?", "-"]) == 1 and "is a scan" in capsys.readouterr().err
    assert [each.request.messages[0].content for each in front.gateway.queries] == ["Why?\n\n[Page 1]\nGreen"]
