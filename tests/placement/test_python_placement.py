"""Placement changes under workers that load, hang, fail, leave or assume a fixed placement."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from python_support import (
    RECORDED_TIMEOUT_SECONDS,
    assert_results_equal,
    connect_slot_worker,
    define_cluster_fixture,
    make_batches,
    run_scaling_expert,
    wait_for_member_count,
    wait_until,
)

INITIAL = [[0, 1, 2, 3, 4, 5, 6, 7]]
SWAPPED = [[2, 1, 0, 3, 4, 5, 6, 7]]
cluster = define_cluster_fixture(
    "function", torus="2x2x1", experts=8, placement=INITIAL, expert_mode="client", allow_faults=True
)


class SlotWorker:
    """Fails the expert call, and with it the test, if the expert is not loaded."""

    def __init__(self, slot_count=3):
        self.experts = {rank: set() for rank in range(4)}
        self.slot_count = slot_count
        self.may_load = threading.Event()
        self.may_load.set()

    def load_experts(self, rank, experts):
        assert self.may_load.wait(120)
        self.experts[rank] |= set(experts[0])
        assert len(self.experts[rank]) <= self.slot_count

    def drop_experts(self, rank, experts):
        self.experts[rank] -= set(experts[0])

    def holds_only(self, placement):
        return all(self.experts[r] == set(placement[0][2 * r : 2 * r + 2]) for r in range(4))


@pytest.fixture
def worker(cluster, request):
    worker = SlotWorker(getattr(request, "param", 3))
    clients = [connect_slot_worker(cluster, rank, worker) for rank in range(4)]
    yield worker
    worker.may_load.set()
    for client in clients:
        client.close()


def exchange_and_check(client):
    batches = make_batches(client, 30)
    assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)


def test_moves_under_pipelined_steps_refuse_nothing_and_free_the_old_slots(cluster, worker):
    with cluster.connect() as client, cluster.connect([]) as operator:

        def move_experts():
            for placement in [SWAPPED, INITIAL] * 2 + [SWAPPED]:
                operator.apply_placement(placement)

        mover = threading.Thread(target=move_experts)
        mover.start()
        batches = make_batches(client, 10)
        while mover.is_alive():
            for step in [client.submit(batches) for _ in range(8)]:
                assert_results_equal(step.get_outputs(), batches, expert_fn=run_scaling_expert)
        assert client.get_placement() == SWAPPED
        wait_until(lambda: worker.holds_only(SWAPPED))


def test_load_that_hangs_stops_no_step_and_is_never_installed(cluster, worker):
    with cluster.connect() as client:
        exchange_and_check(client)
        worker.may_load.clear()
        with pytest.raises(hulmesh.Error) as error:
            client.apply_placement(SWAPPED, timeout=RECORDED_TIMEOUT_SECONDS)
        assert not isinstance(error.value, hulmesh.OutcomeUnknown)
        exchange_and_check(client)
        worker.may_load.set()
        time.sleep(0.5)
        wait_until(lambda: worker.holds_only(INITIAL))
        assert client.get_placement() == INITIAL
        client.apply_placement(SWAPPED)
        exchange_and_check(client)


def test_close_during_a_load_leaves_the_outcome_of_the_placement_unknown(cluster, worker):
    with cluster.connect([]) as client, ThreadPoolExecutor(1) as pool:
        worker.may_load.clear()
        change = pool.submit(client.apply_placement, SWAPPED)
        wait_until(lambda: cluster.get_status()["is_loading_placement"])
        client.close()
        with pytest.raises(hulmesh.OutcomeUnknown, match="closed"):
            change.result()
    worker.may_load.set()
    wait_until(lambda: worker.holds_only(SWAPPED))


@pytest.mark.parametrize("worker", [2], indirect=True)
def test_move_without_a_spare_slot_is_rejected(cluster, worker):
    with cluster.connect() as client:
        with pytest.raises(hulmesh.Error, match="slot"):
            client.apply_placement(SWAPPED)
        exchange_and_check(client)


def test_worker_whose_node_was_away_loads_the_new_placement_before_it_serves(cluster, worker):
    with cluster.connect([0]) as client:
        exchange_and_check(client)
        cluster.inject_fault("kill", machine=1)
        wait_for_member_count(cluster, 3)
        client.apply_placement(SWAPPED)
        cluster.inject_fault("restart", machine=1)
        wait_for_member_count(cluster, 4)
        wait_until(
            lambda: worker.holds_only(SWAPPED) and not cluster.get_status()["absent_workers"]
        )
        exchange_and_check(client)


def test_worker_that_connects_after_a_change_is_told_its_experts_first(cluster):
    events = []

    def run_expert(layer, expert, rows):
        events.append(expert)
        return run_scaling_expert(layer, expert, rows)

    with cluster.connect([]) as operator:
        operator.apply_placement(SWAPPED)
    with (
        cluster.connect([1, 2, 3], expert_fn=run_scaling_expert),
        cluster.connect([0], expert_fn=run_expert, placement_fn=lambda *each: events.append(each)),
        cluster.connect() as client,
    ):
        exchange_and_check(client)
        assert events[0] == (0, [[1, 2]])


def test_change_is_rejected_while_a_client_assumes_a_fixed_placement(cluster):
    with cluster.connect([]) as operator:
        with (
            cluster.connect([2], fixed_placement=True),
            pytest.raises(hulmesh.Error, match="fixed"),
        ):
            operator.apply_placement(SWAPPED)
        assert operator.get_placement() == INITIAL
        operator.apply_placement(SWAPPED)


def test_fixed_placement_without_ranks_is_invalid(cluster):
    with pytest.raises(hulmesh.InvalidArgument, match="fixed placement needs ranks"):
        cluster.connect([], fixed_placement=True)


@pytest.mark.parametrize("callback_name", ["load_fn", "placement_fn"])
def test_load_that_fails_during_a_change_abandons_it_and_does_not_end_serve(cluster, callback_name):
    def load_experts(rank, experts):
        if rank == 0 and 2 in experts[0]:
            raise MemoryError("no room for the weights")

    options = {callback_name: load_experts}
    with cluster.connect(expert_fn=run_scaling_expert, **options) as worker:
        with pytest.raises(hulmesh.Error, match="no room for the weights"):
            worker.apply_placement(SWAPPED)
        worker.serve(timeout=0.1)
        assert worker.get_placement() == INITIAL
        exchange_and_check(worker)


def test_load_of_the_placement_in_use_that_fails_ends_serve(cluster):
    def load_experts(rank, experts):
        raise MemoryError("no room for the weights")

    with (
        cluster.connect([0], expert_fn=run_scaling_expert, load_fn=load_experts) as worker,
        pytest.raises(hulmesh.ExpertFailed, match="no room for the weights"),
    ):
        worker.serve(timeout=60)


def test_rows_of_unequal_length_keep_their_hosts(cluster):
    with cluster.connect([]) as operator:
        operator.apply_placement([SWAPPED[0], [0, 1, 2, 3, -1, -1, 4, 5, -1, 6, 7, 0]])
        assert operator.get_placement() == [
            [2, 1, -1, 0, 3, -1, 4, 5, -1, 6, 7, -1],
            [0, 1, 2, 3, -1, -1, 4, 5, -1, 6, 7, 0],
        ]
