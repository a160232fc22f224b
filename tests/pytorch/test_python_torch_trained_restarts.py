"""A restarted process of a parallelized model does not replace trained experts."""

import threading

import pytest

import hulmesh
from python_support import wait_for_member_count
from torch_support import torch
from transformers_support import (
    compute_logits,
    create_model,
    list_expert_parameters,
    parallelize_rank,
    run_backward,
    run_model_ranks,
    start_model_cluster,
)


def test_process_serves_nothing_while_its_launch_is_rejected(monkeypatch):
    from hulmesh.transformers._processes import PeerProcesses

    def miss_first_check(peers):
        """As if the machine of the trained process were absent."""
        monkeypatch.undo()
        monkeypatch.setattr(peers, "wait_for_workers", lambda: wait_for_evaluation(peers))

    def wait_for_evaluation(peers):
        status = PeerProcesses.wait_for_workers(peers)
        is_connected.set()
        is_evaluated.wait(60)
        return status

    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        torch.optim.SGD(list_expert_parameters(model), lr=1).step()
        barrier()
        if rank == 1:
            model.expert_parallelism.close(wait=False)
            monkeypatch.setattr(PeerProcesses, "reject_trained_processes", miss_first_check)
            with pytest.raises(hulmesh.Error, match=r"ranks \[0\] have trained the experts"):
                parallelize_rank(create_model(), cluster, 1, timeout=10)
            return
        assert is_connected.wait(60)
        try:
            with pytest.raises(hulmesh.TokensRefused):
                compute_logits(model.eval())
        finally:
            is_evaluated.set()

    is_connected, is_evaluated = threading.Event(), threading.Event()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_check_waits_for_a_marker_that_reconnects_after_its_worker(monkeypatch):
    from hulmesh.transformers._processes import PeerProcesses, get_trained_model_id

    def make_status(lost_ranks):
        worker = {"job": 1, "model_id": "model", "ranks": [0], "lost_ranks": []}
        marker = worker | {"model_id": get_trained_model_id("model"), "lost_ranks": lost_ranks}
        return {"jobs": [worker, marker | {"job": 2}], "dead_machines": []}

    peers, statuses = PeerProcesses(None, 1, 2, "model", 60), map(make_status, ([0], []))
    monkeypatch.setattr(peers, "_try_read_status", lambda: next(statuses))
    with pytest.raises(hulmesh.Error, match=r"ranks \[0\] have trained the experts"):
        peers.reject_trained_processes(timeout=0)


def test_launch_does_not_wait_for_the_lost_marker_of_an_earlier_process():
    def exit_during_outage(rank, model, barrier):
        run_backward(model, rank)
        barrier()
        if rank == 2:
            cluster.inject_fault("kill", machine=2)
            wait_for_member_count(cluster, 2)

    def check_rank(rank, model, barrier):
        assert model.expert_parallelism._peers._marker_deadline is None

    with start_model_cluster(3, [*range(8), -1]) as cluster:
        run_model_ranks(cluster, exit_during_outage, [create_model() for _ in range(3)])
        cluster.inject_fault("restart", machine=2)
        run_model_ranks(cluster, check_rank, [create_model() for _ in range(3)])


@pytest.mark.parametrize(
    "flags", [[False], [True], pytest.param([False, True], marks=pytest.mark.xfail(reason="CN113"))]
)
def test_restart_beside_frozen_experts_is_rejected_if_it_discards_trained_ones(flags):
    """`flags` has the `requires_grad` of rank 1's experts in each pass."""

    def check_rank(rank, model, barrier):
        for flag in flags:
            for parameter in list_expert_parameters(model):
                parameter.requires_grad_(flag and rank == 1)
            run_backward(model, rank)
        torch.optim.SGD(list_expert_parameters(model), lr=1).step()
        barrier()
        if rank == 0:
            return
        model.expert_parallelism.close(wait=False)
        if any(flags):
            with pytest.raises(hulmesh.Error, match=r"ranks \[0\] have trained the experts"):
                parallelize_rank(create_model(), cluster, 1, timeout=5)
        else:
            parallelize_rank(create_model(), cluster, 1).expert_parallelism.close(wait=False)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)
