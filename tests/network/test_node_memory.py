"""Steps at the limit of their nodes' memory either commit or fail with NO_CAPACITY."""

import re
import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import hulmesh
from python_support import assert_results_equal, make_batch, start_small_cluster


def limit_memory(cluster, additional_mebibytes):
    for path in cluster.state_dir.glob("machines/*/pid"):
        process_id = int(path.read_text().split()[0])
        status = Path(f"/proc/{process_id}/status").read_text()
        limit = (int(re.search(r"VmData:\s*(\d+)", status)[1]) << 10) + (additional_mebibytes << 20)
        resource.prlimit(process_id, resource.RLIMIT_DATA, (limit, limit))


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
