"""Keeps the process that reads PDFs from sockets and from the user's files, as far as the kernel allows.

On Linux, Landlock leaves it only fonts and Python's library to read, and a seccomp filter refuses sockets.
A kernel that lacks either refuses the call, and the file is read without it.
"""

import ctypes
import os
import struct
import sys
from contextlib import suppress

# PDFium looks for fonts in the first three. Python loads its codecs late.
_READABLE = "/usr/share/fonts", "/usr/local/share/fonts", "/usr/share/X11/fonts", os.path.dirname(os.__file__)

_PR_SET_SECCOMP, _PR_SET_NO_NEW_PRIVS, _SECCOMP_FILTER = 22, 38, 2
# Landlock's calls have these numbers on both kinds of processor.
_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446
_ASK_VERSION, _PATH_BENEATH, _READ = 1, 1, 0b1100
# How many rights over files its first versions know.
_RIGHTS = {1: 13, 2: 14, 3: 15}
# For each processor, its number in seccomp, and the calls `socket`, `socketpair` and `io_uring_setup`.
_SOCKET_CALLS = {"x86_64": (0xC000003E, 41, 53, 425), "aarch64": (0xC00000B7, 198, 199, 425)}
# The filter's instructions, and its two verdicts. Calls from the x32 table have numbers from the last on.
_LOAD, _IF_EQUAL, _IF_AT_LEAST, _RETURN = 0x20, 0x15, 0x35, 0x06
_ALLOW, _REFUSE, _X32 = 0x7FFF0000, 0x50001, 0x40000000


def confine() -> None:
    if (
        sys.platform != "linux"
        or sys.maxsize < 1 << 32
        or not (calls := _SOCKET_CALLS.get(os.uname().machine))
    ):
        return
    libc = ctypes.CDLL(None)
    libc.prctl(*_longs(_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
    processor, *refused = calls
    steps = [(_LOAD, 0, 0, 4), (_IF_EQUAL, 1, 0, processor), (_RETURN, 0, 0, _REFUSE), (_LOAD, 0, 0, 0)]
    for test, number in [(_IF_AT_LEAST, _X32), *((_IF_EQUAL, each) for each in refused)]:
        steps += (test, 0, 1, number), (_RETURN, 0, 0, _REFUSE)
    steps.append((_RETURN, 0, 0, _ALLOW))
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in steps))
    libc.prctl(
        *_longs(_PR_SET_SECCOMP, _SECCOMP_FILTER, struct.pack("HP", len(steps), ctypes.addressof(program)))
    )

    if (version := libc.syscall(*_longs(_CREATE_RULESET, 0, 0, _ASK_VERSION))) > 0:
        handled = struct.pack("Q", (1 << _RIGHTS[min(version, 3)]) - 1)
        rules = libc.syscall(*_longs(_CREATE_RULESET, handled, len(handled), 0))
        for path in _READABLE:
            with suppress(OSError):
                rule = struct.pack("=Qi", _READ, os.open(path, os.O_PATH))
                libc.syscall(*_longs(_ADD_RULE, rules, _PATH_BENEATH, rule, 0))
        libc.syscall(*_longs(_RESTRICT_SELF, rules, 0))


def _longs(*arguments: int | bytes) -> list[object]:
    """These calls take whole registers, and ctypes would fill only half of one."""
    return [ctypes.c_long(each) if isinstance(each, int) else each for each in arguments]
