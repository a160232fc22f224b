"""The manual's fine-tuning loop trains on every batch or raises, while nodes and processes fail."""

import re
import threading
from pathlib import Path

import pytest

import hulmesh
from python_support import wait_for_member_count
from torch_support import torch
from transformers_support import (
    EXPERT_COUNT,
    compute_logits,
    create_model,
    make_prompt,
    make_row,
    parallelize_rank,
    run_model_ranks,
    run_training_pass,
    start_model_cluster,
)

MANUAL = (Path(__file__).parents[2] / "docs" / "transformers.md").read_text()
ROW = make_row(range(EXPERT_COUNT), [], [])


def run_manual_loop(model, rank, handle_commit):
    """Calls `handle_commit(index)` before each optimizer step."""
    program = re.search(r"## Fine-tune\n.*?```python.*?\n(.*?)\nwith ", MANUAL, re.DOTALL)[1]
    variables = {
        "torch": torch,
        "hulmesh": hulmesh,
        "model": model,
        "parallelism": model.expert_parallelism,
        "batches": [{"input_ids": make_prompt(rank), "labels": make_prompt(rank)}] * 4,
        "add_up_shared_gradients": lambda: handle_commit(variables["index"]),
    }
    exec(program, variables)


def test_loop_waits_for_a_node_and_skips_no_batch(run_hulmesh):  # CN419
    def check_rank(rank, model, barrier):
        def handle_commit(index):
            indexes.append(index)
            barrier()
            if (rank, index) == (1, 1):
                cluster.inject_fault("kill", machine=1)
                wait_for_member_count(cluster, 2)
                restart.start()
            barrier()

        indexes = []
        run_manual_loop(model, rank, handle_commit)
        return indexes

    with start_model_cluster(3, ROW) as cluster:
        restart = threading.Timer(3, run_hulmesh, ("up", "--state-dir", cluster.state_dir))
        assert run_model_ranks(cluster, check_rank) == [[0, 1, 2, 3]] * 2
        restart.join()


def test_loop_raises_after_the_end_of_a_process():  # CN419
    def check_rank(rank, model, barrier):
        model.expert_parallelism.begin_training()
        barrier()
        if rank == 1:
            return model.expert_parallelism.close(wait=False)
        model.expert_parallelism.client._timeout = 5
        with pytest.raises(hulmesh.Unavailable, match="restart all"):
            run_manual_loop(model, rank, pytest.fail)

    with start_model_cluster(3, ROW) as cluster:
        run_model_ranks(cluster, check_rank)


def test_loop_outlasts_an_outage_before_the_backward_pass(run_hulmesh):  # CN411
    def stop_nodes(*arguments):
        hook.remove()
        run_hulmesh("down", "--state-dir", cluster.state_dir)
        restart.start()

    with start_model_cluster(3, ROW) as cluster:
        restart = threading.Timer(2, run_hulmesh, ("up", "--state-dir", cluster.state_dir))
        model, indexes = parallelize_rank(create_model(), cluster, 0, rank_count=1), []
        hook = model.lm_head.weight.register_hook(stop_nodes)
        with model.expert_parallelism:
            try:
                run_manual_loop(model, 0, indexes.append)
            finally:
                restart.join()
    assert indexes == [0, 1, 2, 3]


def test_rank_that_is_lost_before_a_recomputation_fails_the_iteration():  # CN527
    def check_rank(rank, model, barrier):
        def lose_rank(gradient):
            barrier()
            if rank == 1:
                model.expert_parallelism.close(wait=False)
                raise MemoryError

        model.gradient_checkpointing_enable()
        model.lm_head.weight.register_hook(lose_rank)
        with (
            pytest.raises(MemoryError if rank == 1 else hulmesh.IterationFailed),
            model.expert_parallelism.run_iteration(0),
        ):
            run_training_pass(model, rank)

    with start_model_cluster(3, ROW) as cluster:
        run_model_ranks(cluster, check_rank)


def test_failure_of_another_job_in_a_pass_reaches_the_peers():  # JB528
    def raise_failure(*arguments):
        raise hulmesh.StepFailed("a step of another job has failed", None)

    def check_rank(rank, model, barrier):
        model.expert_parallelism.begin_training()
        if rank == 1:
            model.model.layers[1].register_forward_pre_hook(raise_failure)
        with pytest.raises(hulmesh.StepFailed, match="a step of another job"):
            compute_logits(model)

    with start_model_cluster(3, ROW) as cluster:
        run_model_ranks(cluster, check_rank)
