"""`hearthnet chat`: talk to the network through a running gateway."""

import argparse
import os
import re
import stat
import sys

from hearthnet.cli.chat_client import Chat, ChatError
from hearthnet.cli.options import add_dir
from hearthnet.cli.terminal import keyboard, note, printable
from hearthnet.node import system
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder

_URL = re.compile(
    r"(?P<scheme>https?://)?(?P<address>([\w.-]+|\[[0-9a-f:]+\])(:(?P<port>[0-9]{1,5}))?)(/v1)?/?"
)


def register(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "question", nargs="*", help="ask this and leave; a last - adds the text or PDF piped in"
    )
    add_dir(parser, "gateway")
    parser.add_argument("--url", help="the gateway, if not the folder's; HEARTHNET_API_KEY gives its key")
    parser.add_argument("--model", help="needed if the network has several")
    parser.add_argument("--system", metavar="TEXT", help="a system prompt")
    parser.add_argument("--audit", action="store_true", help="have jurors check each answer")


def run(args: argparse.Namespace) -> int:
    system.forbid_core_dumps()  # A core dump would put the conversation on a disk.
    try:
        url, key, node = _find_gateway(args)
        chat = Chat(url, key, args.model, args.system, args.audit, node)
        if args.question or not sys.stdin.isatty():
            chat.ask(_read_question(args.question, chat))
        else:
            _converse(chat)
    except ChatError as error:
        raise SetupError(printable(str(error))) from error
    return 0


def _converse(chat: Chat) -> None:
    # A single question should not wait for these imports.
    from hearthnet.gateway.api.app import PRIVACY_NOTICE

    note(PRIVACY_NOTICE)
    with keyboard() as read_line:
        chat.converse(read_line)


def _find_gateway(args: argparse.Namespace) -> tuple[str, str, bytes]:
    """Its URL, key and id, if known. The folder's key goes only to the folder's address."""
    key = os.environ.get("HEARTHNET_API_KEY", "")
    if not args.url:
        folder = Folder(args.dir)
        return f"http://{folder.config.http}", key or folder.config.api_key, folder.key.id
    if not (parts := _URL.fullmatch(args.url)) or int(parts["port"] or 0) > 65535:
        raise SetupError(f"--url must look like http://127.0.0.1:8470, not {args.url!r}")
    return (parts["scheme"] or "http://") + parts["address"], key, b""


def _is_redirected() -> bool:
    """Whether standard input is a pipe, a socket or a file, and not a terminal or the null device."""
    try:
        mode = os.fstat(sys.stdin.fileno()).st_mode if sys.stdin else 0
    except OSError:
        return False
    return stat.S_ISFIFO(mode) or stat.S_ISSOCK(mode) or stat.S_ISREG(mode)


def _read_question(words: list[str], chat: Chat) -> str:
    """A "-" stands for standard input only before or after the other words. Among them it is a minus."""
    asked = words[words[:1] == ["-"] : len(words) - (words[-1:] == ["-"])]
    question = " ".join(asked)
    if words and asked == words:
        if _is_redirected():
            note("What is piped in is not sent. To send it, end the question with a -.")
    else:
        try:
            question += "\n\n" + chat.text_of(sys.stdin.buffer.read())
        except UnicodeDecodeError:
            raise SetupError("what was piped in is no PDF or text in UTF-8; convert it first") from None
    if not question.strip():
        raise SetupError("there is no question; give one as an argument, or pipe it in")
    return question.strip()
