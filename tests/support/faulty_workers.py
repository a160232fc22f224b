"""Workers whose expert function blocks or raises on demand."""

import contextlib
import threading

import pytest

from python_support import (
    assert_results_equal,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_until,
)

FAULTY_RANK = 3
LOAD_OPTIONS = {"load_fn": lambda *_: None, "drop_fn": lambda *_: None, "expert_slot_count": 32}


class FaultyExpert:
    """Blocks or raises while `fault` says so. The end of its `with` block releases its calls."""

    def __init__(self):
        self.fault = None
        self.failing_experts = set()  # These raise in any case.
        self.is_entered = threading.Event()
        self._may_return = threading.Event()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.recover()

    def __call__(self, layer, expert, rows):
        if self.fault == "raise" or expert in self.failing_experts:
            self.is_entered.set()
            raise RuntimeError(f"device error in expert={expert}")
        if self.fault == "block":
            self.is_entered.set()
            self._may_return.wait(120)
        return run_scaling_expert(layer, expert, rows)

    def recover(self):
        self.fault = None
        self._may_return.set()


@contextlib.contextmanager
def start_workers(torus="2x2x1", **flags):
    """Yields the cluster, the worker of FAULTY_RANK, and its expert function."""
    expert = FaultyExpert()
    with start_small_cluster(torus, expert_mode="client", layers=1, **flags) as cluster:
        ranks = set(range(cluster.get_status()["machine_count"])) - {FAULTY_RANK}
        options = {"model_id": "v1", **LOAD_OPTIONS}
        with (
            cluster.connect(sorted(ranks), expert_fn=run_scaling_expert, **options),
            cluster.connect([FAULTY_RANK], expert_fn=expert, **options) as worker,
            expert,
        ):
            wait_for_absent_workers(cluster, [])
            yield cluster, worker, expert


def wait_for_absent_workers(cluster, machines):
    wait_until(lambda: cluster.get_status()["absent_workers"] == machines)


def exchange_and_check(client):
    batches = make_batches(client, 16)
    assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)


def raise_update_error():
    raise FileNotFoundError("the checkpoint is missing")


def cause_hidden_fault(get_status, worker, expert, client, fault):
    """Makes `worker` fail while the other replicas complete every step, until it is listed."""
    for _ in range(20):
        exchange_and_check(client)
    if fault == "update":
        with pytest.raises(FileNotFoundError):
            worker.set_model_id("v2", raise_update_error)
    expert.fault = fault

    def is_listed():
        exchange_and_check(client)
        return get_status()["absent_workers"] == list(worker.ranks)

    wait_until(is_listed)
