"""The file `secrets`: the last few of a private network's, newest first.

A relay or host keeps there what it was told as a member, and a gateway what its links brought. The ledger
says which one counts. So an old link that stays in a command does no harm, and nor does a damaged file.
"""

import logging
import threading
import time
from contextlib import suppress

from hearthnet.crypto.signing import ID_BYTES, SigningKey
from hearthnet.node.errors import SetupError
from hearthnet.node.files import read_bytes, write_file
from hearthnet.node.folder import Folder
from hearthnet.overlay.keyring import Keyring

log = logging.getLogger(__name__)

# A recovery may give up a vote, and so bring back an earlier secret.
MAX_SECRETS = 8
RETRY_SECONDS = 2.0


def own_nodes(folder: Folder) -> list[Folder]:
    """Those that may be members: this one, or the relay and host beside the folder `gateway`."""
    if folder.config.role != "gateway":
        return [folder]
    path = folder.path.absolute()
    return [Folder(path.with_name(role)) for role in ("relay", "host") if path.name == "gateway"]


def secrets_in(*folders: Folder) -> dict[bytes, SigningKey]:
    """By their keys."""
    return {key.id: key for folder in folders for key in map(SigningKey, _seeds(folder))}


def usable_secrets(folder: Folder) -> dict[bytes, SigningKey]:
    return secrets_in(folder, *own_nodes(folder))


def save_secret(folder: Folder, seed: bytes) -> None:
    if seed not in (seeds := _seeds(folder)):
        write_file(folder.secrets_path, b"".join([seed, *seeds][:MAX_SECRETS]), secret=True)


def attach_secrets(folder: Folder, keyring: Keyring) -> None:
    """A new secret is saved in a thread, since the disk may be slow or full. The node goes on meanwhile."""
    writing = threading.Lock()

    def insist(seed: bytes) -> None:
        with writing:
            try:
                save_secret(folder, seed)
            except SetupError as error:
                log.warning("Until it can save the new secret, this node can share no link: %s", error)
            while seed not in _seeds(folder):
                time.sleep(RETRY_SECONDS)
                with suppress(SetupError):
                    save_secret(folder, seed)

    def save(secret: SigningKey) -> None:
        threading.Thread(target=insist, args=(secret.seed,), daemon=True).start()

    keyring.keep_in(lambda: usable_secrets(folder), save)


def _seeds(folder: Folder) -> list[bytes]:
    data = b""
    with suppress(SetupError):
        data = read_bytes(folder.secrets_path)[: MAX_SECRETS * ID_BYTES]
    return [data[end - ID_BYTES : end] for end in range(ID_BYTES, len(data) + 1, ID_BYTES)]
