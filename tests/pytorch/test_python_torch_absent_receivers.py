"""A process that restarts does not get the checkpoint's weights of another's modified expert."""

import contextlib

import pytest

import hulmesh
from python_support import wait_for_member_count, wait_until
from torch_support import run_thread_ranks
from transformers_support import (
    assert_logits_are_close,
    compute_logits,
    create_model,
    list_expert_parameters,
    parallelize_rank,
    start_model_cluster,
)

OWNER_ROW = [*range(4), *[-1] * 4, *range(4, 8), *[-1] * 20]


@pytest.mark.parametrize("owner_slots", [OWNER_ROW[:8], [-1] * 8], ids=["replica", "move"])
def test_closed_process_gets_no_modified_expert_of_an_absent_one(tmp_path, owner_slots):
    create_model().save_pretrained(tmp_path)
    with (
        start_model_cluster(4, OWNER_ROW) as cluster,
        hulmesh.connect(cluster.state_dir) as operator,
        contextlib.ExitStack() as cleanup,
    ):

        def start_rank(rank, model):
            parallelize_rank(model, cluster, rank, 3, checkpoint=tmp_path)
            cleanup.callback(model.expert_parallelism.close, wait=False)
            return model

        models = [create_model() for _ in range(3)]
        run_thread_ranks(3, lambda rank, _: start_rank(rank, models[rank]))
        for parameter in list_expert_parameters(models[0]):
            parameter.detach().neg_()
        expected = compute_logits(models[2])
        models[1].expert_parallelism.close(wait=False)
        wait_until(lambda: 1 in cluster.get_status()["absent_workers"])
        cluster.inject_fault("kill", machine=0)
        wait_for_member_count(cluster, 3)
        row = [*owner_slots, *range(8), *[-1] * 16]
        with pytest.raises(hulmesh.Error, match="rank=0 differs from the checkpoint"):
            operator.apply_placement([row])
        cluster.inject_fault("restart", machine=0)
        wait_for_member_count(cluster, 4)
        wait_until(lambda: 0 not in cluster.get_status()["absent_workers"])
        assert_logits_are_close(compute_logits(start_rank(1, create_model())), expected)
