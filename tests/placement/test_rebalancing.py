"""The rebalancer and `hulmesh place` on a serving cluster. Every row of every step is checked."""

import itertools
import json
import threading
import time

import numpy as np
import pytest

import hulmesh
from hulmesh import reference
from python_support import (
    assert_results_equal,
    compute_expected,
    connect_slot_worker,
    make_batch,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)

MACHINE_COUNT = 27
FLAGS = {"torus": "3x3x3", "experts": 12, "top_k": 2, "hidden": 16, "allow_faults": True}
SEEDS = itertools.count()


def make_skewed_batches(client, hot_expert, hot_stride=2):
    """One of `hot_stride` tokens picks `hot_expert`."""
    batches = {rank: make_batch(client.settings, 100, next(SEEDS)) for rank in client.ranks}
    for _, topk_idx, _ in batches.values():
        topk_idx[::hot_stride, 0] = hot_expert
    return batches


def list_hosts(client, expert, layer=0):
    rows = client.get_placement()
    slots = np.reshape(rows[layer % len(rows)], (MACHINE_COUNT, -1))
    return np.nonzero((slots == expert).any(axis=1))[0].tolist()


def run_step(client, hot_expert, layer=0, expert_fn=reference.run_builtin_expert, hot_stride=2):
    batches = make_skewed_batches(client, hot_expert, hot_stride)
    assert_results_equal(client.exchange(batches, layer=layer), batches, layer, expert_fn)


def serve_until_replicated(client, hot_expert, layer=0, replica_count=5, **options):
    def is_replicated():
        run_step(client, hot_expert, layer, **options)
        return len(list_hosts(client, hot_expert, layer)) >= replica_count

    wait_until(is_replicated)


def serve_until_nothing_is_refused(client, expert_fn=reference.run_builtin_expert):
    def is_complete():
        batches = make_skewed_batches(client, 0)
        result = client.exchange(batches, allow_refused=True)
        live_ranks = set(batches) - set(result.lost_ranks)
        for rank in live_ranks:
            is_served = ~result[rank].refused
            expected = compute_expected(batches[rank], expert_fn=expert_fn)
            np.testing.assert_array_equal(result[rank].output[is_served], expected[is_served])
        return not any(result[rank].refused.any() for rank in live_ranks)

    wait_until(is_complete)


class SlotWorkers:
    """One worker for each machine. An expert that is not loaded raises, which fails the test."""

    def __init__(self, cluster, slot_count):
        self.slot_count = slot_count
        self.experts = [set() for _ in range(MACHINE_COUNT)]
        self.overflowed = threading.Event()
        self.clients = [connect_slot_worker(cluster, rank, self) for rank in range(MACHINE_COUNT)]

    def load_experts(self, rank, experts):
        time.sleep(0.05)
        self.experts[rank] |= set(experts[0])
        if len(self.experts[rank]) > self.slot_count:
            self.overflowed.set()

    def drop_experts(self, rank, experts):
        self.experts[rank] -= set(experts[0])

    def close(self):
        for client in self.clients:
            client.close()


def test_each_layer_replicates_its_own_hot_expert_within_the_budget():
    with start_small_cluster(**FLAGS, rebalance_slots=27) as cluster, cluster.connect() as client:
        serve_until_replicated(client, hot_expert=3, layer=0)
        assert len(list_hosts(client, 3, layer=1)) == 1
        serve_until_replicated(client, hot_expert=7, layer=1)
        # After a shift, only this demand forces its replicas; see the next test.
        serve_until_replicated(client, hot_expert=5, layer=0, replica_count=7, hot_stride=1)
        assert len(list_hosts(client, 3, layer=0)) < 5
        assert np.shape(client.get_placement()) == (2, MACHINE_COUNT)


def test_new_root_replaces_the_experts_of_dead_machines_and_goes_on_rebalancing():
    with start_small_cluster(**FLAGS, rebalance_slots=24) as cluster, cluster.connect() as client:
        dead_machines = {cluster.get_status()["root"], *list_hosts(client, 0)}
        for machine in dead_machines:
            cluster.inject_fault("kill", machine=machine)
        wait_for_member_count(cluster, MACHINE_COUNT - len(dead_machines))
        serve_until_nothing_is_refused(client)
        with cluster.connect(set(range(MACHINE_COUNT)) - dead_machines) as survivors:
            # With half of the tokens, 4 replicas in 24 slots are within 2% of the best placement,
            # and may stay. With all tokens, fewer than 7 leave a load that forces another move.
            for hot_expert in (4, 9):
                serve_until_replicated(survivors, hot_expert, replica_count=7, hot_stride=1)


@pytest.mark.parametrize("slot_count", [1, 2])
def test_workers_never_exceed_their_slots_and_a_departed_one_is_replaced(slot_count):
    flags = FLAGS | {"layers": 1, "expert_mode": "client", "rebalance_slots": 27}
    with start_small_cluster(**flags) as cluster:
        workers = SlotWorkers(cluster, slot_count)
        with cluster.connect() as client:
            for hot_expert in (3, 8):
                serve_until_replicated(client, hot_expert, expert_fn=run_scaling_expert)
            for host in list_hosts(client, 1):
                workers.clients[host].close()
            serve_until_nothing_is_refused(client, run_scaling_expert)
        workers.close()
    assert not workers.overflowed.is_set()


def test_workers_without_the_load_protocol_keep_their_experts():
    flags = FLAGS | {"expert_mode": "client", "rebalance_slots": 27}
    with (
        start_small_cluster(**flags) as cluster,
        cluster.connect(expert_fn=run_scaling_expert) as client,
    ):
        placement = client.get_placement()
        for _ in range(30):
            run_step(client, 3, expert_fn=run_scaling_expert)
        assert client.get_placement() == placement


def test_client_that_needs_a_fixed_placement_is_rejected():
    with (
        start_small_cluster(**FLAGS, rebalance_slots=27) as cluster,
        pytest.raises(hulmesh.Error, match="--rebalance-slots 27"),
    ):
        cluster.connect([0], fixed_placement=True)


def test_place_uses_the_recent_tokens_and_limits_its_moves(run_hulmesh, tmp_path):
    with start_small_cluster(**FLAGS) as cluster, cluster.connect() as client:
        arguments = ["place", "--state-dir", cluster.state_dir, "--slots", 27, "--max-moves", 3]
        assert "no tokens" in run_hulmesh(*arguments, check=False).stderr
        for _ in range(4):
            run_step(client, hot_expert=3)
        before = np.reshape(client.get_placement()[0], (MACHINE_COUNT, -1))
        output = run_hulmesh(*arguments, "--apply", "--output", tmp_path / "placement.json").stdout
        words = next(line for line in output.splitlines() if line.startswith("Layer 0")).split()
        assert float(words[5]) < 0.8 * float(words[2])
        rows = json.loads((tmp_path / "placement.json").read_text())["physical_to_logical_map"]
        assert client.get_placement() == rows
        after = np.reshape(rows[0], (MACHINE_COUNT, -1))
        assert (
            sum(len(set(new) - set(old) - {-1}) for old, new in zip(before, after, strict=True))
            <= 3
        )
        assert len(list_hosts(client, 3)) > 1
        run_step(client, hot_expert=3)
