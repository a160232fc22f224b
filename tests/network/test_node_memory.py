"""Steps at the limit of their nodes' memory either commit or fail with NO_CAPACITY."""

import contextlib
import itertools
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

import hulmesh
from memory_limits import (
    create_control_group,
    is_running,
    limit_memory,
    limit_process_memory,
    list_node_processes,
    read_memory_bytes,
)
from python_support import (
    assert_results_equal,
    list_hosted_experts,
    make_batch,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)


def test_steps_that_fit_only_singly_kill_no_node():
    flags = {"experts": 8, "top_k": 2, "hidden": 4096, "link_rate": "400Mbit", "fsync": False}
    with start_small_cluster("2x2x1", retain_steps=1, **flags) as cluster:
        clients = [cluster.connect([0]) for _ in range(12)]
        batches = {0: make_batch(clients[0].settings, 2000)}
        limit_memory(cluster, 250)
        expected = clients[0].exchange(batches)
        assert_results_equal(expected, batches)

        def run_step(client):
            try:
                np.testing.assert_array_equal(
                    client.exchange(batches)[0].output, expected[0].output
                )
            except hulmesh.StepFailed as error:
                assert error.reason == hulmesh.FailureReason.NO_CAPACITY
                assert re.search(r"needs \d+ bytes of memory .* has \d+ bytes", str(error))
                return False
            return True

        with ThreadPoolExecutor(len(clients)) as executor:
            assert any(list(executor.map(run_step, clients)))
        assert all(map(run_step, clients[:3]))
        assert cluster.get_status()["dead_machines"] == []
        for client in clients:
            client.close()


def test_terms_of_a_hot_expert_kill_no_node():
    flags = {"experts": 8, "top_k": 1, "hidden": 4096, "expert_mode": "client", "fsync": False}
    with start_small_cluster(**flags) as cluster, cluster.connect() as client:
        x, topk_idx, _ = make_batch(client.settings, 2500)
        weights = np.ones(topk_idx.shape, np.float32)
        limit_memory(cluster, 200)

        def run_step(expert_ids):
            handle = client.dispatch(dict.fromkeys(client.ranks, (x, expert_ids, weights)))
            return client.combine({rank: tokens.x for rank, tokens in handle.items()}, handle)

        with pytest.raises(hulmesh.StepFailed, match="bytes of memory") as error:
            run_step(np.full_like(topk_idx, 3))
        assert error.value.reason == hulmesh.FailureReason.NO_CAPACITY
        result = run_step(topk_idx)
        for rank in client.ranks:
            np.testing.assert_array_equal(result[rank].output, x)


def test_free_row_blocks_of_data_threads_count_as_available():
    """The limit admits a step only without the 115 MB of blocks that the previous one has freed."""
    flags = {"experts": 2, "top_k": 1, "hidden": 7168, "data_threads": 2, "compression": "off"}
    with start_small_cluster("1x1x1", **flags) as cluster, cluster.connect() as client:
        batches = {0: make_batch(client.settings, 8000)}
        limit_memory(cluster, 320)
        for _ in range(3):
            result = client.exchange(batches)
        assert_results_equal(result, batches)


@pytest.mark.parametrize("has_control_group", [False, True])
def test_step_can_use_the_heap_that_an_earlier_one_has_freed(has_control_group):
    """The first step's results are in the heap, and the second one's batch is in a pool."""
    flags = {"experts": 2, "top_k": 1, "hidden": 7168, "data_threads": 1, "compression": "off"}
    with (
        create_control_group(400) if has_control_group else contextlib.nullcontext() as add_process,
        start_small_cluster("1x1x1", fsync=False, **flags) as cluster,
        cluster.connect(timeout=300) as client,
    ):
        if has_control_group:
            add_process(list_node_processes(cluster)[0])
        else:
            limit_memory(cluster, 400)
        quantized_rows = np.ones((18000, 3584), np.uint8), np.full((18000, 224), 120, np.uint8)
        for rows, count in ((quantized_rows, 18000), (np.ones((11500, 7168), np.uint16), 11500)):
            client.exchange({0: (rows, np.ones((count, 1), int), np.ones((count, 1), np.float32))})


def test_pipelined_steps_to_one_machine_wait_for_its_memory():
    flags = {"experts": 64, "hidden": 4096, "link_rate": "400Mbit", "fsync": False}
    with (
        start_small_cluster(**flags) as cluster,
        cluster.connect(range(1, 8), timeout=300) as client,
    ):
        x, topk_idx, weights = make_batch(client.settings, 100)
        topk_idx[:] = np.arange(4)
        batches = dict.fromkeys(client.ranks, (x, topk_idx, weights))
        expected = client.exchange(batches)
        assert_results_equal(expected, batches)
        limit_process_memory(list_node_processes(cluster)[0], 24)
        for step in [client.submit(batches, copy=False) for _ in range(40)]:
            for rank, result in step.result().items():
                np.testing.assert_array_equal(result.output, expected[rank].output)
        assert cluster.get_status()["dead_machines"] == []


def test_two_call_step_waits_for_the_memory_of_relays_at_a_slow_link():
    flags = {"experts": 8, "top_k": 1, "hidden": 4096, "expert_mode": "client", "fsync": False}
    flags |= {"link_rate": "1Gbit", "compression": "off", "allow_faults": True, "data_threads": 1}
    with (
        start_small_cluster(None, topology="mesh:8x1x1", **flags) as cluster,
        cluster.connect(timeout=300) as client,
    ):
        x, topk_idx, weights = make_batch(client.settings, 2500)
        batches = {
            rank: (x, np.full_like(topk_idx, 5 + rank), np.ones_like(weights)) for rank in range(3)
        }
        for process_id in list_node_processes(cluster)[3:5]:
            limit_process_memory(process_id, 24)
        cluster.inject_fault("slow_link", machine=4, direction="-x", fraction=0.1, one_way=True)
        handle = client.dispatch(batches)
        result = client.combine({rank: tokens.x for rank, tokens in handle.items()}, handle)
        assert result.lost_ranks == []
        for rank in batches:
            np.testing.assert_array_equal(result[rank].output, x)


def test_sums_that_wait_for_a_slow_worker_stop_no_other_job():
    flags = {"experts": 6, "top_k": 2, "hidden": 4096, "expert_mode": "client", "fsync": False}
    may_return = threading.Event()

    def run_identity_expert(layer, expert, rows):
        return rows

    def run_slow_expert(layer, expert, rows):
        may_return.wait()
        return rows

    with start_small_cluster(None, topology="mesh:6x1x1", data_threads=1, **flags) as cluster:

        def connect(name, ranks, **options):
            return cluster.connect(ranks, world=ranks, group_name=name, **options)

        def make_batches(client, token_count, expert_ids):
            x, topk_idx, weights = make_batch(client.settings, token_count)
            topk_idx[:] = expert_ids
            return dict.fromkeys(client.ranks, (x, topk_idx, weights))

        with (
            connect("fast_worker", [3, 4], expert_fn=run_identity_expert, model_id="v1"),
            connect("slow_worker", [5], expert_fn=run_slow_expert, model_id="v1"),
            connect("slow_job", [0, 1, 2], timeout=300) as slow_client,
            connect("small_job", [2], timeout=60) as small_client,
        ):
            try:
                slow_batches = make_batches(slow_client, 1500, [3, 5])
                slow_step = slow_client.submit(slow_batches)
                time.sleep(2)  # Machine 3 collects 35 MiB of sums.
                limit_process_memory(list_node_processes(cluster)[3], 60)
                time.sleep(1.5)  # Its measurement of the memory expires.
                batches = make_batches(small_client, 200, [3, 4])
                assert_results_equal(
                    small_client.exchange(batches), batches, expert_fn=run_identity_expert
                )
            finally:
                may_return.set()
            assert_results_equal(slow_step.result(), slow_batches, expert_fn=run_identity_expert)


def test_refused_step_kills_no_node_of_a_shared_control_group():
    flags = {"hidden": 4096, "layers": 1, "data_threads": 1}
    with (
        create_control_group(530) as add_process,
        start_small_cluster(**flags) as cluster,
        cluster.connect() as client,
    ):
        process_ids = list_node_processes(cluster)
        for process_id in process_ids:
            add_process(process_id)
        batches = dict.fromkeys(client.ranks, make_batch(client.settings, 12000))
        for _ in range(5):
            with pytest.raises(hulmesh.StepFailed, match="bytes of memory"):
                client.exchange(batches)
        assert all(map(is_running, process_ids))


def test_node_survives_a_hot_expert_under_the_lowest_limit_at_which_it_starts(hulmesh_path):
    flags = {"experts": 64, "hidden": 4096, "link_rate": "400Mbit", "data_threads": 1}
    with start_small_cluster(allow_faults=True, fsync=False, **flags) as cluster:
        idle_bytes = read_memory_bytes(list_node_processes(cluster)[7], "VmData")
        cluster.inject_fault("kill", machine=7)
        wait_for_member_count(cluster, 7)
        command = [hulmesh_path, "node", "--state-dir", cluster.state_dir, "--machine", "7"]
        for limit in itertools.count(idle_bytes, 2 << 20):
            node = subprocess.Popen(["prlimit", f"--data={limit}", *command])
            wait_until(
                lambda node=node: (
                    node.poll() is not None or not cluster.get_status()["dead_machines"]
                )
            )
            if node.poll() is None:
                break
        try:
            with cluster.connect(range(7), timeout=300) as client:
                x, topk_idx, weights = make_batch(client.settings, 100)
                topk_idx[:] = list_hosted_experts(client, 7)[:4]
                batches = dict.fromkeys(client.ranks, (x, topk_idx, weights))
                for step in [client.submit(batches, copy=False) for _ in range(20)]:
                    step.result()
            assert node.poll() is None
        finally:
            node.kill()
            node.wait()


@pytest.mark.parametrize("thread_count", [1, 2])
def test_relay_of_backups_survives_a_slow_link(create_hosts, thread_count):
    flags = ("--topology=mesh:1x1x10", "--experts=10", "--top-k=1", "--hidden=7168", "--no-fsync")
    flags += ("--link-rate=800Mbit", "--compression=off", "--allow-faults")
    flags += (f"--data-threads={thread_count}",)
    hosts = create_hosts(a="machines=0-7 etcd", b="machines=8-9 etcd", c="etcd")
    hosts.flags = flags
    hosts.start_all()
    relay_process_id = int((hosts.directory / "a/machines/7/pid").read_text().split()[0])
    with hulmesh.connect(hosts.directory / "a", range(7)) as client:
        x, topk_idx, weights = make_batch(client.settings, 1400)
        batches = {rank: (x, np.full_like(topk_idx, rank), weights) for rank in client.ranks}
        limit_process_memory(relay_process_id, 64)
        link_flags = ("--machine=7", "--direction=+z", "--fraction=0.1", "--one-way")
        hosts.run("a", "fault", "slow_link", *link_flags)
        step = client.submit(batches, timeout=120)
        wait_until(lambda: step.done() or not is_running(relay_process_id), timeout=150)
        assert is_running(relay_process_id)
        step.result()


def test_relay_of_concurrent_fetches_survives_a_slow_link(create_hosts):
    flags = ("--topology=mesh:1x1x8", "--experts=8", "--top-k=1", "--hidden=4096", "--no-fsync")
    flags += ("--link-rate=400Mbit", "--compression=off", "--allow-faults", "--data-threads=1")
    hosts = create_hosts(a="machines=0 etcd", b="machines=1-2 etcd", c="machines=3-7 etcd")
    hosts.flags = flags
    hosts.start_all()
    relay_process_id = int((hosts.directory / "b/machines/2/pid").read_text().split()[0])
    with contextlib.ExitStack() as exit_stack:
        client, *readers = [
            exit_stack.enter_context(hulmesh.connect(hosts.directory / host, [rank]))
            for host, rank in zip("accccc", (0, 3, 4, 5, 6, 7), strict=True)
        ]
        result = client.exchange({0: make_batch(client.settings, 32)})
        limit_process_memory(relay_process_id, 12)
        link_flags = ("--machine=2", "--direction=+z", "--fraction=0.1", "--one-way")
        hosts.run("b", "fault", "slow_link", *link_flags)
        with ThreadPoolExecutor(60 * len(readers)) as executor:
            fetches = [
                executor.submit(reader.fetch, result.step, 0, timeout=300)
                for reader in readers * 60
            ]
            wait(fetches, timeout=3)
            assert is_running(relay_process_id)
            hosts.run("b", "fault", "restore_link", "--machine=2", "--direction=+z", "--one-way")
            for fetch in fetches:
                np.testing.assert_array_equal(fetch.result().output, result[0].output)
        assert is_running(relay_process_id)


@pytest.mark.parametrize("machine", [0, 1, 2])
def test_node_survives_a_placement_that_does_not_fit_its_memory(machine):
    """Machine 0 is the root, and machine 1 gets the request."""
    flags = {"experts": 8192, "layers": 256, "data_threads": 1}
    row = [*range(8191, -1, -1), -1]
    with start_small_cluster("3x1x1", **flags) as cluster, cluster.connect([1]) as client:
        process_id = list_node_processes(cluster)[machine]
        limit_process_memory(process_id, 12)
        with pytest.raises(
            hulmesh.Error, match=rf"rank={machine} needs \d+ bytes .* has \d+ bytes"
        ):
            client.apply_placement([row] * 256)
        client.apply_placement([row])
        batches = {1: make_batch(client.settings, 8)}
        assert_results_equal(client.exchange(batches), batches)
        assert is_running(process_id)


@pytest.mark.parametrize("is_durable", [True, False])
def test_node_survives_the_tables_of_the_largest_batch(is_durable):
    with (
        start_small_cluster("2x1x1", experts=32, top_k=32, data_threads=1) as cluster,
        cluster.connect([1], world=[1], durable=is_durable) as client,
    ):
        batch = make_batch(client.settings, 131072)
        batch[1][16:] = -1
        limit_process_memory(list_node_processes(cluster)[1], 40)
        with pytest.raises(hulmesh.StepFailed, match=r"needs \d+ bytes .* has \d+ bytes") as error:
            client.exchange({1: batch})
        assert error.value.reason == hulmesh.FailureReason.NO_CAPACITY
        batches = {1: make_batch(client.settings, 8)}
        assert_results_equal(client.exchange(batches), batches)


@pytest.mark.parametrize(("machine", "spare_mebibytes"), [(0, 96), (1, 24)])
def test_node_survives_the_token_state_of_a_two_call_step(machine, spare_mebibytes):
    """Machine 0 is the source, and the trees of its tokens branch at machine 1."""
    flags = {"experts": 6, "top_k": 2, "hidden": 8, "expert_mode": "client", "fsync": False}
    flags |= {"topology": "mesh:3x2x1", "data_threads": 1, "policy": "static_tree"}
    with start_small_cluster(None, **flags) as cluster, cluster.connect(timeout=300) as client:
        x, topk_idx, weights = make_batch(client.settings, 131072)
        topk_idx[:] = [2, 4]
        process_id = list_node_processes(cluster)[machine]
        limit_process_memory(process_id, spare_mebibytes)
        with pytest.raises(hulmesh.StepFailed, match=rf"={machine} needs \d+ bytes .* has \d+"):
            client.dispatch({0: (x, topk_idx, weights)})
        assert is_running(process_id)


def test_open_calls_of_many_jobs_kill_no_node():
    with start_small_cluster("2x2x1", data_threads=1) as cluster, contextlib.ExitStack() as stack:
        clients = [stack.enter_context(cluster.connect(timeout=300)) for _ in range(32)]
        batches = dict.fromkeys(range(4), make_batch(clients[0].settings, 1))
        process_ids = list_node_processes(cluster)
        limit_memory(cluster, 48)
        for step in [client.submit(batches) for _ in range(128) for client in clients]:
            try:
                assert_results_equal(step.result(), batches)
            except hulmesh.StepFailed as error:
                assert error.reason == hulmesh.FailureReason.NO_CAPACITY, error
        assert all(map(is_running, process_ids))
        with cluster.connect(timeout=300) as client:
            assert_results_equal(client.exchange(batches), batches)


def test_relay_survives_the_bytes_of_an_emulated_latency():
    flags = {"experts": 5, "top_k": 1, "hidden": 7168, "expert_mode": "client", "fsync": False}
    flags |= {"topology": "mesh:5x1x1", "data_threads": 1, "compression": "off"}
    flags |= {"link_rate": "unlimited", "link_latency": "100ms"}
    with start_small_cluster(None, **flags) as cluster, cluster.connect(timeout=300) as client:
        x, topk_idx, weights = make_batch(client.settings, 4000)
        limit_process_memory(list_node_processes(cluster)[2], 36)
        handle = client.dispatch({0: (x, np.full_like(topk_idx, 4), np.ones_like(weights))})
        result = client.combine({rank: tokens.x for rank, tokens in handle.items()}, handle)
        assert result.lost_ranks == []
        np.testing.assert_array_equal(result[0].output, x)


@pytest.mark.xfail(run=False, reason="JB1095: depends on a race between the node's threads")
def test_small_step_directly_follows_a_refused_dispatch():
    flags = {"experts": 4, "top_k": 2, "hidden": 4096, "expert_mode": "client", "fsync": False}
    flags |= {"data_threads": 2, "link_rate": "1Gbit", "retain_steps": 2}
    with start_small_cluster("2x2x1", **flags) as cluster, cluster.connect() as client:
        batch = make_batch(client.settings, 1500)
        batch[1][:] = 3
        limit_process_memory(list_node_processes(cluster)[3], 96)
        for _ in range(20):
            with pytest.raises(hulmesh.StepFailed, match="bytes of memory"):
                client.dispatch(dict.fromkeys(client.ranks, batch))
            with contextlib.suppress(hulmesh.StepFailed):
                client.synchronize()
            handle = client.dispatch(dict.fromkeys(client.ranks, tuple(a[:50] for a in batch)))
            client.combine({rank: tokens.x for rank, tokens in handle.items()}, handle)
