"""A node saves a private network's new secret off its loop, and until it succeeds."""

import threading
from unittest.mock import Mock

import pytest

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.devnet import wait_for
from hearthnet.node import secrets_file
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder

pytestmark = pytest.mark.real


def test_a_secret_is_saved_once_the_disk_has_room_and_the_loop_never_waits_for_it(tmp_path, monkeypatch):
    write, writers = secrets_file.write_file, []

    def full_at_first(*arguments, **options):
        writers.append(threading.current_thread())
        if len(writers) < 3:
            raise SetupError("no space left")
        write(*arguments, **options)

    monkeypatch.setattr(secrets_file, "write_file", full_at_first)
    monkeypatch.setattr(secrets_file, "RETRY_SECONDS", 0, raising=False)
    folder, keyring, secret = Folder(tmp_path), Mock(), SigningKey(bytes(32))
    secrets_file.attach_secrets(folder, keyring)
    keyring.keep_in.call_args.args[1](secret)
    assert threading.current_thread() not in writers
    wait_for(lambda: secret.id in secrets_file.secrets_in(folder), 60, "the secret")
