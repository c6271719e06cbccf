"""Every script in experiments/ still runs. Those for real models need the llama extra."""

import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

from tests.end_to_end.namespaces import require_namespaces

pytestmark = pytest.mark.real

ROOT = Path(__file__).parent.parent
SCRIPTS = sorted(path.relative_to(ROOT) for path in (ROOT / "experiments").rglob("*.py"))


@pytest.mark.parametrize("script", SCRIPTS, ids=str)
def test_the_script_runs(script):
    if "real_models" in script.parts and not find_spec("llama_cpp"):
        pytest.skip("it needs the llama extra")
    if script.name == "lane.py":
        require_namespaces()
    done = subprocess.run([sys.executable, script, "--quick"], cwd=ROOT, capture_output=True, check=False)
    assert done.returncode == 0, done.stderr.decode()
    assert done.stdout
