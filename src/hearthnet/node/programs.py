"""The later releases that a node's owner has installed: naming one, trying it, and giving way to it.

Invariants:
1. Only a path from the folder's `programs` runs, and only the owner's command writes that. The network gives
   no more than a release's number.
2. A rehearsal is on a copy that has keys and secrets of its own, so the node's are never copied.
3. The folder's `release` never goes down, and no earlier program runs the node again.

Old commands go on reading these two files and calling `hearthnet rehearse`, so no release may change them.
"""

import asyncio
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from hearthnet import RELEASE
from hearthnet.crypto.signing import SigningKey
from hearthnet.net.sqlite_file import StoreError, copy_store
from hearthnet.node.condition import Cause, Problem, command
from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists, read_json, read_text, write_file, write_json, write_key
from hearthnet.node.folder import Folder
from hearthnet.node.lock import editing, holding
from hearthnet.node.system import is_anothers
from hearthnet.releases import is_later, is_release

# Enough to replay the largest ledger on a busy machine, and to test a large model without its GPU.
RUN_SECONDS, TRIAL_SECONDS = 300.0, 1800.0
_POLL_SECONDS = 0.1
# How much of the end of a program's output is read.
_OUTPUT_BYTES = 1000
_COPY = "rehearsal-"
# Locked while its copy is in use. The program that is tried takes the copy's own lock.
_IN_USE = ".trial"
_SECRETS = ("*.key", "invitation", "secrets")
# Names the release that this process was started as. If it is an earlier one, its program was overwritten.
_STARTED_AS = "HEARTHNET_STARTED_AS"


def named(folder: Folder) -> dict[str, str]:
    """Paths by release."""
    if not exists(path := folder.programs_path):
        return {}
    if is_anothers(path):
        raise SetupError(f"{path} is another user's, so its programs are not run; run this as that user")
    return read_json(path, dict[str, str], "a list of programs; delete it, and name them again")


def name(folder: Folder, release: str, program: str) -> None:
    with editing(folder.programs_path):
        write_json(folder.programs_path, named(folder) | {release: program}, secret=True)


def inherit(folder: Folder, other: Folder) -> None:
    """Give a new node what its owner has named for another in the same network, and that one's release."""
    for release, program in named(other).items():
        if release not in named(folder):
            name(folder, release, program)
    if not is_later(release := switched_to(other), RELEASE):  # Or it runs on to learn that for itself.
        note_switch(folder, release)


def switched_to(folder: Folder) -> str:
    """The last release to which the node has seen its network switch, if any."""
    if not exists(path := folder.release_path):
        return ""
    if not is_release(release := read_text(path).strip()):
        raise SetupError(f"{path} is damaged; delete it, and start the release that the network runs")
    return release


def note_switch(folder: Folder, release: str) -> None:
    if is_later(release, switched_to(folder)):
        write_file(folder.release_path, f"{release}\n".encode())


def to_install(folder: Folder, release: str) -> tuple[str, str]:
    """A remedy and its command."""
    remedy = (
        f"Install release {release} beside this one, and name it. Without --dir, that covers all your nodes:"
    )
    return remedy, command(folder, "upgrade", "PROGRAM")


def outdated(folder: Folder, release: str, trouble: str = "") -> Problem:
    text = f"The network has switched to release {release}, and this node runs {RELEASE}.{trouble}"
    return Problem(Cause.OUTDATED, text, *to_install(folder, release))


def hand_over(folder: Folder, words: Sequence[str], told: Mapping[str, str] = {}) -> None:
    """Become the network's release, with this command line. It returns only if that can't be started."""
    release = switched_to(folder)
    if (program := named(folder).get(release)) and os.environ.pop(_STARTED_AS, "") != release:
        with suppress(OSError):  # The log's disk may be full.
            sys.stdout.flush()
        with suppress(OSError):
            os.execve(program, [program, *words], {**os.environ, **told, _STARTED_AS: release})


async def rehearse(folder: Folder, program: str, words: Sequence[str] = ()) -> str:
    """The program's release. Raises SetupError unless it starts on a copy, and takes this command line."""
    try:
        with tempfile.TemporaryDirectory(prefix=_COPY, dir=folder.path) as copy, holding(Path(copy, _IN_USE)):
            await asyncio.to_thread(_copy, folder, Folder(Path(copy)))
            release = await _run(program, TRIAL_SECONDS, "copy", copy, *words)
    except (OSError, StoreError) as error:
        raise SetupError(f"can't try {program} on a copy of {folder.path}: {error}") from error
    if not is_release(release):
        raise SetupError(f"{program} is no release of Hearthnet")
    return release


async def look_ahead(folder: Folder, program: str) -> str:
    """The network's release, as far as this program can prove it from the folder's checkpoint."""
    with suppress(OSError, SetupError):
        return await _run(program, RUN_SECONDS, "look", str(folder.path))
    return ""


def remove_copies(folder: Folder) -> None:
    """Those that a kill has left."""
    for copy in folder.path.glob(f"{_COPY}{'[a-z0-9_]' * 8}"):  # As `tempfile` names them.
        if os.path.isfile(Folder(copy).config_path):
            with suppress(OSError), holding(copy / _IN_USE) as unused:
                if unused:
                    shutil.rmtree(copy, ignore_errors=True)


def _copy(folder: Folder, copy: Folder) -> None:
    """Links are followed, so that nothing which is written there reaches an original."""
    keys = [path.name for path in (folder.key_path, folder.operator_path) if exists(path)]
    # Drafts come and go. Closing any descriptor of the store would drop this process's locks on it.
    apart = shutil.ignore_patterns(*_SECRETS, ".*", f"{_COPY}*", f"{folder.store_path.name}*", "lock")
    shutil.copytree(folder.path, copy.path, ignore=apart, dirs_exist_ok=True)
    copy.path.chmod(0o700)
    for key in keys:
        write_key(copy.path / key, SigningKey(os.urandom(32)), durable=False)
    if exists(folder.secrets_path):
        write_file(copy.secrets_path, os.urandom(32), durable=False)
    if invitation := folder.invitation:
        copy.write_invitation(os.urandom(len(invitation)), durable=False)
    copy_store(folder.store_path, copy.store_path)


async def _run(program: str, seconds: float, *words: str) -> str:
    """The last line that `hearthnet rehearse` prints."""
    with tempfile.TemporaryFile() as output:
        line = [program, "rehearse", *words]
        process = subprocess.Popen(line, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        try:
            async with asyncio.timeout(seconds):
                while process.poll() is None:
                    await asyncio.sleep(_POLL_SECONDS)
        except TimeoutError:
            raise SetupError(f"{program} did not finish within {seconds:.0f} s") from None
        finally:
            process.kill()
            process.wait()
        output.seek(max(0, output.seek(0, os.SEEK_END) - _OUTPUT_BYTES))
        last = output.read().decode(errors="replace").strip().rpartition("\n")[2]
    if process.returncode:
        raise SetupError(f"{program} can't start on this node's folder: {last or 'it said nothing'}")
    return last
