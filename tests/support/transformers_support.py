"""Small Transformers models with random weights, and ranks that parallelize them."""

import contextlib
from types import SimpleNamespace

import pytest

import hulmesh
from python_support import start_small_cluster, wait_until
from torch_support import run_thread_ranks, torch

transformers = pytest.importorskip("transformers")

EXPERT_COUNT = 8
EXPERT_NAME = "model.layers.0.mlp.experts.local_experts.0.down_proj"
COMMON_SETTINGS = {
    "vocab_size": 100,
    "hidden_size": 64,
    "intermediate_size": 32,
    "num_hidden_layers": 3,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
    "num_experts_per_tok": 2,
    "initializer_range": 0.1,
    "eos_token_id": None,
}
MODEL_SETTINGS = {
    "qwen3_moe": {"num_experts": EXPERT_COUNT, "moe_intermediate_size": 32},
    "mixtral": {"num_local_experts": EXPERT_COUNT},
    "gpt_oss": {"num_local_experts": EXPERT_COUNT, "head_dim": 32},
    "deepseek_v3": {
        "n_routed_experts": EXPERT_COUNT,
        "moe_intermediate_size": 32,
        "first_k_dense_replace": 1,
        "n_group": 2,
        "topk_group": 1,
        "q_lora_rank": 32,
        "kv_lora_rank": 32,
    },
}


def create_model(model_type="qwen3_moe", seed=0):
    torch.manual_seed(seed)
    config = transformers.AutoConfig.for_model(
        model_type, **COMMON_SETTINGS, **MODEL_SETTINGS[model_type]
    )
    model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    for name, parameter in model.named_parameters():
        if "experts" in name and name.endswith("bias"):
            torch.nn.init.normal_(parameter, std=0.1)
    return model.eval()


def make_prompt(rank):
    return torch.randint(100, (2, 5 + rank), generator=torch.Generator().manual_seed(rank))


def generate_tokens(model, rank):
    prompt = make_prompt(rank).to(model.device)
    return model.generate(prompt, max_new_tokens=3 + 6 * rank, do_sample=False)


def list_local_experts(model):
    return sorted({expert for _, expert in model.expert_parallelism.get_expert_parameters()})


def compute_logits(model, rank=0):
    with torch.no_grad():
        return model(make_prompt(rank)).logits.float()


def assert_logits_are_close(actual, expected):
    """Rounding can change the experts of a few tokens."""
    assert ((actual - expected).norm(dim=-1) / expected.norm(dim=-1)).median() < 2**-6


def run_next_iteration(model):
    """Returns a new iteration, unless `model` has no peers or is within one."""
    parallelism = getattr(model, "expert_parallelism", None)
    if parallelism is None or parallelism._size == 1:
        return contextlib.nullcontext()
    state = parallelism.client._iteration_state
    if state.is_open():
        return contextlib.nullcontext()
    return parallelism.run_iteration(state.committed_index + 1)


def run_training_pass(model, rank):
    prompt = make_prompt(rank)
    model.train()(prompt, labels=prompt).loss.backward()


def run_backward(model, rank):
    with run_next_iteration(model):
        run_training_pass(model, rank)


def list_expert_parameters(model):
    experts = model.expert_parallelism.get_expert_parameters()
    return [parameter for weights in experts.values() for parameter in weights.values()]


def get_plain_experts(plain, layer):
    return plain.model.layers[layer].mlp.experts


def assert_expert_gradients_are_plain(model, plain, names=("gate_up_proj", "down_proj")):
    for (layer, expert), weights in model.expert_parallelism.get_expert_parameters().items():
        for name in names:
            expected = getattr(get_plain_experts(plain, layer), name).grad[expert].float()
            actual = 0 if weights[name].grad is None else weights[name].grad
            assert (expected - actual).norm() <= 2**-5 * expected.norm()


def run_next_update(model):
    """Returns an update whose index follows that of the process's previous one."""
    parallelism = model.expert_parallelism
    return parallelism.update_experts(getattr(parallelism._state, "_update_index", -1) + 1)


def scale_experts(model, factor):
    """Spares the first and last rows, which the model id of version 0.4.0 sampled."""
    with run_next_update(model):
        for weights in model.expert_parallelism.get_expert_parameters().values():
            weights["down_proj"].data[1:-1] *= factor


def create_scaled_model(factor):
    plain = create_model()
    for layer in range(3):
        get_plain_experts(plain, layer).down_proj.data[:, 1:-1] *= factor
    return plain


def wait_for_logits(model):
    def try_logits():
        with contextlib.suppress(hulmesh.Error):
            return [compute_logits(model)]

    return wait_until(try_logits)[0]


def make_row(*rank_experts):
    """Returns a placement with EXPERT_COUNT slots for each rank."""
    return [each for ids in rank_experts for each in [*ids, *[-1] * EXPERT_COUNT][:EXPERT_COUNT]]


def apply_row(cluster, row, **options):
    with hulmesh.connect(cluster.state_dir) as operator:
        operator.apply_placement([row], **options)


def create_models(count):
    return [create_model() for _ in range(count)]


def define_checkpoint_fixture():
    """Returns a fixture named `checkpoint`: the directory of `create_model()`."""

    @pytest.fixture(name="checkpoint")
    def save_checkpoint(tmp_path):
        create_model().save_pretrained(tmp_path / "checkpoint")
        return tmp_path / "checkpoint"

    return save_checkpoint


def start_model_cluster(machine_count=2, row=range(EXPERT_COUNT), **flags):
    flags |= {"experts": EXPERT_COUNT, "top_k": 2, "layers": 3, "expert_mode": "client"}
    return start_small_cluster(f"{machine_count}x1x1", placement=[row], allow_faults=True, **flags)


def parallelize_rank(model, cluster, rank, rank_count=2, **options):
    """For a rank that is a thread."""
    from hulmesh.transformers import parallelize

    group = SimpleNamespace(rank=lambda: rank, size=lambda: rank_count)
    return parallelize(model, cluster.state_dir, group=group, **{"timeout": 60} | options)


def run_model_ranks(cluster, check_rank, models=None, **options):
    """Returns `check_rank(rank, model, barrier)` of one thread for each of `models`."""
    models = models or create_models(2)

    def run_rank(rank, comm):
        model = parallelize_rank(models[rank], cluster, rank, len(models), **options)
        try:
            result = check_rank(rank, model, comm.Barrier)
            comm.Barrier()
            return result
        finally:
            model.expert_parallelism.close(wait=False)

    return run_thread_ranks(len(models), run_rank)
