"""A mistyped argument gets a message, and no traceback."""

import sys

import pytest

from hearthnet.cli import options
from hearthnet.cli.main import main, parser_for
from hearthnet.node.errors import SetupError

HUGE = 10**23


def test_upgrade_names_a_folder_that_is_missing(tmp_path, capsys):
    assert main(["upgrade", "--dir", str(tmp_path / "missing"), sys.executable]) == 1
    assert f"{tmp_path / 'missing'} does not exist" in capsys.readouterr().err


@pytest.mark.parametrize("line", ["invite --quota", "shrink --hosts", "shrink --relays"])
def test_a_count_that_no_message_could_hold_is_refused(line, capsys):
    words = ["network", *line.split(), str(HUGE)]
    with pytest.raises(SystemExit):
        parser_for(words).parse_args(words)
    assert "is too large" in capsys.readouterr().err


@pytest.mark.parametrize("value", [HUGE, -HUGE, str(HUGE), 1e23])
def test_a_parameter_that_no_genesis_could_hold_is_refused(value):
    with pytest.raises(SetupError, match="founder_quota"):
        options.parameters([("founder_quota", value)])
