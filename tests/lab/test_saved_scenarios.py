"""A scenario in a file keeps its seed, unless `lab run` is given another."""

import json

import pytest

from hearthnet.cli.main import main


@pytest.mark.parametrize(("options", "seed"), [([], 7), (["--seed", "1"], 1), (["--seed", "0"], 0)])
def test_a_saved_scenario_keeps_its_seed_unless_another_is_given(tmp_path, options, seed):
    first, second = tmp_path / "first.json", tmp_path / "second.json"
    assert main(["lab", "run", "quick", "--seed", "7", "--save", str(first)]) == 0
    assert main(["lab", "run", str(first), *options, "--save", str(second)]) == 0
    assert json.loads(second.read_text()) == json.loads(first.read_text()) | {"seed": seed}
