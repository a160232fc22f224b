"""Fetches and repairs read from live machines that the torus no longer reaches."""

import os
import signal

import numpy as np
import pytest

import hulmesh
from python_support import commit_rank_with_holders, start_small_cluster, wait_until

# On a ring of 7 machines, the results of rank 4 are on its machine and on one of the neighbors.
HOLDERS = [3, 4, 5]


def start_ring(**flags):
    return start_small_cluster("7x1x1", allow_faults=True, **flags)


def commit_result(cluster, token_count=10):
    return commit_rank_with_holders(cluster, 4, token_count, {3, 4}, {4, 5})[:2]


def signal_holders(state_directories, *signal_numbers):
    """Takes less time than an eviction, so that no repair intervenes."""
    pids = [
        int((directory / f"machines/{machine}/pid").read_text().split()[0])
        for directory, machine in zip(state_directories, HOLDERS, strict=True)
    ]
    for signal_number in signal_numbers:
        for pid in pids:
            os.kill(pid, signal_number)


def fetch_output(cluster, step):
    with cluster.connect([0]) as client:
        return client.fetch(step, 4).output


def wait_for_counts(cluster, lost_count):
    expected = {
        "dead_machines": HOLDERS,
        "under_replicated_result_count": 0,
        "lost_result_count": lost_count,
    }
    wait_until(lambda: expected.items() <= cluster.get_status().items())


def test_restarted_non_member_serves_a_large_result_and_its_repair():
    with start_ring(hidden=2048, compression="off", link_rate="unlimited") as cluster:
        step, output = commit_result(cluster, 4000)
        signal_holders([cluster.state_dir] * 3, signal.SIGSTOP, signal.SIGKILL)
        wait_for_counts(cluster, lost_count=1)
        with pytest.raises(hulmesh.ResultUnreachable, match=r"machines \[3, 4, 5\]"):
            fetch_output(cluster, step)
        cluster.inject_fault("restart", machine=4)  # Both of its neighbors are dead.
        assert np.array_equal(fetch_output(cluster, step), output)
        wait_for_counts(cluster, lost_count=0)
        cluster.inject_fault("kill", machine=4)
        assert np.array_equal(fetch_output(cluster, step), output)


def test_fetch_names_only_the_non_members_that_do_not_answer():
    with start_ring() as cluster:
        step, output = commit_result(cluster)
        signal_holders([cluster.state_dir] * 3, signal.SIGSTOP)
        cluster.inject_fault("cut_link", machine=2, direction="+x")
        cluster.inject_fault("cut_link", machine=5, direction="+x")
        cluster.inject_fault("restart", machine=4, wipe=True)
        wait_for_counts(cluster, lost_count=1)
        with pytest.raises(hulmesh.ResultUnreachable, match=r"machines \[3, 5\]"):
            fetch_output(cluster, step)
        for machine in (3, 5):
            cluster.inject_fault("resume", machine=machine)
        assert np.array_equal(fetch_output(cluster, step), output)
        wait_for_counts(cluster, lost_count=0)


def test_restarted_non_member_on_another_host_serves_a_result_and_its_repair(create_hosts):
    options = {name: f"z={index}{' etcd' * (index < 3)}" for index, name in enumerate("abcdefg")}
    hosts = create_hosts(torus="1x1x7", **options)
    hosts.start_all()
    step, batches = hosts.run_step_with_holders("e", {3, 4}, {4, 5})
    signal_holders([hosts.directory / name for name in "def"], signal.SIGSTOP, signal.SIGKILL)
    wait_for_counts(hosts, lost_count=1)
    hosts.run("e", "fault", "restart", "--machine=4")
    hosts.assert_stored(step, batches)
    wait_for_counts(hosts, lost_count=0)
