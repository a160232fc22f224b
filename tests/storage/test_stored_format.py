"""Data of each storage format opens whole. data/generate_fixture.py describes its steps."""

import base64
import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from history_checker.etcd_gateway import post_to_etcd
from history_checker.recorder import wait_until

import hulmesh
from python_support import assert_results_equal, make_batches

DATA_DIRECTORY = Path(__file__).parents[1] / "data"
CLUSTER_FLAGS = (
    *("--torus", "2x2x1", "--experts", 8, "--top-k", 2),
    *("--link-rate", "unlimited", "--retain-steps", 3, "--allow-faults"),
)
TOKEN_COUNT = 6
ALL_KEYS = {
    "key": base64.b64encode(b"hulmesh/").decode(),
    "range_end": base64.b64encode(b"hulmesh0").decode(),
}
# `tools/check_upgrade.py fbe2bc7` builds it there.
FIRST_RELEASE_BUILD = Path(
    os.environ.get("HULMESH_OLD_BUILD", Path(__file__).parents[2] / "build-fbe2bc7/build")
)
FIRST_RELEASE_CLIENT = """
import subprocess, sys, numpy as np, hulmesh
program, directory = sys.argv[1:]
x, weights = np.full((20, 64), 0x3F80, np.uint16), np.ones((20, 2), np.float32)
with hulmesh.connect(directory, ranks=[3]) as client:
    client.exchange({3: (x, np.tile([0, 1], (20, 1)), weights)})
subprocess.run([program, "fault", "kill", "--state-dir", directory, "--machine=3"], check=True)
with hulmesh.connect(directory, ranks=[0]) as client:
    client.release(0)
"""


def replace_data_directory(run_hulmesh, state_directory, fixture_directory, machine):
    run_hulmesh("fault", "kill", "--state-dir", state_directory, "--machine", machine)
    data_directory = state_directory / "machines" / str(machine) / "data"
    shutil.rmtree(data_directory)
    shutil.copytree(fixture_directory / "machines" / str(machine), data_directory)
    data_directory.chmod(0o700)
    return data_directory


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.fixture(params=["format_1", "format_2", "format_2_invalid_placement"])
def fixture_directory(request):
    return DATA_DIRECTORY / request.param


@pytest.fixture
def state_directory(start_cluster, run_hulmesh, fixture_directory):
    """A running cluster that was started on the fixture's data."""
    directory = start_cluster(*CLUSTER_FLAGS)
    for machine in range(4):
        replace_data_directory(run_hulmesh, directory, fixture_directory, machine)
    post_to_etcd(directory, 0, "/v3/kv/deleterange", ALL_KEYS)
    lines = (fixture_directory / "etcd.jsonl").read_text().splitlines()
    puts = [{"request_put": json.loads(line)} for line in lines]
    for start in range(0, len(puts), 100):
        post_to_etcd(directory, 0, "/v3/kv/txn", {"success": puts[start : start + 100]})
    run_hulmesh("down", "--state-dir", directory)
    shutil.copyfile(fixture_directory / "cluster.json", directory / "cluster.json")
    run_hulmesh("up", "--state-dir", directory)
    return directory


def test_results_outcomes_and_step_numbers_are_kept(state_directory, fixture_directory):
    expected = np.load(fixture_directory / "results.npz")
    assert len(expected) == 2 * 7
    with hulmesh.connect(state_directory, ranks=range(4)) as client:
        for name, expected_array in expected.items():
            step, rank, field = name.split("-")
            actual_array = getattr(client.fetch(int(step), int(rank)), field)
            np.testing.assert_array_equal(actual_array, expected_array, err_msg=name)
        assert client.fetch(134, 0).refused.any()
        with pytest.raises(hulmesh.RankLost):
            client.fetch(134, 3)
        for step in (1, 130, 133):  # Before the history, past the retention period, released.
            with pytest.raises(hulmesh.ResultExpired):
                client.fetch(step, 0)

        batches = make_batches(client, TOKEN_COUNT)
        for step in range(135, 270):  # Until all stored outcomes have left the history.
            result = client.exchange(batches)
            assert result.step == step
        assert_results_equal(result, batches)
        with pytest.raises(hulmesh.RankLost):
            client.fetch(134, 3)


def test_format_1_directory_of_another_cluster_is_refused_and_left_unchanged(
    start_cluster, run_hulmesh
):
    fixture_directory = DATA_DIRECTORY / "format_1"
    directory = start_cluster(*CLUSTER_FLAGS, "--hidden", 16)
    data_directory = replace_data_directory(run_hulmesh, directory, fixture_directory, 1)
    run_hulmesh("fault", "restart", "--state-dir", directory, "--machine", 1, check=False)
    log_path = directory / "cluster.log"
    assert wait_until(lambda: "another cluster" in log_path.read_text())
    assert read_files(data_directory) == read_files(fixture_directory / "machines" / "1")


@pytest.mark.parametrize("fixture_directory", ["format_1"], indirect=True)
def test_format_1_directory_whose_copy_contradicts_etcd_is_refused(
    state_directory, fixture_directory, run_hulmesh
):
    data_directory = replace_data_directory(run_hulmesh, state_directory, fixture_directory, 1)
    key = base64.b64encode(b"hulmesh/outcome/%020d" % 134).decode()
    [entry] = post_to_etcd(state_directory, 0, "/v3/kv/range", {"key": key})["kvs"]
    value = bytearray(base64.b64decode(entry["value"]))
    value[-7] ^= 1  # In the digest of the last rank.
    put = {"key": key, "value": base64.b64encode(value).decode()}
    post_to_etcd(state_directory, 0, "/v3/kv/put", put)
    run_hulmesh("fault", "restart", "--state-dir", state_directory, "--machine", 1, check=False)
    log_path = state_directory / "cluster.log"
    assert wait_until(lambda: "contradicts the recorded outcome" in log_path.read_text())
    assert read_files(data_directory) == read_files(fixture_directory / "machines" / "1")


@pytest.mark.parametrize("fixture_directory", ["format_1"], indirect=True)
def test_release_of_format_1_outlasts_the_data_directories(state_directory, run_hulmesh):
    assert wait_until(lambda: not list(state_directory.glob("machines/*/data/retention-*")))
    run_hulmesh("down", "--state-dir", state_directory)
    for machine in range(4):
        shutil.rmtree(state_directory / "machines" / str(machine) / "data")
    run_hulmesh("up", "--state-dir", state_directory)
    with hulmesh.connect(state_directory) as client, pytest.raises(hulmesh.ResultExpired):
        client.fetch(133, 0)


@pytest.mark.skipif(not FIRST_RELEASE_BUILD.exists(), reason="needs a build of version 0.1.0")
def test_result_stays_released_after_the_upgrade_from_format_1(run_hulmesh, tmp_path):
    program, state_flag = FIRST_RELEASE_BUILD / "bin/hulmesh", f"--state-dir={tmp_path}/state"
    flags = "--torus=2x2x2 --experts=8 --top-k=2 --hidden=64 --retain-steps=1000 --allow-faults"
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(run_hulmesh, "down", state_flag, check=False)
        subprocess.run([program, "up", state_flag, *flags.split()], check=True, timeout=60)
        subprocess.run(
            [sys.executable, "-c", FIRST_RELEASE_CLIENT, program, tmp_path / "state"],
            env={**os.environ, "PYTHONPATH": str(FIRST_RELEASE_BUILD / "python")},
            check=True,
            timeout=60,
        )
        time.sleep(4)  # The machines write their ledgers.
        run_hulmesh("down", state_flag)
        run_hulmesh("up", state_flag)
        with hulmesh.connect(tmp_path / "state") as client, pytest.raises(hulmesh.ResultExpired):
            client.fetch(0, 3)
