"""The file `secrets`: the last few of a private network's, newest first.

A relay or host keeps there what it was told as a member, and a gateway what its links brought. The ledger
says which one counts. So an old link that stays in a command does no harm, and nor does a damaged file.
"""

import logging
from contextlib import suppress

from hearthnet.crypto.signing import ID_BYTES, SigningKey
from hearthnet.node.errors import SetupError
from hearthnet.node.files import read_bytes, write_file
from hearthnet.node.folder import Folder
from hearthnet.overlay.keyring import Keyring

log = logging.getLogger(__name__)

# A recovery may give up a vote, and so bring back an earlier secret.
MAX_SECRETS = 8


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
    def save(secret: SigningKey) -> None:
        try:
            save_secret(folder, secret.seed)
        except SetupError as error:  # A member goes on without the file, and is told again at its next start.
            log.warning("Until this node is restarted, it can share no link: %s", error)

    keyring.keep_in(lambda: usable_secrets(folder), save)


def _seeds(folder: Folder) -> list[bytes]:
    data = b""
    with suppress(SetupError):
        data = read_bytes(folder.secrets_path)[: MAX_SECRETS * ID_BYTES]
    return [data[end - ID_BYTES : end] for end in range(ID_BYTES, len(data) + 1, ID_BYTES)]
