"""Replicas share an expert's tokens by their speed."""

import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

from python_support import (
    assert_results_equal,
    combine_slot_terms,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_until,
)


def test_slow_worker_is_named_and_loses_its_load_to_replicas():
    slow_row_counts = []

    def run_slow_expert(layer, expert, rows):
        slow_row_counts.append(len(rows))
        time.sleep(0.05 * len(rows))
        return run_scaling_expert(layer, expert, rows)

    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(start_small_cluster(expert_mode="client", replicas=2))
        stack.enter_context(cluster.connect([0], expert_fn=run_slow_expert))
        stack.enter_context(cluster.connect(range(1, 8), expert_fn=run_scaling_expert))
        client = stack.enter_context(cluster.connect([0]))
        batches = make_batches(client, 12)

        def count_slow_rows():
            slow_row_counts.clear()
            assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)
            return sum(slow_row_counts)

        assert count_slow_rows() > 0
        wait_until(lambda: count_slow_rows() == 0 and cluster.get_status()["slow_workers"] == [0])


def test_slow_rank_of_two_call_steps_is_named_and_loses_its_load_to_replicas():
    def run_step(client, row_seconds):
        batches = make_batches(client, 4)
        handle = client.dispatch(batches, label=0)
        row_count = sum(len(received.x) for received in handle.values())
        time.sleep(row_seconds * row_count)
        result = combine_slot_terms(client, handle)
        assert_results_equal(result, batches, expert_fn=run_scaling_expert)
        return row_count

    with (
        start_small_cluster(expert_mode="client", replicas=2) as cluster,
        cluster.connect([0], world=range(8), model_id="model") as slow_client,
        cluster.connect(range(1, 8), world=range(8), model_id="model") as fast_client,
        ThreadPoolExecutor() as executor,
    ):

        def count_slow_rows():
            slow_count, _ = executor.map(run_step, (slow_client, fast_client), (0.05, 0))
            return slow_count

        assert count_slow_rows() > 0
        wait_until(lambda: count_slow_rows() == 0 and cluster.get_status()["slow_workers"] == [0])


def test_replicas_share_evenly_when_builtin_experts_limit_steps(run_hulmesh, tmp_path):
    # The nearest replica is machine 1 for 7 of the line's 8 machines. An even share is 200 rows.
    placement = tmp_path / "placement.json"
    placement.write_text(json.dumps({"physical_to_logical_map": [[0, 0, -1, -1, -1, -1, -1, -1]]}))
    report = tmp_path / "report.json"
    run_hulmesh(
        *(
            "simulate",
            "--topology=mesh:8x1x1",
            "--experts=1",
            "--top-k=1",
            "--hidden=16",
            "--tokens=50",
        ),
        *("--placement", placement, "--link-rate=unlimited", "--expert-row-time=1ms"),
        *("--workload=balanced", "--steps=5", "--json", report),
    )
    steps = json.loads(report.read_text())["steps"]
    assert steps[0]["step_seconds"] > 0.3
    assert 0.2 <= steps[-1]["step_seconds"] <= 1.2 * 0.2
