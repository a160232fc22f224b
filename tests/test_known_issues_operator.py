"""The open bugs of the operator's commands. Each test asserts the right behavior."""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

import hulmesh
from hosts_support import run_in_parallel
from python_support import wait_until

# `tools/check_upgrade.py fbe2bc7` builds it there.
FIRST_RELEASE_BUILD = Path(
    os.environ.get("HULMESH_OLD_BUILD", Path(__file__).parent.parent / "build-fbe2bc7/build")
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


@pytest.mark.xfail(reason="OP42: a recovery forgets which results are retained", strict=False)
def test_status_counts_the_results_that_were_lost_before_a_recovery(create_hosts, tmp_path):
    hosts = create_hosts("--copies=1")
    hosts.start_all()
    hosts.run_step("b")
    hosts.run_step()  # Its commit makes the first one durable on the survivor.
    hosts.stop_all()
    for path in ("b/machines/1/data", "b/etcd/1/data", "c/etcd/2/data"):
        shutil.rmtree(tmp_path / path)
    hosts.run("a", "recover", "--accept-loss")
    run_in_parallel(hosts.start, "abc")
    wait_until(lambda: hosts.get_status().get("lost_result_count") is not None)
    assert hosts.get_status()["lost_result_count"] == 1


@pytest.mark.xfail(reason="OP41: the upgrade turns releases into receipts", strict=False)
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
