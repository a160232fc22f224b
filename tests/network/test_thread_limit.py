"""A serving node does not exit when it can create no further thread."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

import hulmesh
from python_support import assert_results_equal, make_batches, wait_until

USER_ID = 54322  # RLIMIT_NPROC does not apply to root.


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as a second user")
def test_root_survives_a_placement_search_and_an_etcd_election_without_threads(hulmesh_path):
    with tempfile.TemporaryDirectory(prefix="hulmesh-", dir="/tmp") as parent:
        os.chown(parent, USER_ID, USER_ID)
        program, directory = shutil.copy(hulmesh_path, parent), Path(parent, "state")

        def run_program(*arguments):
            command = [program, *arguments, "--state-dir", directory]
            return subprocess.check_output(command, user=USER_ID, group=USER_ID, cwd=parent)

        def read_pid(name):
            return int((directory / name / "pid").read_text().split()[0])

        run_program("up", "--torus=2x2x1", "--experts=16", "--top-k=2", "--rebalance-slots=24")
        try:
            for machine in range(4):
                command = ["prlimit", "--nproc=1", f"--pid={read_pid(f'machines/{machine}')}"]
                subprocess.check_call(command, user=USER_ID, group=USER_ID)
            members = json.loads(run_program("status", "--json"))["etcd_members"]
            leader = next(member["member"] for member in members if member["is_leader"])
            with hulmesh.connect(directory, range(4)) as client:
                batches = make_batches(client, 200)
                for _, expert_ids, _ in batches.values():
                    expert_ids[:] = [0, 1]

                def has_deferred_search():
                    assert_results_equal(client.exchange(batches), batches)
                    return b"cannot get a thread" in (directory / "cluster.log").read_bytes()

                wait_until(has_deferred_search)
                os.kill(read_pid(f"etcd/{leader}"), signal.SIGSTOP)
                result = client.exchange(batches)
                os.kill(read_pid(f"etcd/{leader}"), signal.SIGCONT)
                assert result.lost_ranks == []
        finally:
            run_program("down")
