"""A mistyped argument gets a message, and no traceback."""

import subprocess
import sys
from pathlib import Path

import pytest

from hearthnet.cli import options
from hearthnet.cli.main import main, parser_for
from hearthnet.node.errors import SetupError
from tests.cli.person import Person
from tests.devnet import Devnet

HUGE = 10**23
SEED, DRAWS = 1, 2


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


@pytest.mark.real
def test_no_odd_argument_of_any_command_ends_in_a_traceback(tmp_path):
    options = "--relays", 4, "--hosts", 5, "--set", "block_seconds=0.25"
    with Devnet(tmp_path / "net", *options) as net:
        (net.folder / "card").write_text(Person(tmp_path / "newcomer", net).run("card", "host"))
        words = [sys.executable, "-m", "tests.cli.odd_arguments", net.folder, tmp_path / "lines", SEED, DRAWS]
        done = subprocess.run(
            [*map(str, words)], capture_output=True, text=True, cwd=Path(__file__).parents[2]
        )
    assert (done.returncode, done.stdout + done.stderr) == (0, ""), done.stdout + done.stderr
