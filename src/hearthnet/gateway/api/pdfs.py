"""Reads PDFs in another process, one at a time, and keeps the last texts, since clients resend their files.

Parsers can't wait. So a body is parsed once to find its PDFs, and again when their texts are known.
"""

import asyncio
import os
import signal
import subprocess
import sys
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial

import msgspec
from cachetools import LRUCache

from hearthnet.crypto.hashing import digest
from hearthnet.gateway.api.intake import Unreached
from hearthnet.gateway.api.turns import Asker, Turns
from hearthnet.models.request import MAX_REQUEST_BYTES, RequestError

MAGIC = b"%PDF-"
# Anthropic's words, on which Claude Code drops the file. Otherwise it sends it for ever.
REFUSAL = "Could not process PDF"

# The processor's time for one file.
MAX_SECONDS = 10
# How long a request that states no deadline waits for its files. It is under the shortest default deadline.
PATIENCE_SECONDS = 20
# A reader gives way to other programs, so it may take far longer than its processor time. Or it is paused.
_LONGEST_SECONDS = 12 * MAX_SECONDS
_KEPT_CHARACTERS = 8 * MAX_REQUEST_BYTES
_TOO_MUCH = "it is damaged, or takes too much time or memory."
# How a file can end its reader: by the limit on time, or by a crash, as PDFium has at the limit on memory.
_CRASHES = {
    getattr(signal, f"SIG{name}", None) for name in ("XCPU", "SEGV", "BUS", "ILL", "FPE", "ABRT", "TRAP")
}
_WINDOWS_CRASHES = 0x8000_0000
# How the variables begin that Python needs to start. The others may hold the user's secrets.
_NEEDED = "PYTHON", "LD_", "DYLD_", "SYSTEMROOT", "WINDIR"


class _Reading(msgspec.Struct):
    text: str = ""
    fault: str = ""


@dataclass
class Found:
    """The PDFs of one body, by the fields that hold them."""

    files: dict[str, bytes] = field(default_factory=dict)
    texts: dict[str, str] = field(default_factory=dict)


FOUND = ContextVar[Found]("found")


class Pdfs:
    def __init__(self) -> None:
        self._turns = Turns()
        self._kept = LRUCache[bytes, _Reading](_KEPT_CHARACTERS, lambda kept: len(kept.text) + 1024)
        self._begun: dict[bytes, asyncio.Event] = {}
        """The file that is being read, and the end of that."""

    async def texts(self, files: dict[str, bytes], asker: Asker) -> dict[str, str]:
        """Raises RequestError, or Unreached if it is worth asking again. A reading that has begun is kept."""
        texts, room = {}, MAX_REQUEST_BYTES
        try:
            async with asyncio.timeout(PATIENCE_SECONDS if asker.until is None else None):
                for param, data in files.items():
                    if (key := await asyncio.to_thread(digest, data)) in self._begun:
                        await self._begun[key].wait()
                    reading = self._kept.get(key) or await self._turns.run(
                        asker, partial(self._read, key, data)
                    )
                    if (room := room - len(reading.text)) < 0:
                        reading = _Reading(fault="with it, the files' text is longer than a prompt may be.")
                    if reading.fault:
                        raise RequestError(f"{REFUSAL} '{param}': {reading.fault}", param, "unreadable_file")
                    texts[param] = reading.text
        except OSError:  # Time ran out, or the system has no room for a process.
            raise Unreached from None
        return texts

    async def _read(self, key: bytes, data: bytes) -> _Reading:
        self._begun[key] = asyncio.Event()
        try:
            if not (reading := self._kept.get(key) or await _run(data) or await _run(data)):
                raise Unreached
            self._kept[key] = reading
            return reading
        finally:
            self._begun.pop(key).set()


async def _run(data: bytes) -> _Reading | None:
    """None if the process ended for a cause that says nothing of the file, such as a kill."""
    # Not the loop's own way, since uvloop forks, which takes as long as the gateway is large.
    child = subprocess.Popen(
        (sys.executable, "-Pm", f"{__package__}.pdf_text", str(MAX_SECONDS), str(MAX_REQUEST_BYTES)),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,  # It could quote the file, and a log is on a disk.
        env={name: value for name, value in os.environ.items() if name.startswith(_NEEDED)}
        | {"PYTHONPATH": os.pathsep.join(sys.path)},
        start_new_session=True,  # A terminal's signal is for the gateway.
    )
    try:
        async with asyncio.timeout(_LONGEST_SECONDS):
            said, _ = await asyncio.shield(asyncio.to_thread(child.communicate, data))
    finally:
        child.kill()
    if said.endswith(b"\n"):
        return msgspec.json.decode(said, type=_Reading)
    crashed = -child.returncode in _CRASHES or child.returncode >= _WINDOWS_CRASHES
    return _Reading(fault=_TOO_MUCH) if crashed else None
