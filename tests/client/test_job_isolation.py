"""Jobs take turns in a worker's queue. The tests count rows, and assert no time."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import hulmesh
from python_support import (
    assert_results_equal,
    make_batch,
    make_batches,
    start_small_cluster,
    wait_until,
)

LARGE_LAYER, OTHER_LAYER = 0, 1


def run_identity_expert(layer, expert, rows):
    return rows


@pytest.mark.parametrize(("priority", "token_count"), [("normal", 1), ("high", 1000)])
def test_other_job_overtakes_the_queued_rows_of_a_large_one(priority, token_count):
    calls, may_run = [], threading.Event()

    def run_experts(layer, experts, row_counts, rows):
        calls.append((layer, len(rows)))
        may_run.wait(60)
        time.sleep(1e-4 * len(rows))
        return rows

    with (
        start_small_cluster("1x1x1", expert_mode="client", hidden=256, copies=1) as cluster,
        cluster.connect(batched_expert_fn=run_experts),
        cluster.connect() as large_client,
        cluster.connect(priority=priority) as client,
    ):
        may_run.set()
        client.exchange(make_batches(client, 8), OTHER_LAYER)
        may_run.clear()
        calls.clear()
        large_batches, batches = make_batches(client, 6000), make_batches(client, token_count, 1)
        large_step = large_client.submit(large_batches, LARGE_LAYER)
        wait_until(lambda: calls)
        step = client.submit(batches, OTHER_LAYER)
        time.sleep(0.5)  # Lets both jobs' rows reach the queue.
        may_run.set()
        assert_results_equal(step.result(), batches, OTHER_LAYER, run_identity_expert)
        assert_results_equal(large_step.result(), large_batches, LARGE_LAYER, run_identity_expert)
    layers, row_counts = np.transpose(calls)
    last_index = np.flatnonzero(layers == OTHER_LAYER)[-1]
    assert row_counts[last_index + 1 :].sum() > 6000 * 4 // 2


def test_unknown_priority_is_rejected():
    with pytest.raises(hulmesh.InvalidArgument, match="priority='urgent'"):
        hulmesh.connect("absent", priority="urgent")


# Slow first calls limit a turn to one job. Of 6,000 tokens, most stay in the queue.
@pytest.mark.parametrize(("first_call_seconds", "token_count"), [(0.03, 1), (0, 6000)])
def test_job_that_is_behind_gets_its_reply_first_and_starves_no_other(
    first_call_seconds, token_count
):
    is_blocked, has_first_output, is_stopped = (threading.Event() for _ in range(3))
    may_continue = threading.Event()

    def run_experts(layer, experts, row_counts, rows):
        if layer == 0:
            is_blocked.set()
            may_continue.wait()
        time.sleep(0 if is_blocked.is_set() else first_call_seconds)
        assert layer != 2 or has_first_output.wait(20)
        time.sleep(0.005 if has_first_output.is_set() else 0)
        return rows

    def repeat_layer(client):
        while not is_stopped.is_set():
            client.exchange(batches, 1)

    with (
        start_small_cluster("1x1x1", expert_mode="client", layers=8, copies=1) as cluster,
        cluster.connect(batched_expert_fn=run_experts) as worker,
        cluster.connect(durable=False) as ahead,
        cluster.connect(durable=False) as behind,
        ThreadPoolExecutor() as pool,
    ):
        batches = make_batches(worker, 1)
        for client in (worker, behind, ahead):
            client.exchange(batches, 1)
        worker.submit(make_batches(worker, token_count), 0)
        is_blocked.wait()
        steps = []
        for client, layer in ((behind, 1), (ahead, 2)):
            steps.append(client.submit(batches, layer))
            time.sleep(1)
        may_continue.set()
        steps[0].result()
        has_first_output.set()
        steps[1].result()

        futures = [pool.submit(repeat_layer, client) for client in (worker, behind)]
        try:
            for _ in range(20):
                ahead.exchange(batches, 2)
        finally:
            is_stopped.set()
        for future in futures:
            future.result()


def test_prefill_on_another_rank_of_a_worker_yields_to_a_high_priority_job():
    """A call of one row exceeds a turn of 20 ms, so no delay can enlarge a batch. The
    prefill outlasts the 64 batches for which the worker remembers another job."""
    calls, prefill_token_count = [], 100

    def run_experts(layer, experts, row_counts, rows):
        calls.append((layer, len(rows)))
        is_decode_late = all(each == LARGE_LAYER for each, _ in calls[-16:])
        time.sleep(2 if is_decode_late else 0.021)
        return rows

    # A worker splits no 64 KiB of requests.
    flags = {"experts": 4, "top_k": 1, "hidden": 32768, "expert_mode": "client"}
    with (
        start_small_cluster("2x2x1", **flags) as cluster,
        cluster.connect(batched_expert_fn=run_experts),
        cluster.connect([2], durable=False, timeout=300) as prefill_client,
        cluster.connect([3], durable=False, timeout=300, priority="high") as decode_client,
    ):
        prefill_batch = make_batch(prefill_client.settings, prefill_token_count)
        decode_batch = make_batch(decode_client.settings, 1)
        prefill_batch[1][:], decode_batch[1][:] = 1, 0
        decode_client.exchange({3: decode_batch}, OTHER_LAYER)
        prefill = prefill_client.submit({2: prefill_batch}, LARGE_LAYER)
        while not prefill.done():
            decode_client.exchange({3: decode_batch}, OTHER_LAYER)
        prefill.result()
    assert {row_count for _, row_count in calls} == {1}
