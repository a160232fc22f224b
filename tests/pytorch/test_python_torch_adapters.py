"""A parallelized model keeps its checks under the calls that PEFT makes."""

import contextlib
from types import SimpleNamespace

import pytest

import hulmesh
from torch_support import torch
from transformers_support import (
    assert_logits_are_close,
    compute_logits,
    create_model,
    make_prompt,
    parallelize_rank,
    start_model_cluster,
)


@pytest.mark.parametrize("reuses_config", [False, True])
def test_adapter_with_the_name_of_a_merged_one_is_rejected(reuses_config):
    model, config = create_model(), SimpleNamespace(target_parameters=["mlp.experts.down_proj"])
    model.peft_config = {"default": config}  # `merge_and_unload` leaves it.
    with (
        start_model_cluster(1) as cluster,
        parallelize_rank(model, cluster, 0, 1).expert_parallelism,
    ):
        assert_logits_are_close(compute_logits(model), compute_logits(create_model()))
        model.peft_config["default"] = config if reuses_config else SimpleNamespace(**vars(config))
        with pytest.raises(hulmesh.InvalidArgument, match="adapter 'default' targets"):
            compute_logits(model)


@pytest.mark.parametrize("name", ["forward", "base_model"])
def test_pass_without_the_hooks_of_the_model_waits_for_its_acknowledgements(name):
    model = create_model()
    with start_model_cluster(1) as cluster, torch.no_grad():
        parallelism = parallelize_rank(model, cluster, 0, 1, timeout=10).expert_parallelism
        try:
            compute_logits(model)
            for member in range(2):
                cluster.inject_fault("pause", etcd_member=member)
            with pytest.raises(hulmesh.OutcomeUnknown):
                getattr(model, name)(make_prompt(0))
        finally:
            for member in range(2):
                cluster.inject_fault("resume", etcd_member=member)
            with contextlib.suppress(hulmesh.StepFailed, hulmesh.OutcomeUnknown):
                parallelism.close(wait=False)
