"""Tries grammars in a helper process, before a host compiles them itself.

`shapes.py` keeps grammars small. But llguidance's own limits leave gaps: a grammar can keep it busy for
seconds, or overflow its stack. Neither can be stopped or survived within a process.

Run as a script, this file is the helper. It imports nothing of Hearthnet's, so that it starts quickly.
"""

import json
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from weakref import finalize

from llguidance import LLMatcher, LLParserLimits, LLTokenizer

# A host's threads have several times as much, so that what fits here fits there.
STACK_BYTES = 4 << 20
_WATCH_SECONDS = 0.01
# How much longer than its CPU time a helper is waited for. One that is stopped or starved is then ended.
GRACE_SECONDS = 5.0
# What a matcher may keep of the texts that it has tried, at about 600 bytes each.
MAX_LEXER_STATES = 50_000
# What one mask may build of them, in about 0.15 s. The first within a thousand keys needs a third of it.
MAX_LEXER_FUEL = 2_000_000
# The helper's exit status when its CPU time is spent.
_OUT_OF_TIME = 3


class TooCostly(Exception):
    """The grammars used up their time, or crashed the compiler. Another machine might manage them."""


class OutOfTime(TooCostly):
    """They used up their CPU time. A helper that is starved, killed or can't start doesn't show that."""


def matcher(tokenizer: LLTokenizer, rules: str, written: int = 0) -> LLMatcher:
    """It has room to be led through `written` bytes, each of which may take a state."""
    limits = LLParserLimits(
        max_lexer_states=MAX_LEXER_STATES + written, step_lexer_fuel=MAX_LEXER_FUEL, verbose_errors=False
    )
    return LLMatcher(tokenizer, LLMatcher.grammar_from_lark(rules), log_level=0, limits=limits)


class Trial:
    def __init__(self) -> None:
        self.seconds = 0.0
        """The CPU time that is left for calls to `fault`."""
        self._start()

    def fault(self, rules: str) -> str:
        """Why the rules can't be enforced, or nothing. Raises TooCostly."""
        watchdog = threading.Timer(self.seconds + GRACE_SECONDS, lambda: self._helper.kill())
        watchdog.start()
        try:
            if self._helper.poll() is not None:
                self.close()
                self._start()
            assert self._helper.stdin and self._helper.stdout
            print(json.dumps([rules, self.seconds]), file=self._helper.stdin, flush=True)
            fault, self.seconds = json.loads(self._helper.stdout.readline())
        except OSError:
            self.close()
            raise TooCostly from None
        except ValueError:
            self.close()
            raise (OutOfTime if self._helper.returncode == _OUT_OF_TIME else TooCostly) from None
        finally:
            watchdog.cancel()
        return str(fault)

    def _start(self) -> None:
        pipe = subprocess.PIPE
        self._helper = subprocess.Popen(
            [sys.executable, "-P", __file__], stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL, text=True
        )
        self.close = finalize(self, _end, self._helper)


def _end(helper: "subprocess.Popen[str]") -> None:
    helper.kill()
    helper.communicate()


def _serve() -> None:
    """llguidance compiles without the GIL, so this thread can watch the clock."""
    threading.stack_size(STACK_BYTES)
    tokenizer, worker = LLTokenizer("byte"), ThreadPoolExecutor(1)

    def answer(rules: str, seconds: float) -> None:
        end = time.process_time() + seconds
        fault = worker.submit(lambda: matcher(tokenizer, rules).get_error().partition("\n")[0][:200])
        while not wait([fault], _WATCH_SECONDS).done and time.process_time() < end:
            pass
        if (left := end - time.process_time()) <= 0:
            os._exit(_OUT_OF_TIME)
        print(json.dumps([fault.result(), left]), flush=True)

    # No variable keeps a user's schema between requests. The end of the input ends the process, by an error.
    while True:
        answer(*json.loads(sys.stdin.readline()))


if __name__ == "__main__":
    _serve()
