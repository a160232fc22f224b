"""Jobs take turns in a worker's queue. The tests count rows, and assert no time."""

import threading
import time

import numpy as np
import pytest

import hulmesh
from python_support import assert_results_equal, make_batches, start_small_cluster, wait_until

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
