"""Stored results under failing, full and foreign disks, and long absences."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time

import numpy as np
import pytest
from history_checker.cluster import limit_file_size
from history_checker.recorder import wait_until

import hulmesh
from client_process import ClientProcess
from python_support import (
    assert_results_equal,
    compute_expected,
    exchange_until_no_rank_is_lost,
    make_batch,
    make_batches,
    start_small_cluster,
)

ABSENCE_STEP_COUNT = 200

# Runs with a file system of 48 MiB for the machines' directories.
FULL_DISK_SCRIPT = """
import shutil, subprocess, sys
import numpy as np
import pytest
import hulmesh
from python_support import assert_results_equal, make_batch, make_batches

program, directory = sys.argv[1:]
def run_program(*arguments):
    subprocess.run([program, *arguments, "--state-dir", directory], check=True)

run_program("up", "--torus=2x2x1", "--experts=16", "--top-k=2", "--link-rate=unlimited")
run_program("down")
subprocess.run(["mount", "-ttmpfs", "-osize=48m", "tmpfs", f"{directory}/machines"], check=True)
run_program("up")
with hulmesh.connect(directory, range(4)) as client:
    batches = make_batches(client, 500)
    retained = client.exchange(batches)
    with pytest.raises(hulmesh.StepFailed, match=r"need \\d+ bytes .* only \\d+ bytes free"):
        client.exchange({0: make_batch(client.settings, 30000)})
    assert_results_equal(client.exchange(batches), batches)
run_program("down")

with open(f"{directory}/machines/filler", "wb") as file:
    file.write(bytes(shutil.disk_usage(file.name).free))
run_program("up")
with hulmesh.connect(directory, range(4)) as client:
    np.testing.assert_array_equal(client.fetch(retained.step, 2).output, retained[2].output)
run_program("down")
"""


def read_log(cluster):
    return (cluster.state_dir / "cluster.log").read_text()


def get_data_directory(cluster, machine):
    return cluster.state_dir / "machines" / str(machine) / "data"


def count_stored_bytes(cluster, machine):
    sizes = []
    for path in get_data_directory(cluster, machine).iterdir():
        with contextlib.suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return sum(sizes)


def get_result_counts(cluster):
    status = cluster.get_status()
    return [status[f"{kind}_result_count"] for kind in ("under_replicated", "lost", "unclaimed")]


@pytest.mark.parametrize("fsync", [False, True])
def test_holder_with_a_failing_disk_stops_and_another_stores_the_copy(fsync):
    # Only machine 0 hosts experts, so that the loss of its backup holder refuses no token.
    placement = [list(range(16)) + [-1] * 32]
    with (
        start_small_cluster(
            "3x1x1", placement=placement, allow_faults=True, fsync=fsync
        ) as cluster,
        cluster.connect([0]) as client,
    ):
        batch = make_batch(client.settings, 2000)  # 288 kB a copy.
        client.exchange({0: batch})
        holder = max((1, 2), key=lambda machine: count_stored_bytes(cluster, machine))
        limit_file_size(cluster.state_dir, holder, 100_000)
        result = client.exchange({0: batch})
        assert_results_equal(result, {0: batch})
        assert f"machines/{holder}/data/log-" in read_log(cluster)
        assert "File too large" in read_log(cluster)

        # The acknowledged step must be on the third machine, since the other two have no copy.
        cluster.inject_fault("kill", machine=0)
        cluster.inject_fault("restart", machine=0, wipe=True)
        cluster.inject_fault("restart", machine=holder)
        np.testing.assert_array_equal(client.fetch(result.step, 0).output, result[0].output)


def test_source_with_a_failing_disk_is_not_acknowledged():
    with start_small_cluster(allow_faults=True) as cluster, cluster.connect() as client:
        batches = make_batches(client, 10) | {5: make_batch(client.settings, 2000)}
        limit_file_size(cluster.state_dir, 5, 100_000)
        result = client.exchange(batches, allow_refused=True)
        assert result.lost_ranks == [5]
        with pytest.raises(hulmesh.RankLost):
            client.fetch(result.step, 5)
        assert "File too large" in read_log(cluster)

        cluster.inject_fault("restart", machine=5)
        exchange_until_no_rank_is_lost(client, batches)
        assert_results_equal(client.exchange(batches), batches)


def test_step_that_does_not_fit_is_refused_and_a_full_cluster_starts(hulmesh_path):
    unshare = ["unshare", "--map-root-user", "--mount", "--pid", "--mount-proc", "--kill-child"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("user namespaces are not available")
    with tempfile.TemporaryDirectory(prefix="hulmesh-") as parent:
        subprocess.run(
            [*unshare, sys.executable, "-c", FULL_DISK_SCRIPT, hulmesh_path, f"{parent}/state"],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            timeout=300,
            check=True,
        )


def test_node_whose_data_directory_is_deleted_confirms_nothing():
    with start_small_cluster() as cluster, cluster.connect() as client:
        batches = make_batches(client, 5)
        client.exchange(batches)
        get_data_directory(cluster, 5).rename(cluster.state_dir / "deleted")
        shutil.rmtree(cluster.state_dir / "deleted")
        assert client.exchange(batches, allow_refused=True).lost_ranks == [5]
        assert "machines/5/data" in read_log(cluster)


def test_directory_of_another_cluster_is_refused_and_left_unchanged():
    with start_small_cluster("2x2x1", allow_faults=True) as cluster:
        with start_small_cluster("2x2x1", allow_faults=True) as other, other.connect() as client:
            client.exchange(make_batches(client, 5, seed=1))
            for owner in (cluster, other):
                owner.inject_fault("kill", machine=1)
            directory = get_data_directory(cluster, 1)
            shutil.rmtree(directory)
            shutil.copytree(get_data_directory(other, 1), directory)
        contents = {path: path.read_bytes() for path in directory.iterdir()}
        with contextlib.suppress(hulmesh.Error):
            cluster.inject_fault("restart", machine=1)
        assert wait_until(lambda: re.search("(belongs to|another) cluster", read_log(cluster)))
        assert {path: path.read_bytes() for path in directory.iterdir()} == contents


def test_status_counts_the_results_of_wiped_disks_as_lost():
    with start_small_cluster("2x2x1", allow_faults=True) as cluster:
        with cluster.connect() as client:
            step = client.exchange(make_batches(client, 5)).step
        assert wait_until(lambda: get_result_counts(cluster) == [0, 0, 0])
        for machine in range(4):
            cluster.inject_fault("kill", machine=machine)
        for machine in range(4):
            cluster.inject_fault("restart", machine=machine, wipe=True)
        assert wait_until(lambda: cluster.get_status()["lost_result_count"] == 4)
        assert wait_until(lambda: not cluster.get_status()["dead_machines"])
        with cluster.connect() as client, pytest.raises(hulmesh.ResultLost) as error:
            client.fetch(step, 2)
        assert not isinstance(error.value, hulmesh.ResultUnreachable)


def run_step_with_ticket(client):
    step = client.submit(make_batches(client, 5))
    return step.ticket.job, step.result().step, step.result()[3].output.copy()


def test_job_of_a_client_that_is_paused_while_its_machine_restarts_keeps_its_results():
    def get_lost_ranks():
        return {each["job"]: each["lost_ranks"] for each in cluster.get_status()["jobs"]}.get(job)

    with (
        start_small_cluster("2x2x1", allow_faults=True) as cluster,
        ClientProcess(cluster, [3], world=[3]) as client,
    ):
        job, step, output = client.call(run_step_with_ticket)
        client.call("exchange", {})  # It carries the receipt of `step`.
        client.pause()
        cluster.inject_fault("restart", machine=3)
        time.sleep(5)  # The node stops waiting for its clients.
        with cluster.connect([0], world=[0]) as other_client:
            for _ in range(10):
                other_client.exchange({})
            assert wait_until(lambda: get_lost_ranks() == [3])
            client.resume()
            # A call that is sent before the client notices its closed connection is abandoned.
            assert wait_until(lambda: get_lost_ranks() == [])
            assert client.call(run_step_with_ticket)[0] == job
            assert (other_client.fetch(step, 3).output == output).all()


def leave_unclaimed_result(cluster):
    """Kills a client of rank 0 after it has its outputs, but before its step can commit."""
    script = """
import os, sys
import hulmesh
from python_support import make_batch
client = hulmesh.connect(sys.argv[1], [0])
batch = {0: make_batch(client.settings, 20000)}
client.exchange({})
print(flush=True)
input()
client.submit(batch).get_outputs()
os._exit(0)
"""
    with subprocess.Popen(
        [sys.executable, "-c", script, cluster.state_dir],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as process:
        process.stdout.readline()
        for member in range(3):
            cluster.inject_fault("pause", etcd_member=member)
        process.communicate(b"\n", timeout=120)
    for member in range(3):
        cluster.inject_fault("resume", etcd_member=member)
    assert wait_until(lambda: cluster.get_status()["decided_step_count"] == 2)
    return 1


def test_results_command_lists_and_releases_an_unclaimed_result(run_hulmesh):
    with start_small_cluster("2x2x1", allow_faults=True, retain_steps=1) as cluster:

        def run_results(*arguments, **options):
            return run_hulmesh("results", *arguments, "--state-dir", cluster.state_dir, **options)

        step = leave_unclaimed_result(cluster)
        with cluster.connect() as client:
            for _ in range(3):
                client.exchange({})
        assert wait_until(lambda: get_result_counts(cluster) == [0, 0, 1])
        [listed] = json.loads(run_results("list", "--unclaimed", "--json").stdout)
        assert (listed["step"], listed["token_count"]) == (step, 20000)
        assert listed["unclaimed_ranks"] == [0]
        assert "step=99 is not decided" in run_results("release", "--step=1,99", check=False).stderr
        assert " 20000  [0]" in run_results("list").stdout

        assert count_stored_bytes(cluster, 0) > 1_500_000
        assert run_results("release", "--unclaimed").stdout == "Released 1 step.\n"
        assert wait_until(lambda: count_stored_bytes(cluster, 0) < 300_000)
        assert wait_until(lambda: get_result_counts(cluster) == [0, 0, 0])


def test_unclaimed_result_expires_while_the_cluster_is_idle():
    flags = {"allow_faults": True, "retain_steps": 1, "retain_unclaimed": "1s"}
    with start_small_cluster("2x2x1", **flags) as cluster:
        step = leave_unclaimed_result(cluster)
        with cluster.connect() as client:
            client.exchange({})
            assert wait_until(lambda: count_stored_bytes(cluster, 0) < 300_000)
            with pytest.raises(hulmesh.ResultExpired):
                client.fetch(step, 0)


def restart_and_await_membership(cluster, machine):
    cluster.inject_fault("restart", machine=machine)
    assert wait_until(lambda: not cluster.get_status()["dead_machines"])


def kill_holder_during_commit(cluster, batch):
    """Runs a step of rank 2, kills that machine while etcd is paused, and returns the outcome."""
    with cluster.connect([2]) as client:
        client.exchange({2: batch})
        for member in range(3):
            cluster.inject_fault("pause", etcd_member=member)
        step = client.submit({2: batch})
        time.sleep(1)  # The root's write then waits in etcd's socket.
        cluster.inject_fault("kill", machine=2)
        for member in range(3):
            cluster.inject_fault("resume", etcd_member=member)
        return client.get_outcome(step)


def test_result_survives_when_its_only_holder_misses_the_outcome_and_many_steps():
    with (
        start_small_cluster("3x1x1", copies=1, allow_faults=True) as cluster,
        cluster.connect([0]) as client,
    ):
        batch = make_batch(client.settings, 5)
        outcome = kill_holder_during_commit(cluster, batch)
        for _ in range(5):  # On a busy host, the kill can precede the root's write.
            if not outcome.is_committed:
                restart_and_await_membership(cluster, 2)
                outcome = kill_holder_during_commit(cluster, batch)
        assert outcome.is_committed
        for _ in range(ABSENCE_STEP_COUNT):
            client.exchange({})
        with pytest.raises(hulmesh.ResultUnreachable):
            client.fetch(outcome.step, 2)
        with pytest.raises(hulmesh.RankLost):
            client.fetch(outcome.step + 1, 2)
        restart_and_await_membership(cluster, 2)
        np.testing.assert_array_equal(client.fetch(outcome.step, 2).output, compute_expected(batch))
