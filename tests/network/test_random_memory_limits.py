"""Random workloads and faults under limits on memory end no process and change no result."""

import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from history_checker.limit_run import LimitSettings, run_under_limits

import hulmesh
from client_process import ClientProcess
from memory_limits import is_running, limit_process_memory, list_node_processes
from python_support import (
    combine_slot_terms,
    compute_expected,
    make_batch,
    run_scaling_expert,
    start_small_cluster,
)

MACHINE_COUNT = 8


def run_job(client, generator, is_two_call):
    """Checks the steps that commit. The others must fail for lack of memory, with both sizes."""
    token_count = generator.choice([10, 100, 1000])
    x, topk_idx, weights = make_batch(client.settings, token_count, generator.randrange(100))
    topk_idx[:, 0] = generator.randrange(client.settings.expert_count)
    batches = dict.fromkeys(client.ranks, (x, topk_idx, weights))
    expected = compute_expected((x, topk_idx, weights), expert_fn=run_scaling_expert)

    def run_two_call_step():
        return [combine_slot_terms(client, client.dispatch(batches))]

    def run_pipelined_steps():
        steps = [client.submit(batches, copy=False) for _ in range(min(20, 1000 // token_count))]
        return [step.result() for step in steps]

    try:
        for result in run_two_call_step() if is_two_call else run_pipelined_steps():
            for rank in client.ranks:
                np.testing.assert_array_equal(result[rank].output, expected)
    except hulmesh.StepFailed as error:
        assert error.reason == hulmesh.FailureReason.NO_CAPACITY, error
        assert "bytes of memory" in str(error)


@pytest.mark.parametrize("seed", range(3))
def test_no_process_exits(seed):
    generator = random.Random(seed)
    flags = {"experts": 8, "top_k": 2, "hidden": 2048, "layers": 1, "expert_mode": "client"}
    flags |= {"link_rate": "1Gbit", "data_threads": 1 + seed % 2, "allow_faults": True}
    with (
        start_small_cluster(fsync=False, **flags) as cluster,
        ClientProcess(cluster, range(MACHINE_COUNT), expert_fn=run_scaling_expert) as worker,
    ):
        clients = [cluster.connect(timeout=300) for _ in range(3)]
        process_ids = [*list_node_processes(cluster), worker.pid]
        for process_id in process_ids:
            limit_process_memory(process_id, generator.choice([32, 48, 96, 192]))
        for _ in range(2):
            link = {"machine": generator.randrange(MACHINE_COUNT), "direction": "+x"}
            generators = [random.Random(generator.random()) for _ in clients]
            with ThreadPoolExecutor(len(clients)) as executor:
                jobs = executor.map(run_job, clients, generators, [False, False, True])
                if generator.random() < 0.5:
                    cluster.inject_fault("slow_link", fraction=0.1, **link)
                else:
                    cluster.inject_fault("cut_link", **link)
                list(jobs)
            cluster.inject_fault("restore_link", **link)
            assert all(map(is_running, process_ids))
        for client in clients:
            client.close()


@pytest.mark.parametrize(
    ("seed", "fault_count"),
    [(2, 3), (6, 3), pytest.param(1222, 8, marks=pytest.mark.xfail(run=False, reason="JB1094"))],
)
def test_no_process_exits_at_the_lowest_limits(hulmesh_path, tmp_path, seed, fault_count):
    """Seed 2 has durable steps beside the rings of clients, and seed 6 has 512 open calls."""
    findings = run_under_limits(LimitSettings(seed, faults=fault_count), hulmesh_path, tmp_path)
    assert findings.violations == []
