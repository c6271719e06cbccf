"""Reads PDFs in another process, one at a time, and keeps the last texts, since clients resend their files.

Parsers can't wait. So a body is parsed once to find its PDFs, and again when their texts are known.
"""

import asyncio
import os
import subprocess
import sys
from contextvars import ContextVar
from dataclasses import dataclass, field

import msgspec
from cachetools import LRUCache

from hearthnet.crypto.hashing import digest
from hearthnet.gateway.api.intake import Unreached
from hearthnet.models.request import MAX_REQUEST_BYTES, RequestError

MAGIC = b"%PDF-"
# Anthropic's words, on which Claude Code drops the file. Otherwise it sends it for ever.
REFUSAL = "Could not process PDF"

# The processor's time for one file.
MAX_SECONDS = 10
# How long a request's files may take with their turns. It is under the shortest default deadline.
PATIENCE_SECONDS = 20
_KEPT_CHARACTERS = 8 * MAX_REQUEST_BYTES
_TOO_MUCH = "it is damaged, or takes too much time or memory."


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
        self._turn = asyncio.Lock()
        self._kept = LRUCache[bytes, _Reading](_KEPT_CHARACTERS, lambda kept: len(kept.text) + 1024)

    async def texts(self, files: dict[str, bytes]) -> dict[str, str]:
        """Raises RequestError, or Unreached if it is worth asking again. What was read is then kept."""
        texts, room = {}, MAX_REQUEST_BYTES
        try:
            async with asyncio.timeout(PATIENCE_SECONDS):
                for param, data in files.items():
                    reading = await self._read(data)
                    if (room := room - len(reading.text)) < 0:
                        reading = _Reading(fault="with it, the files' text is longer than a prompt may be.")
                    if reading.fault:
                        raise RequestError(f"{REFUSAL} '{param}': {reading.fault}", param, "unreadable_file")
                    texts[param] = reading.text
        except OSError:  # Time ran out, or the system has no room for a process.
            raise Unreached from None
        return texts

    async def _read(self, data: bytes) -> _Reading:
        if (key := await asyncio.to_thread(digest, data)) not in self._kept:
            async with self._turn:
                if key not in self._kept:
                    self._kept[key] = await _run(data)
        return self._kept[key]


async def _run(data: bytes) -> _Reading:
    # Not the loop's own way, since uvloop forks, which takes as long as the gateway is large.
    child = subprocess.Popen(
        (sys.executable, "-Pm", f"{__package__}.pdf_text", str(MAX_SECONDS), str(MAX_REQUEST_BYTES)),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,  # It could quote the file, and a log is on a disk.
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
        start_new_session=True,  # A terminal's signal would have the file remembered as damaged.
    )
    try:
        said, _ = await asyncio.shield(asyncio.to_thread(child.communicate, data))
    finally:
        child.kill()
    return _Reading(fault=_TOO_MUCH) if child.returncode else msgspec.json.decode(said, type=_Reading)
