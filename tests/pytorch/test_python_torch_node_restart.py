"""A parallelized model's inference passes while its own node restarts."""

import pytest

from torch_support import torch
from transformers_support import (
    EXPERT_COUNT,
    compute_logits,
    create_model,
    make_row,
    parallelize_rank,
    start_model_cluster,
)


@pytest.mark.parametrize(("layer", "durable"), [(0, True), (2, True), (1, False)])
def test_pass_outlasts_a_restart_during_a_layer(layer, durable):
    with start_model_cluster(3, make_row(range(EXPERT_COUNT), [], [])) as cluster:
        model = parallelize_rank(create_model(), cluster, 0, rank_count=1, durable=durable)
        with model.expert_parallelism:
            expected = compute_logits(model)
            assert (cluster.get_status()["token_count"] > 0) == durable

            def restart_node(*arguments):
                hook.remove()
                cluster.inject_fault("restart", machine=0)

            activation = model.model.layers[layer].mlp.experts.act_fn
            hook = activation.register_forward_pre_hook(restart_node)
            assert torch.equal(compute_logits(model), expected)
            assert not activation._forward_pre_hooks
