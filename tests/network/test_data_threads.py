"""Nodes with several data threads: equal bits, a link's shared rate and failure, and stalls."""

import contextlib
import ctypes
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import hulmesh
from python_support import (
    assert_results_equal,
    combine_slot_terms,
    exchange_until_no_rank_is_lost,
    make_batch,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_ANY_THREAD = 0x40000000  # __WALL.


@pytest.fixture(scope="module")
def cluster():
    with start_small_cluster("2x2x1", data_threads=3, hidden=2048, allow_faults=True) as cluster:
        yield cluster


def find_data_threads(state_directory, machine):
    pid = int((state_directory / f"machines/{machine}/pid").read_text().split()[0])
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return [int(task.name) for task in tasks if (task / "comm").read_text().startswith("data-")]


@contextlib.contextmanager
def stop_thread(thread_id):
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(PTRACE_SEIZE, thread_id, None, None) != 0:
        pytest.skip("ptrace is not permitted")
    try:
        assert ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
        os.waitpid(thread_id, WAIT_FOR_ANY_THREAD)
        yield
    finally:
        ptrace(PTRACE_DETACH, thread_id, None, None)


@pytest.mark.parametrize("token_count", [0, 64, 65, 200])
def test_results_equal_the_reference_on_the_nodes_thread_and_on_data_threads(cluster, token_count):
    """At this hidden size, a batch of up to 64 tokens stays on the node's thread."""
    assert len(find_data_threads(cluster.state_dir, 0)) == 3
    with cluster.connect() as client:
        batches = make_batches(client, token_count) | {3: make_batch(client.settings, 1)}
        assert_results_equal(client.exchange(batches), batches)


def test_workers_and_two_call_steps_get_the_requests_of_all_threads():
    with start_small_cluster("2x2x1", data_threads=2, hidden=2048, expert_mode="client") as cluster:
        with cluster.connect() as client:
            batches = make_batches(client, 150)
            result = combine_slot_terms(client, client.dispatch(batches))
            assert_results_equal(result, batches, expert_fn=run_scaling_expert)
        with cluster.connect(expert_fn=run_scaling_expert) as client:
            assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)


@pytest.mark.parametrize(
    ("fault", "repair", "flags"),
    [("cut_link", "restore_link", {"direction": "+x"}), ("kill", "restart", {})],
)
def test_all_connections_of_a_link_return_after_a_fault(cluster, fault, repair, flags):
    with cluster.connect() as client:
        batches = make_batches(client, 100)
        cluster.inject_fault(fault, machine=3, **flags)
        result = client.exchange(batches, allow_refused=True)
        assert result.lost_ranks == ([3] if fault == "kill" else [])
        cluster.inject_fault(repair, machine=3, **flags)
        wait_for_member_count(cluster, 4)
        assert_results_equal(exchange_until_no_rank_is_lost(client, batches), batches)


def test_blocks_written_in_place_survive_a_crash_of_their_source(cluster):
    """Each data thread fills several blocks. The fetches read the holder's, and then both logs."""
    with cluster.connect() as client:
        batches = make_batches(client, 900)
        step = client.exchange(batches).step
    with cluster.connect([0]) as client:
        cluster.inject_fault("kill", machine=3)
        assert_results_equal({rank: client.fetch(step, rank) for rank in batches}, batches)
        cluster.inject_fault("restart", machine=3)
        wait_for_member_count(cluster, 4)
        assert_results_equal({rank: client.fetch(step, rank) for rank in batches}, batches)


def test_link_rate_and_counters_cover_all_connections(run_hulmesh, tmp_path):
    run_hulmesh(
        *("bench", "--torus=2x2x1", "--experts=16", "--top-k=4", "--tokens=500", "--steps=2"),
        *("--link-rate=50Mbit", "--data-threads=3", "--json", tmp_path / "report.json"),
    )
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["summary"]["kernel_counter_error"] < 0.01
    assert report["summary"]["link_rate_fraction_max"] <= 1
    for step in report["steps"]:
        assert step["verified_count"] == step["token_count"]
        assert step["links_per_token"] > 1


def test_stalled_data_thread_stalls_its_node_until_it_resumes(cluster):
    thread_id = find_data_threads(cluster.state_dir, 2)[1]
    pid = int((cluster.state_dir / "machines/2/pid").read_text().split()[0])

    def is_event_loop_blocked():
        """A running loop wakes up at least every 250 ms."""
        counts = []
        for _ in range(2):
            lines = Path(f"/proc/{pid}/task/{pid}/status").read_text().splitlines()
            counts.append([line for line in lines if "ctxt_switches" in line])
            time.sleep(1)
        return counts[0] == counts[1]

    with cluster.connect() as client, ThreadPoolExecutor() as executor:
        batches = make_batches(client, 100)
        with stop_thread(thread_id):
            wait_until(is_event_loop_blocked)
            future = executor.submit(exchange_until_no_rank_is_lost, client, batches)
        assert_results_equal(future.result(), batches)


@pytest.mark.parametrize(
    ("cpu_count", "link_rate", "thread_count"),
    [(4, "unlimited", 2), (4, "1Gbit", 2), (4, "50Mbit", 0), (3, "unlimited", 0)],
)
def test_default_follows_the_cpus_and_the_link_rate(cpu_count, link_rate, thread_count):
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < cpu_count:
        pytest.skip(f"needs {cpu_count} CPUs")
    os.sched_setaffinity(0, cpus[:cpu_count])
    try:
        with start_small_cluster("2x1x1", link_rate=link_rate) as cluster:
            assert len(find_data_threads(cluster.state_dir, 0)) == thread_count
    finally:
        os.sched_setaffinity(0, cpus)


def test_starved_data_thread_between_hosts_is_no_bad_link(create_hosts):
    """Fast links between hosts get data threads by default."""
    hosts = create_hosts("--link-rate=1Gbit", "--hidden=7168")
    hosts.start_all()
    thread_ids = find_data_threads(hosts.directory / "b", 1)
    assert len(thread_ids) == min(4, len(os.sched_getaffinity(0)))
    epoch = hosts.get_status()["epoch"]
    with hulmesh.connect(hosts.directory / "a", [0]) as client, ThreadPoolExecutor() as executor:
        batches = make_batches(client, 2000)
        for thread_id in thread_ids:
            with stop_thread(thread_id):
                future = executor.submit(client.exchange, batches)
                time.sleep(0.4)
            result = future.result()
            status = hosts.get_status()
            assert status["epoch"] == epoch
            assert [problem for problem in status["problems"] if "link" in problem["kind"]] == []
        assert_results_equal(result, batches)


def test_planes_of_a_host_with_few_cpus_share_its_threads(create_hosts):
    options = {name: f"z={index} etcd" for index, name in enumerate("abc")}
    hosts = create_hosts("--link-rate=unlimited", "--hidden=7168", **options, d="z=3")
    cpus = sorted(os.sched_getaffinity(0))
    host_cpus = {"a": cpus, "b": cpus, "c": cpus, "d": cpus[-3:]}

    def start_host(name):
        os.sched_setaffinity(0, host_cpus[name])  # Of this thread, which its children inherit.
        hosts.start(name)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(start_host, host_cpus))
    hosts.wait_until_healthy()
    for rank, name in ((0, "a"), (3, "d")):
        assert len(find_data_threads(hosts.directory / name, rank)) == min(4, len(host_cpus[name]))
        with hulmesh.connect(hosts.directory / name, [rank]) as client:
            batches = make_batches(client, 100)
            assert_results_equal(client.exchange(batches), batches)


@pytest.mark.parametrize("thread_count", [0, 33])
def test_rejects_thread_count_outside_its_range(run_hulmesh, tmp_path, thread_count):
    process = run_hulmesh(
        "up", "--state-dir", tmp_path, f"--data-threads={thread_count}", check=False
    )
    assert f"--data-threads={thread_count} is outside [1, 32]" in process.stderr
