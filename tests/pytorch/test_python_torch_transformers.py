"""Parallelized Transformers models with random weights against the plain ones."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import hulmesh
from python_support import start_small_cluster, wait_until
from torch_support import needs_gpu, spawn_ranks, torch
from transformers_support import (
    EXPERT_COUNT,
    MODEL_SETTINGS,
    create_model,
    generate_tokens,
    list_local_experts,
    make_prompt,
)

RANK_COUNT = 3
DEVICES = ["cpu", pytest.param("cuda", marks=needs_gpu)]


def check_architectures(rank, directory, device):
    from hulmesh.transformers import parallelize

    for model_type in MODEL_SETTINGS:
        plain = create_model(model_type).to(device)
        model = parallelize(directory / model_type, device=device)
        with model.expert_parallelism, torch.no_grad():
            assert type(model) is type(plain)
            assert list_local_experts(model) == list(range(rank, EXPERT_COUNT, RANK_COUNT))
            assert model.num_parameters() < plain.num_parameters()
            if rank > 0:  # Rank 0 only serves.
                actual, expected = (
                    each(make_prompt(rank).to(device)).logits.float() for each in (model, plain)
                )
                # Rounding can change the experts of a few tokens.
                errors = (actual - expected).norm(dim=-1) / expected.norm(dim=-1)
                assert errors.median() < 2**-6, model_type
                assert generate_tokens(model, rank).shape == generate_tokens(plain, rank).shape


@pytest.mark.parametrize("device", DEVICES)
def test_four_architectures_load_only_their_experts_and_equal_the_plain_model(tmp_path, device):
    for model_type in MODEL_SETTINGS:
        create_model(model_type).save_pretrained(tmp_path / model_type, max_shard_size="200KB")
    spawn_ranks(RANK_COUNT, check_architectures, tmp_path, device)


def check_fine_tuning(rank, device):
    from hulmesh.transformers import parallelize

    plain = create_model("mixtral").to(device).train()
    model = parallelize(create_model("mixtral").to(device)).train()
    prompts = [make_prompt(each).to(device) for each in range(RANK_COUNT)]
    model.gradient_checkpointing_enable()
    with model.expert_parallelism as parallelism:
        with parallelism.run_iteration(0):
            model(prompts[rank], labels=prompts[rank]).loss.backward()
        sum(plain(prompt, labels=prompt).loss for prompt in prompts).backward()
        pairs = []
        for (layer, expert), weights in parallelism.get_expert_parameters().items():
            module = plain.model.layers[layer].mlp.experts
            for name, weight in weights.items():
                pairs.append((weight.grad, getattr(module, name).grad[expert]))
        for name, parameter in model.named_parameters():
            if "local_experts" not in name:
                torch.distributed.all_reduce(parameter.grad)
                pairs.append((parameter.grad, plain.get_parameter(name).grad))
        for actual, expected in pairs:
            error = expected.float() - (0 if actual is None else actual)
            assert error.norm() <= 2**-5 * expected.float().norm()


@pytest.mark.parametrize("device", DEVICES)
def test_fine_tuning_step_has_the_plain_gradients(device):
    spawn_ranks(RANK_COUNT, check_fine_tuning, device)


def check_lockstep(rank):
    from hulmesh.transformers import parallelize

    model = parallelize(create_model("qwen3_moe"), lockstep=True)
    with model.expert_parallelism as parallelism, torch.no_grad():
        actual = model(make_prompt(rank)).logits.float()
        parallelism.lockstep = False
        expected = model(make_prompt(rank)).logits.float()
        assert ((actual - expected).norm(dim=-1) / expected.norm(dim=-1)).median() < 2**-6


def test_lockstep_gives_the_results_of_independent_processes():
    spawn_ranks(RANK_COUNT, check_lockstep)


def check_killed_worker(rank):
    from hulmesh.transformers import parallelize

    model = parallelize(create_model("qwen3_moe"), replicas=2)
    expected = generate_tokens(model, rank)
    if rank == 0:
        parallelism = model.expert_parallelism
        torch.distributed.barrier()
        for layer in model.model.layers:
            layer.mlp.experts.act_fn.register_forward_pre_hook(lambda *arguments: os._exit(0))
        parallelism.close()
        raise AssertionError("no expert of rank 0 was called")
    torch.distributed.barrier()
    for _ in range(3):
        assert torch.equal(generate_tokens(model, rank), expected)
    model.expert_parallelism.close()


def test_generate_gives_the_same_tokens_when_a_worker_with_replicas_dies():
    spawn_ranks(RANK_COUNT, check_killed_worker)


def check_moved_experts(rank, checkpoint, state_dir):
    from hulmesh.transformers import parallelize

    model = parallelize(checkpoint, state_dir)
    with model.expert_parallelism as parallelism:
        expected = generate_tokens(model, rank)
        torch.distributed.barrier()
        if rank == 0:
            parallelism.client.apply_placement([[4, 5, 6, 7, 0, 1, 2, 3]])
        torch.distributed.barrier()
        assert torch.equal(generate_tokens(model, rank), expected)
        wait_until(lambda: list_local_experts(model) == [4 - 4 * rank + each for each in range(4)])


def test_experts_follow_a_placement_change(tmp_path):
    create_model("gpt_oss").save_pretrained(tmp_path)
    flags = {"experts": EXPERT_COUNT, "top_k": 2, "layers": 3, "expert_mode": "client"}
    with start_small_cluster("2x1x1", placement=[range(EXPERT_COUNT)], **flags) as cluster:
        spawn_ranks(2, check_moved_experts, tmp_path, cluster.state_dir)


def test_cluster_of_another_shape_is_named():
    from hulmesh.transformers import parallelize

    with (
        start_small_cluster("1x1x1", expert_mode="client") as cluster,
        pytest.raises(hulmesh.InvalidArgument, match="--experts 16; the model needs 8"),
    ):
        parallelize(create_model("mixtral"), cluster.state_dir)


def test_example_runs_under_torchrun():
    path = Path(__file__).parents[2] / "examples" / "transformers_generate.py"
    environment = os.environ | {"PYTHONPATH": str(Path(hulmesh.__file__).parent.parent)}
    launcher = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=3"]
    launcher += ["--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    environment["GLOO_SOCKET_IFNAME"] = "lo"
    output = subprocess.check_output([*launcher, path], env=environment, text=True, timeout=300)
    assert output.count("generated") == 3
