"""The part of a sparse graph that continues after one crash can fetch each result."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import hulmesh
from hosts_support import run_in_parallel
from python_support import (
    assert_results_equal,
    make_batches,
    start_small_cluster,
    wait_until,
)


def write_edges(directory, *edges):
    path = directory / "edges.txt"
    path.write_text("\n".join(edges) + "\n")
    return str(path)


def wait_for_repairs(cluster):
    wait_until(lambda: cluster.get_status()["under_replicated_result_count"] == 0)


def wait_for_takeover(cluster, *member_counts):
    def has_taken_over():
        with contextlib.suppress(hulmesh.Error):  # get_status fails while no part serves.
            return cluster.get_status().get("member_count") in member_counts

    wait_until(has_taken_over)


def assert_fetchable(cluster, result, ranks):
    with cluster.connect([]) as client:
        for rank in ranks:
            assert np.array_equal(client.fetch(result.step, rank).output, result[rank].output)


def start_hosts(hosts, edges_path):
    hosts.flags = (f"--topology={edges_path}", *hosts.flags[1:])  # Replaces --torus.
    hosts.start_all()


def kill_host(hosts, name):
    for path in (hosts.directory / name).glob("*/*/pid"):
        os.kill(int(path.read_text().split()[0]), signal.SIGKILL)


def assert_stored_on_serving_host(hosts, names, steps):
    def list_serving_hosts():
        statuses = zip(names, run_in_parallel(hosts.get_status, names), strict=True)
        return [
            name
            for name, status in statuses
            if status.get("member_count") == 1 and status["state"] == "serving"
        ]

    with hulmesh.connect(hosts.directory / wait_until(list_serving_hosts)[0], []) as client:
        for step, batches in steps:
            assert_results_equal({rank: client.fetch(step, rank) for rank in batches}, batches)


@contextlib.contextmanager
def run_load(hosts, names):
    """Runs steps on the first hosts, which have four machines each, until the block ends."""
    is_stopping = threading.Event()
    step_counts = [0] * len(names)

    def run_steps(index):
        ranks = range(4 * index, 4 * index + 4)
        with hulmesh.connect(hosts.directory / names[index], ranks) as client:
            batches = make_batches(client, 64)
            while not is_stopping.is_set():
                client.exchange(batches)
                step_counts[index] += 1

    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_in_parallel, run_steps, range(len(names)))
        try:
            wait_until(lambda: all(step_counts))
            yield
        finally:
            is_stopping.set()
            load.result()


@pytest.mark.parametrize(
    ("topology", "cut_links", "crashed_machine", "member_count"),
    [
        pytest.param("mesh:6x1x1", [], 2, 3, id="line"),
        pytest.param("6x1x1", [(5, "+x")], 3, 3, id="ring_with_a_cut_link"),
        pytest.param("mesh:4x2x1", [(5, "+x")], 2, 4, id="mesh_with_a_cut_link"),
    ],
)
def test_crash_that_splits_the_graph_cuts_off_no_result(
    topology, cut_links, crashed_machine, member_count
):
    with start_small_cluster(None, topology=topology, allow_faults=True) as cluster:
        for machine, direction in cut_links:
            cluster.inject_fault("cut_link", machine=machine, direction=direction)
            wait_until(lambda: cluster.get_status()["down_links"])
        with cluster.connect() as client:
            ranks = client.ranks
            result = client.exchange(make_batches(client, 10))
        cluster.inject_fault("kill", machine=crashed_machine)
        wait_for_takeover(cluster, member_count)
        assert_fetchable(cluster, result, ranks)
        wait_for_repairs(cluster)
        assert cluster.get_status()["lost_result_count"] == 0


@pytest.mark.parametrize("is_link_cut", [False, True])
def test_crash_beside_drained_branches_cuts_off_no_result(run_hulmesh, tmp_path, is_link_cut):
    # Machine 0 has the branches 1-3, 4-5 and 6-7. Link +x of machine 5 joins the last two.
    edges_path = write_edges(tmp_path, "5 7", "0 1", "1 2", "2 3", "0 4", "4 5", "0 6", "6 7")
    with start_small_cluster(None, topology=edges_path, allow_faults=True) as cluster:
        run_hulmesh("drain", "--state-dir", cluster.state_dir, "--machines", "4-7")
        if is_link_cut:
            cluster.inject_fault("cut_link", machine=5, direction="+x")
            wait_until(lambda: cluster.get_status()["down_links"])
        with cluster.connect(range(4)) as client:
            result = client.exchange(make_batches(client, 10))
        cluster.inject_fault("kill", machine=1)
        wait_for_takeover(cluster, 5)
        assert_fetchable(cluster, result, range(4))


def test_crash_beside_three_links_that_are_down_cuts_off_no_result(tmp_path):
    # Machine 0 has the leaves 1-4. The links 3 +x, 2 +x and 2 -x form a triangle of the last three.
    edges_path = write_edges(tmp_path, "3 4", "2 3", "2 4", "0 1", "0 2", "0 3", "0 4")
    flags = {"topology": edges_path, "link_rate": "1Mbit", "allow_faults": True}
    with start_small_cluster(None, **flags) as cluster:
        for direction in ("+x", "-x"):
            cluster.inject_fault("cut_link", machine=2, direction=direction)
        for kind in ["cut_link", "restore_link"] * 2:
            cluster.inject_fault(kind, machine=3, direction="+x")
            time.sleep(3)
        with cluster.connect() as client:
            result = client.exchange(make_batches(client, 500))
        cluster.inject_fault("kill", machine=0)
        wait_for_takeover(cluster, 1, 2, 3)
        assert_fetchable(cluster, result, range(5))


def test_return_of_machines_after_a_crash_cuts_off_no_result():
    with start_small_cluster(None, topology="mesh:7x1x1", allow_faults=True) as cluster:
        cluster.inject_fault("kill", machine=4)
        wait_for_takeover(cluster, 4)
        with cluster.connect([0]) as client:
            result = client.exchange(make_batches(client, 10), allow_refused=True)
        cluster.inject_fault("kill", machine=2)
        wait_for_takeover(cluster, 2)
        cluster.inject_fault("restart", machine=4)  # Machines 3-6 are a majority of all.
        wait_for_takeover(cluster, 4)
        assert_fetchable(cluster, result, [0])


def test_crash_during_a_pause_of_one_branch_cuts_off_no_result(tmp_path):
    # Machine 0 has the leaves 1-3.
    edges_path = write_edges(tmp_path, "0 1", "0 2", "0 3")
    with start_small_cluster(None, topology=edges_path, allow_faults=True) as cluster:
        with cluster.connect() as client:
            result = client.exchange(make_batches(client, 10))
        wait_for_repairs(cluster)
        cluster.inject_fault("pause", machine=1)
        cluster.inject_fault("kill", machine=0)
        time.sleep(8)
        cluster.inject_fault("resume", machine=1)
        wait_for_takeover(cluster, 1)
        assert_fetchable(cluster, result, range(4))


@pytest.mark.parametrize("last_leaf", [5, 7, 8])
def test_crash_of_a_host_beside_a_link_that_is_held_down_cuts_off_no_result(
    create_hosts, tmp_path, last_leaf
):
    # Host b has the machines 0 and 1. All others are their leaves, and link +x joins the last two.
    hosts = create_hosts(
        a=f"machines={last_leaf - 1}-{last_leaf} etcd",
        b="machines=0-1 etcd",
        c=f"machines=2-{last_leaf - 2} etcd",
    )
    leaf_edges = [f"{leaf % 2} {leaf}" for leaf in range(2, last_leaf + 1)]
    start_hosts(hosts, write_edges(tmp_path, f"{last_leaf} {last_leaf - 1}", "0 1", *leaf_edges))
    for kind in ["cut_link", "restore_link"] * 2:
        hosts.run("a", "fault", kind, f"--machine={last_leaf}", "--direction=+x")
        time.sleep(3)
    step, batches = hosts.run_step("c")
    wait_for_repairs(hosts)
    kill_host(hosts, "b")
    wait_for_takeover(hosts, 2)
    hosts.assert_stored(step, batches)


def test_crash_of_a_host_that_leaves_three_equal_parts_cuts_off_no_result(create_hosts, tmp_path):
    # Machine 0 has the leaves 1-4, and shares host a with machine 1. Any other leaf may continue.
    leaves = {name: f"machines={machine} etcd" for machine, name in enumerate("bcd", 2)}
    hosts = create_hosts(a="machines=0-1", **leaves)
    start_hosts(hosts, write_edges(tmp_path, "0 1", "0 2", "0 3", "0 4"))
    steps = [hosts.run_step(name) for name in "abcd"]
    wait_for_repairs(hosts)
    kill_host(hosts, "a")
    assert_stored_on_serving_host(hosts, leaves, steps)


def test_crash_of_a_rack_that_leaves_three_equal_parts_cuts_off_no_result(create_hosts):
    options = {
        name: f"z={index} {'rack=2' if index % 2 else 'rack=1 etcd'}"
        for index, name in enumerate("abcdef")
    }
    hosts = create_hosts(**options)
    hosts.start_all()
    steps = [hosts.run_step(name) for name in options]
    wait_for_repairs(hosts)
    for name in "bdf":
        kill_host(hosts, name)
    assert_stored_on_serving_host(hosts, "ace", steps)


def test_drain_under_load_finishes_on_four_hosts_in_alternating_racks(create_hosts):
    # The crash of either rack leaves two equal parts.
    hosts = create_hosts(
        "--replicas=2",
        "--link-rate=unlimited",
        torus="2x2x4",
        a="z=0 rack=1 etcd",
        b="z=1 rack=2 etcd",
        c="z=2 rack=1 etcd",
        d="z=3 rack=2",
    )
    hosts.start_all()
    with run_load(hosts, "abc"):
        hosts.run("d", "drain", "--machines=15", "--timeout=60")
    assert hosts.get_status()["drained_machines"] == [15]


def test_operator_commands_pass_under_load_on_three_interleaved_racks(create_hosts):
    # Without syncs, no disk of a loaded host counts as slow.
    options = {
        name: f"z={index} rack={index % 3}{' etcd' if index < 3 else ''}"
        for index, name in enumerate("abcdef")
    }
    hosts = create_hosts(
        "--replicas=2", "--link-rate=unlimited", "--no-fsync", torus="2x2x6", **options
    )
    hosts.start_all()
    with run_load(hosts, "abc"):
        counts = [hosts.get_status().get("under_replicated_result_count") for _ in range(20)]
        assert set(counts) - {None} == {0}
        hosts.run("f", "drain", "--host=f", "--timeout=60")
        hosts.run("f", "down", "--if-safe")
