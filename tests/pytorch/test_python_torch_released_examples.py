"""The PyTorch examples of the first release pass their own checks with the current build."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import hulmesh
from manual_support import read_released_file

pytest.importorskip("torch")


@pytest.mark.parametrize("name", ["deep_ep_layer.py", "deepseek_v3_moe.py"])
def test_released_example_runs(name, tmp_path):
    # The upgrade steps for several workers are a model id and the tests' HULMESH_LAUNCH_ID.
    text = read_released_file(f"examples/{name}").replace("expert_fn=", "model_id='v1', expert_fn=")
    (tmp_path / name).write_text(text)
    environment = os.environ | {"PYTHONPATH": str(Path(hulmesh.__file__).parent.parent)}
    subprocess.run([sys.executable, tmp_path / name], env=environment, check=True, timeout=300)
