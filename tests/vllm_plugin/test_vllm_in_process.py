"""The checks of in_process_engines.py, which has the engines' process to itself."""

import json
import subprocess
import sys

import pytest
from vllm_support import TIMEOUT_SECONDS, make_environment

CHECK_NAMES = (
    "unknown_calls",
    "later_engines",
    "bin_checkpoint",
    "copied_experts",
    "changed_layer",
    "truncated_checkpoint",
    "other_model",
)


@pytest.fixture(scope="module")
def result_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("engines")
    environment = make_environment(directory) | {"VLLM_ENABLE_V1_MULTIPROCESSING": "0"}
    command = [sys.executable, "-m", "in_process_engines", directory, *CHECK_NAMES]
    subprocess.run(command, env=environment, timeout=TIMEOUT_SECONDS, check=False)
    return directory


@pytest.mark.parametrize("name", CHECK_NAMES)
def test_in_process_engine_passes_its_check(result_directory, name):
    path = result_directory / f"{name}.json"
    assert path.exists(), "the engines' process has died"
    error = json.loads(path.read_text())
    assert error is None, error
