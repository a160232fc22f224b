"""`parallelize(directory)` reads the tensors that `from_pretrained` does, and saving loses none."""

import contextlib
from types import SimpleNamespace

import pytest

import hulmesh
from torch_support import torch
from transformers_support import (
    COMMON_SETTINGS,
    assert_logits_are_close,
    compute_logits,
    create_model,
    list_expert_parameters,
    run_backward,
    run_model_ranks,
    start_model_cluster,
    transformers,
)

SETTINGS = {key: COMMON_SETTINGS[key] for key in COMMON_SETTINGS if key != "num_hidden_layers"}
SETTINGS |= {"head_dim": 32}
MOE_SETTINGS = {"num_experts": 8, "moe_intermediate_size": 24, "num_hidden_layers": 2}
MODEL_SETTINGS = {
    "gemma4_text": {key: SETTINGS[key] for key in SETTINGS if key != "num_experts_per_tok"}
    | MOE_SETTINGS
    | {"enable_moe_block": True, "top_k_experts": 2, "vocab_size_per_layer_input": 100},
    "granitemoe": SETTINGS | {"num_hidden_layers": 2},
    "nemotron_h": SETTINGS
    | {"layers_block_type": ["attention", "moe"] * 2, "n_routed_experts": 8}
    | {"moe_intermediate_size": 24, "moe_shared_expert_intermediate_size": 24},
    "qwen3_5_moe": {
        "text_config": SETTINGS | MOE_SETTINGS | {"layer_types": ["full_attention"] * 2},
        "vision_config": {"depth": 1, "hidden_size": 32, "num_heads": 2, "out_hidden_size": 64},
    },
}


def assert_directory_gives_the_plain_model(directory):
    from hulmesh.transformers import parallelize

    expected = compute_logits(transformers.AutoModelForCausalLM.from_pretrained(directory))
    model = parallelize(directory)
    with model.expert_parallelism:
        assert_logits_are_close(compute_logits(model), expected)


@pytest.mark.parametrize("model_type", MODEL_SETTINGS)
def test_checkpoint_with_other_names_gives_the_plain_model(tmp_path, model_type):
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(model_type, **MODEL_SETTINGS[model_type])
    model_class = transformers.AutoModelForCausalLM
    if "vision_config" in MODEL_SETTINGS[model_type]:
        model_class = transformers.AutoModelForImageTextToText
    model_class.from_config(config, dtype=torch.bfloat16).save_pretrained(tmp_path)
    assert_directory_gives_the_plain_model(tmp_path)


@pytest.mark.parametrize("shard_sizes", [("1GB", "100KB"), ("100KB", "1GB")])
def test_directory_that_was_saved_twice_gives_one_model(tmp_path, shard_sizes):
    for seed, size in enumerate(shard_sizes):
        create_model(seed=seed).save_pretrained(tmp_path, max_shard_size=size)
    assert_directory_gives_the_plain_model(tmp_path)


def test_tensor_under_two_names_is_rejected(tmp_path):
    from safetensors.torch import load_file, save_file

    from hulmesh.transformers import parallelize

    create_model("mixtral").save_pretrained(tmp_path)
    tensors = load_file(tmp_path / "model.safetensors")
    key = "model.layers.0.block_sparse_moe.experts.0.w2.weight"
    tensors[key.replace("block_sparse_moe", "mlp")] = -tensors[key]
    save_file(tensors, tmp_path / "other.safetensors")
    (tmp_path / "other.safetensors").replace(tmp_path / "model.safetensors")
    with pytest.raises(hulmesh.InvalidArgument, match="twice"):
        parallelize(create_model("mixtral"), checkpoint=tmp_path)


def call_as_trainer(function, *arguments, **options):
    """Trainer itself needs the package accelerate."""
    return eval("function(*arguments, **options)", {"__name__": "transformers.trainer"}, locals())


def test_save_pretrained_raises_where_it_would_lose_experts(tmp_path):
    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        return model.requires_grad_(False)

    source_directory, output_directory = tmp_path / "source", tmp_path / "output"
    create_model().save_pretrained(source_directory)
    expected = (source_directory / "model.safetensors").read_bytes()
    with start_model_cluster() as cluster:
        model, _ = run_model_ranks(cluster, check_rank, checkpoint=source_directory)
    for state in (None, model.state_dict()):
        with pytest.raises(hulmesh.InvalidArgument, match="other processes' trainable experts"):
            call_as_trainer(model.save_pretrained, output_directory, state_dict=state)
    state = {key: each for key, each in state.items() if "local_experts" not in key}
    with pytest.raises(hulmesh.InvalidArgument, match="has the checkpoint"):
        model.save_pretrained(source_directory, state_dict=state)
    assert (source_directory / "model.safetensors").read_bytes() == expected
    with pytest.raises(hulmesh.InvalidArgument, match="has the checkpoint"):
        model.base_model.save_pretrained(source_directory)
    with pytest.raises(hulmesh.InvalidArgument, match="no experts of other processes"):
        model.save_pretrained(output_directory)
    assert not output_directory.exists()
    model.save_pretrained(output_directory, state_dict=state)
    assert (output_directory / "model.safetensors").exists()


@pytest.mark.parametrize(
    ("row", "model_id"), [(range(8), None), ([*[-1] * 8, *range(8)], "explicit")]
)
def test_trainer_does_not_save_if_only_another_process_trains_experts(tmp_path, row, model_id):
    def check_rank(rank, model, barrier):
        for is_trainable in (False, True):
            for parameter in list_expert_parameters(model):
                parameter.requires_grad_(is_trainable and rank == 1)
            run_backward(model, rank)
            for state in (None, model.state_dict()) if rank == 0 else ():
                with (
                    pytest.raises(hulmesh.InvalidArgument, match="trainable experts")
                    if is_trainable
                    else contextlib.nullcontext()
                ):
                    call_as_trainer(model.save_pretrained, tmp_path, state_dict=state)

    with start_model_cluster(row=row) as cluster:
        run_model_ranks(cluster, check_rank, model_id=model_id)


def test_trainer_loads_the_state_of_another_rank_only_with_frozen_experts(tmp_path):
    with start_model_cluster() as cluster:
        first, second = run_model_ranks(cluster, lambda rank, model, barrier: model)
    state = first.state_dict() | {"lm_head.weight": torch.zeros(100, 64)}
    with pytest.raises(hulmesh.InvalidArgument, match=r"but not .*local_experts\.4\."):
        call_as_trainer(second.load_state_dict, state, strict=False)
    assert second.lm_head.weight.any()
    assert second.load_state_dict(first.state_dict(), strict=False).missing_keys
    call_as_trainer(second.requires_grad_(False).load_state_dict, state, strict=False)
    assert not second.lm_head.weight.any()
    call_as_trainer(second.save_pretrained, tmp_path)
    assert (tmp_path / "model.safetensors").exists()


def test_directory_with_an_adapter_on_the_experts_is_rejected(tmp_path, monkeypatch):
    """With PEFT, `from_pretrained` loads the adapter, and only warns about an absent target."""
    from hulmesh.transformers import parallelize

    model = create_model()
    model.save_pretrained(tmp_path)
    adapters = {"default": SimpleNamespace(target_parameters=["mlp.experts.down_proj"])}
    monkeypatch.setattr(type(model), "peft_config", adapters, raising=False)
    with pytest.raises(hulmesh.InvalidArgument, match="adapter 'default' targets"):
        parallelize(tmp_path)
