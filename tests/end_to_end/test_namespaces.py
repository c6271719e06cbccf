"""When the tests on network namespaces may skip themselves."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tests.end_to_end import namespaces


@pytest.mark.parametrize(
    ("ci", "user", "missing", "error", "outcome"),
    [
        ("true", 0, "nft", "", pytest.fail),
        ("true", 0, "", "Error: syntax error, unexpected string", pytest.fail),
        ("true", 0, "", "unshare failed: Operation not permitted", pytest.skip),
        ("true", 1000, "nft", "", pytest.skip),
        ("", 0, "nft", "", pytest.skip),
    ],
)
def test_ci_skips_only_where_rights_or_the_kernel_forbid(monkeypatch, ci, user, missing, error, outcome):
    monkeypatch.setattr(namespaces, "sys", SimpleNamespace(platform="linux"))
    monkeypatch.setattr(namespaces, "os", SimpleNamespace(geteuid=lambda: user, environ={"CI": ci}))
    monkeypatch.setattr(namespaces, "shutil", SimpleNamespace(which=lambda name: name != missing))
    trial = SimpleNamespace(returncode=bool(error), stderr=error)
    monkeypatch.setattr(namespaces, "subprocess", SimpleNamespace(run=Mock(return_value=trial)))
    with pytest.raises((pytest.fail.Exception, pytest.skip.Exception)) as raised:
        namespaces.require_namespaces()
    assert raised.type is outcome.Exception
