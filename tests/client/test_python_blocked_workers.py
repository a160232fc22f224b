"""A worker whose functions block or fail costs only the tokens that nobody else serves."""

import contextlib
import threading
from pathlib import Path

import numpy as np
import pytest

import hulmesh
from client_process import ClientProcess
from python_support import (
    assert_results_equal,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)


def test_blocked_worker_is_avoided_after_one_timeout_and_used_again_when_it_returns():
    may_return = threading.Event()
    call_counts = []

    def run_blocked_expert(layer, expert, rows):
        call_counts.append(1)
        may_return.wait(120)
        return run_scaling_expert(layer, expert, rows)

    with (
        start_small_cluster("2x2x1", replicas=2, expert_mode="client") as cluster,
        cluster.connect([0, 1, 2], expert_fn=run_scaling_expert),
        cluster.connect([3], expert_fn=run_blocked_expert),
        cluster.connect() as client,
        contextlib.ExitStack() as cleanup,
    ):
        cleanup.callback(may_return.set)
        batches = make_batches(client, 30)
        with pytest.raises((hulmesh.StepFailed, hulmesh.OutcomeUnknown)):
            client.exchange(batches, timeout=3)
        wait_until(lambda: cluster.get_status()["absent_workers"] == [3])
        with contextlib.suppress(hulmesh.StepFailed):
            client.synchronize()
        assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)

        may_return.set()
        wait_until(lambda: not cluster.get_status()["absent_workers"])
        call_counts.clear()
        assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)
        assert call_counts


def test_refusal_names_absent_workers_but_not_one_that_still_computes():
    may_return = threading.Event()

    def run_blocked_expert(layer, expert, rows):
        may_return.wait(120)
        return run_scaling_expert(layer, expert, rows)

    flags = {"experts": 4, "top_k": 3, "placement": [0, 1, 2, 3], "allow_faults": True}
    with (
        start_small_cluster("2x2x1", expert_mode="client", **flags) as cluster,
        cluster.connect([1], expert_fn=run_blocked_expert),
        cluster.connect([0]) as client,
        contextlib.ExitStack() as cleanup,
    ):
        cleanup.callback(may_return.set)
        rows, _, weights = make_batches(client, 1)[0]
        cluster.inject_fault("kill", machine=3)
        wait_for_member_count(cluster, 3)
        with pytest.raises((hulmesh.StepFailed, hulmesh.OutcomeUnknown)):
            client.exchange({0: (rows, np.array([[1, -1, -1]]), weights)}, timeout=3)
        wait_until(lambda: cluster.get_status()["absent_workers"] == [0, 1, 2])
        with contextlib.suppress(hulmesh.StepFailed):
            client.synchronize()

        def get_refused_slots():
            batches = {0: (rows, np.array([[1, 2, 3]]), weights)}
            return client.exchange(batches, allow_refused=True)[0].refused_experts[0].tolist()

        wait_until(lambda: get_refused_slots()[1])
        assert get_refused_slots() == [False, True, True]


def block_expert(layer, expert, rows):
    threading.Event().wait(120)


def test_blocked_worker_frees_the_rows_of_failed_steps():
    flags = {"experts": 2, "top_k": 1, "hidden": 8192, "expert_mode": "client"}
    with (
        start_small_cluster("2x1x1", **flags) as cluster,
        ClientProcess(cluster, [0, 1], expert_fn=block_expert) as worker,
        cluster.connect([0]) as client,
    ):
        batch = (np.ones((2048, 8192), np.uint16), np.zeros((2048, 1), int), np.ones((2048, 1)))
        resident_bytes = []
        for _ in range(16):
            with contextlib.suppress(hulmesh.StepFailed, hulmesh.OutcomeUnknown):
                client.exchange({0: batch}, timeout=0.6)
            with contextlib.suppress(hulmesh.StepFailed):
                client.synchronize()
            resident_bytes.append(
                4096 * int(Path(f"/proc/{worker.pid}/statm").read_text().split()[1])
            )
    assert resident_bytes[-1] - resident_bytes[0] < 6 * batch[0].nbytes


def test_failed_drop_is_repeated_before_the_next_load_takes_its_slot():
    held = {0: set(), 1: set()}
    errors = [OSError("the device is busy")]

    def load_experts(rank, experts):
        held[rank] |= set(experts[0])
        assert len(held[rank]) <= 3

    def drop_experts(rank, experts):
        if rank == 0 and errors:
            raise errors.pop()
        held[rank] -= set(experts[0])

    callbacks = {"load_fn": load_experts, "drop_fn": drop_experts, "expert_slot_count": 3}
    with (
        start_small_cluster(
            "2x1x1", experts=4, placement=[0, 1, 2, 3], expert_mode="client"
        ) as cluster,
        cluster.connect(expert_fn=run_scaling_expert, **callbacks) as worker,
    ):
        worker.apply_placement([0, 2, 1, 3])
        wait_until(lambda: not errors)
        worker.apply_placement([0, 3, 1, 2])
        wait_until(lambda: held == {0: {0, 3}, 1: {1, 2}})
