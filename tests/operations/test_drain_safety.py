"""`hulmesh drain` exits with 0 only if its machines can stop."""

import contextlib
import functools
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import hulmesh
from python_support import (
    assert_results_equal,
    combine_slot_terms,
    commit_with_holders,
    compute_expected,
    list_expert_sets,
    make_batch,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)


def test_evicted_machine_with_the_only_copy_is_not_safe_to_stop(run_hulmesh):
    with start_small_cluster(copies=1, allow_faults=True) as cluster:
        with cluster.connect([7]) as client:
            batches = make_batches(client, 8)
            step = client.exchange(batches).step
        command = ("drain", "--state-dir", cluster.state_dir, "--machines", 7)
        cluster.inject_fault("pause", machine=7)
        wait_for_member_count(cluster, 7)
        process = run_hulmesh(*command, check=False)
        assert process.returncode != 0 and "safe to stop" not in process.stdout
        assert "1 results have no live copy" in process.stderr

        def try_drain():
            process = run_hulmesh(*command, check=False)
            assert process.returncode == 0 or "start them first" in process.stderr
            return process.returncode == 0

        cluster.inject_fault("resume", machine=7)
        wait_until(try_drain)  # It begins before the machine is a member again.
        cluster.inject_fault("kill", machine=7)
        wait_for_member_count(cluster, 7)
        with cluster.connect([]) as client:
            assert_results_equal({7: client.fetch(step, 7)}, batches)


def test_drain_waits_for_an_open_dispatch_across_an_epoch(run_hulmesh):
    with (
        start_small_cluster(expert_mode="client", allow_faults=True) as cluster,
        cluster.connect(expert_fn=run_scaling_expert, load_fn=lambda *_: None) as client,
        ThreadPoolExecutor() as executor,
    ):
        batches = make_batches(client, 8)
        handle = client.dispatch(batches)
        drain = executor.submit(
            run_hulmesh, "drain", "--state-dir", cluster.state_dir, "--machines", 7
        )
        wait_until(lambda: cluster.get_status()["placement_version"])
        epoch = cluster.get_status()["epoch"]
        cluster.inject_fault("cut_link", machine=0, direction="+x")
        wait_until(lambda: cluster.get_status()["epoch"] > epoch)
        assert not wait([drain], timeout=1).done
        assert_results_equal(
            combine_slot_terms(client, handle), batches, expert_fn=run_scaling_expert
        )
        drain.result()


@pytest.mark.parametrize(
    ("torus", "drained", "killed", "cause"),
    [("2x2x1", "2,3", 1, "--copies=2 need 2"), ("6x1x1", "2", 4, "connected only through")],
)
def test_crash_during_the_drain_makes_it_unsafe(run_hulmesh, torus, drained, killed, cause):
    with (
        start_small_cluster(torus, expert_mode="client", allow_faults=True) as cluster,
        cluster.connect(expert_fn=run_scaling_expert, load_fn=lambda *_: None) as client,
        ThreadPoolExecutor() as executor,
    ):
        handle = client.dispatch(make_batches(client, 8))  # The drain waits for its end.
        command = ("drain", "--state-dir", cluster.state_dir, "--machines", drained)
        drain = executor.submit(run_hulmesh, *command, check=False)
        wait_until(lambda: cluster.get_status()["placement_version"])
        cluster.inject_fault("kill", machine=killed)
        wait_for_member_count(cluster, client.settings.machine_count - 1)
        with contextlib.suppress(hulmesh.Error):
            combine_slot_terms(client, handle)
        process = drain.result()
        assert process.returncode == 1 and cause in process.stderr, process
        cluster.inject_fault("restart", machine=killed)
        wait_until(lambda: run_hulmesh(*command, check=False).returncode == 0)
        client.close(wait=False)


def commit_unclaimed_result(cluster, seed):
    """Returns a step whose result of rank 7 no client has received, as for commit_with_holders."""
    # The client of rank 7 stops before its step can complete.
    program = f"""
import hulmesh, os, signal
from python_support import make_batch, make_batches
client = hulmesh.connect({str(cluster.state_dir)!r}, [7], world=[0, 7])
client.exchange(make_batches(client, 8))
pending = client.submit({{7: make_batch(client.settings, 8, {seed + 1})}})
pending.get_outputs()
os.kill(os.getpid(), signal.SIGSTOP)
"""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    with subprocess.Popen([sys.executable, "-c", program], env=environment) as peer:
        try:
            with cluster.connect([0], world=[0, 7]) as client:
                client.exchange(make_batches(client, 8))
                os.waitpid(peer.pid, os.WUNTRACED)
                step = client.exchange(make_batches(client, 8)).step
        finally:
            peer.kill()
    return step, compute_expected(make_batch(client.settings, 8, seed + 1))[0], None


def commit_old_unclaimed_result(cluster, *expected_holder_sets):
    """Returns such a step beyond --retain-steps. Without sets, it may have any holders."""
    commit_step = functools.partial(commit_unclaimed_result, cluster)
    if expected_holder_sets:
        step, *_ = commit_with_holders([cluster.state_dir], commit_step, *expected_holder_sets)
    else:
        step, *_ = commit_step(seed=0)
    with cluster.connect([0]) as client:
        for _ in range(20):
            client.exchange(make_batches(client, 8))
    return step


def test_dead_machine_with_an_old_unclaimed_result_is_not_safe_to_stop(run_hulmesh):
    with start_small_cluster(copies=1, replicas=2, allow_faults=True) as cluster:
        step = commit_old_unclaimed_result(cluster)
        cluster.inject_fault("kill", machine=7)
        wait_for_member_count(cluster, 7)
        command = ("drain", "--state-dir", cluster.state_dir, "--machines", 7)
        process = run_hulmesh(*command, "--timeout=30", check=False)
        assert process.returncode == 1 and "unclaimed results" in process.stderr, process

        cluster.inject_fault("restart", machine=7)
        wait_for_member_count(cluster, 8)
        run_hulmesh(*command)
        cluster.inject_fault("kill", machine=7)
        wait_for_member_count(cluster, 7)
        with cluster.connect([]) as client:
            assert len(client.fetch(step, 7).output) == 8


def test_undrain_keeps_a_placement_from_between_two_drains(run_hulmesh):
    with (
        start_small_cluster(experts=8, placement=list(range(8))) as cluster,
        cluster.connect([]) as client,
    ):

        def run_command(command, machine):
            run_hulmesh(command, "--state-dir", cluster.state_dir, "--machines", machine)

        run_command("drain", 7)
        client.apply_placement([[6, -1, 5, 7, 4, -1, 3, -1, 2, -1, 1, -1, 0, -1, -1, -1]])
        expected = list_expert_sets(client)
        run_command("drain", 0)
        run_command("undrain", 0)
        assert list_expert_sets(client) == expected
        run_command("undrain", 7)
        assert list_expert_sets(client) == [*expected[:7], {7}]


@pytest.mark.parametrize("undrain_order", [(7, 0), (0, 7)])
def test_overlapping_drains_restore_the_displaced_replicas(run_hulmesh, undrain_order):
    with (
        start_small_cluster(experts=6, placement=[0, 1, 2, 3, 4, 1, 2, 5]) as cluster,
        cluster.connect([]) as client,
    ):
        expected = client.get_placement()
        for command, machines in (("drain", (7, 0)), ("undrain", undrain_order)):
            for machine in machines:
                run_hulmesh(command, "--state-dir", cluster.state_dir, "--machines", machine)
        assert client.get_placement() == expected


def test_undrain_removes_the_replica_for_a_machine_that_has_returned(run_hulmesh):
    with (
        start_small_cluster(experts=8, allow_faults=True) as cluster,
        cluster.connect([]) as client,
    ):
        expected = client.get_placement()
        arguments = ("--state-dir", cluster.state_dir, "--machines")
        cluster.inject_fault("kill", machine=3)
        wait_for_member_count(cluster, 7)
        run_hulmesh("drain", *arguments, 7)
        cluster.inject_fault("restart", machine=3)
        wait_for_member_count(cluster, 8)
        wait_until(lambda: not cluster.get_status()["down_links"])
        for command, machine in (("drain", 0), ("undrain", 7), ("undrain", 0)):
            run_hulmesh(command, *arguments, machine)
        assert client.get_placement() == expected


@pytest.mark.parametrize(
    ("drained_machine", "later_drains"),
    [(7, []), (0, []), (0, [0]), (0, [2])],
)
def test_undrain_gives_no_other_expert_to_a_worker_without_a_callback(
    run_hulmesh, drained_machine, later_drains
):
    flags = {"experts": 8, "placement": list(range(8)), "expert_mode": "client"}
    with start_small_cluster(**flags) as cluster, cluster.connect([]) as client:
        arguments = ("--state-dir", cluster.state_dir, "--machines")
        run_hulmesh("drain", *arguments, drained_machine)
        client.apply_placement([[6, -1, 5, 7, 4, -1, 3, -1, 2, -1, 1, -1, 0, -1, -1, -1]])
        with (
            cluster.connect([0], expert_fn=run_scaling_expert),
            cluster.connect(
                range(1, 8), expert_fn=run_scaling_expert, placement_fn=lambda *_: None
            ),
        ):
            wait_until(lambda: not cluster.get_status()["absent_workers"])
            for machine in later_drains:
                run_hulmesh("drain", *arguments, machine)
            process = run_hulmesh("undrain", *arguments, "0-7", check=False)
            assert "ranks [0] cannot load" in process.stderr
            assert list_expert_sets(client)[0] == (set() if later_drains else {6})


def test_drain_can_be_repeated_after_the_machines_have_stopped(run_hulmesh):
    with start_small_cluster(allow_faults=True) as cluster:
        step = commit_old_unclaimed_result(cluster)
        command = ("drain", "--state-dir", cluster.state_dir, "--machines", "6-7")
        run_hulmesh(*command)
        for machine in (6, 7):
            cluster.inject_fault("kill", machine=machine)
        wait_for_member_count(cluster, 6)
        assert run_hulmesh(*command, check=False).returncode == 0
        with cluster.connect([]) as client:
            assert len(client.fetch(step, 7).output) == 8


def test_dead_machine_is_not_safe_to_stop_if_the_other_copy_was_wiped(run_hulmesh):
    with start_small_cluster(replicas=3, allow_faults=True) as cluster:
        holder = 6
        step = commit_old_unclaimed_result(cluster, {holder, 7})
        machines_directory = cluster.state_dir / "machines"
        process_ids = [
            int((machines_directory / f"{machine}/pid").read_text().split()[0])
            for machine in (7, holder)
        ]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
        wait_for_member_count(cluster, 6)
        run_hulmesh("fault", "--state-dir", cluster.state_dir, "restart", "--machine=7", "--wipe")
        wait_for_member_count(cluster, 7)
        with cluster.connect([]) as client:
            with pytest.raises(hulmesh.Error, match=rf"\[{holder}\]"):
                client.fetch(step, 7, timeout=10)
            command = ("drain", "--state-dir", cluster.state_dir, "--machines", holder)
            process = run_hulmesh(*command, "--timeout=30", check=False)
            assert process.returncode == 1 and "unclaimed results" in process.stderr, process

            cluster.inject_fault("restart", machine=holder)
            wait_for_member_count(cluster, 8)
            run_hulmesh(*command)
            cluster.inject_fault("kill", machine=holder)
            wait_for_member_count(cluster, 7)
            assert len(client.fetch(step, 7).output) == 8


def corrupt_stored_results(data_directory):
    """Flips a bit in every 400 bytes of each file that is large enough to hold a result."""
    for path in filter(os.path.isfile, data_directory.rglob("*")):
        with path.open("r+b") as file:
            content = file.read(1 << 20).rstrip(b"\0")
            if len(content) < 2000:
                continue
            for offset in range(300, len(content), 400):
                file.seek(offset)
                file.write(bytes([content[offset] ^ 1]))


def test_dead_machine_is_not_safe_to_stop_if_the_other_copy_was_corrupt(run_hulmesh):
    with start_small_cluster(replicas=3, hidden=64, allow_faults=True) as cluster:
        step = commit_old_unclaimed_result(cluster, {6, 7})
        corrupt_stored_results(cluster.state_dir / "machines/6/data")
        cluster.inject_fault("kill", machine=7)
        wait_until(lambda: cluster.get_status().get("lost_result_count"))
        command = ("drain", "--state-dir", cluster.state_dir, "--machines", 7)
        assert run_hulmesh(*command, "--timeout=2", check=False).returncode == 1
        # The tracker forgets the lost result.
        cluster.inject_fault("restart", machine=6)
        wait_until(lambda: cluster.get_status().get("lost_result_count") == 0)
        wait_for_member_count(cluster, 7)
        process = run_hulmesh(*command, "--timeout=30", check=False)
        assert process.returncode == 1 and "unclaimed results" in process.stderr, process

        cluster.inject_fault("restart", machine=7)
        wait_for_member_count(cluster, 8)
        run_hulmesh(*command)
        cluster.inject_fault("kill", machine=7)
        wait_for_member_count(cluster, 7)
        with cluster.connect([]) as client:
            assert len(client.fetch(step, 7).output) == 8


def test_old_unclaimed_result_is_repaired_from_a_sole_holder_that_is_no_member():
    with start_small_cluster("9x1x1", allow_faults=True) as cluster:
        step = commit_old_unclaimed_result(cluster, {6, 7}, {7, 8})
        # Its receipt may not be synced, so the crash of all its holders could make it unclaimed.
        with cluster.connect([0]) as client:
            client.release(step - 1)
        paths = [cluster.state_dir / f"machines/{machine}/pid" for machine in (6, 7, 8)]
        for pid in [int(path.read_text().split()[0]) for path in paths]:
            os.kill(pid, signal.SIGKILL)
        wait_for_member_count(cluster, 6)
        cluster.inject_fault("restart", machine=7)  # Both of its neighbors are dead.
        expected = {"unclaimed_result_count": 1, "under_replicated_result_count": 0}
        wait_until(lambda: expected.items() <= cluster.get_status().items())
        cluster.inject_fault("kill", machine=7)
        with cluster.connect([0]) as client:
            assert len(client.fetch(step, 7).output) == 8
