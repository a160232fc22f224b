"""`parallelize` computes a model's own function, or rejects the model and leaves it unchanged.

scripts/test also runs this file with the newest Transformers, which vLLM's environment has.
"""

import copy
import pickle

import pytest

import hulmesh
from torch_support import torch
from transformers_support import (
    COMMON_SETTINGS,
    EXPERT_COUNT,
    MODEL_SETTINGS,
    assert_logits_are_close,
    compute_logits,
    create_model,
    get_plain_experts,
    make_prompt,
    parallelize_rank,
    run_model_ranks,
    start_model_cluster,
    transformers,
)

FAMILY_SETTINGS = MODEL_SETTINGS | {
    "deepseek_v3": MODEL_SETTINGS["deepseek_v3"] | {"num_hidden_layers": 4},
    "granitemoe": {"num_local_experts": EXPERT_COUNT},
    "aria_text": {"moe_num_experts": EXPERT_COUNT, "moe_topk": 2},
}
# These have a norm after each expert.
REJECTED_SETTINGS = {
    "ErgoForCausalLM": {"num_experts": EXPERT_COUNT},
    "MuseSparkTextModel": {"num_local_experts": EXPERT_COUNT, "moe_hidden_size": 64},
}


@pytest.fixture(scope="module")
def cluster():
    with start_model_cluster(1) as cluster:
        yield cluster


def assert_outputs_are_plain(model, cluster, expected):
    model = parallelize_rank(model, cluster, 0, 1)
    with model.expert_parallelism:
        assert_logits_are_close(compute_logits(model), expected)


def assert_model_is_rejected(model, cluster, message):
    def describe_model():
        with torch.no_grad():
            output = model(make_prompt(0), use_cache=False)[0]
        attributes = [sorted(vars(each)) for each in model.modules()]
        return output.tolist(), attributes, list(map(id, model.parameters()))

    expected = describe_model()
    with pytest.raises(hulmesh.InvalidArgument, match=message):
        parallelize_rank(model, cluster, 0, 1).expert_parallelism.close()
    assert describe_model() == expected


@pytest.mark.parametrize("model_type", FAMILY_SETTINGS)
def test_family_has_the_plain_outputs(cluster, tmp_path, model_type):
    from hulmesh.transformers._weights import find_experts_modules

    settings = COMMON_SETTINGS | FAMILY_SETTINGS[model_type]
    if "moe_topk" in settings:  # CN413
        del settings["num_experts_per_tok"]
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(model_type, **settings)
    model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).eval()
    if model_type == "aria_text" and not find_experts_modules(model):
        pytest.skip("Aria has no experts interface in this release")
    model.save_pretrained(tmp_path)
    expected = compute_logits(model)
    for each in (tmp_path, model):
        assert_outputs_are_plain(each, cluster, expected)


@pytest.mark.parametrize("class_name", REJECTED_SETTINGS)
def test_family_with_a_norm_after_each_expert_is_rejected(cluster, class_name):  # CN402
    if (model_class := getattr(transformers, class_name, None)) is None:
        pytest.skip(f"this release has no {class_name}")
    settings = {"moe_intermediate_size": 32, "head_dim": 32, "pad_token_id": 0, "bos_token_id": 1}
    settings |= COMMON_SETTINGS | REJECTED_SETTINGS[class_name]
    model = model_class(model_class.config_class(**settings)).eval()
    assert_model_is_rejected(model, cluster, "supports only experts with|experts function")


def replace_forward(module, transform_output):
    """Gives `module` a class whose own code differs from what its flags describe."""
    from transformers.integrations.moe import use_experts_implementation

    original_forward = type(module).forward.__wrapped__

    @use_experts_implementation
    class CustomExperts(type(module)):
        def forward(self, *batch):
            return transform_output(self, original_forward(self, *batch))

    module.__class__ = CustomExperts


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("replace_forward(m, lambda self, y: y * 1.05)", "relative error"),
        ("replace_forward(m, lambda self, y: y * (1 + self.training))", "training=True"),
        ("m.forward = type(m).forward.__wrapped__.__get__(m)", "AttributeError"),
        ("m.norm = torch.nn.RMSNorm(64)", "norm.weight"),
        ("m.register_buffer('scale', torch.ones(8))", "scale"),
        ("m.down_proj_scale = torch.nn.Parameter(torch.ones(8))", "down_proj_scale"),
        ("m.down_proj = get_plain_experts(model, 0).down_proj", "is tied to"),  # CN520
        ("m.down_proj.data = get_plain_experts(model, 2).down_proj.data", "is tied to"),
        ("m.config = copy.copy(m.config); m.config.num_experts_per_tok = 3", "equal values"),
    ],
)
def test_unknown_experts_are_rejected(cluster, statement, message):  # CN402
    model = create_model()
    exec(statement, globals() | {"model": model, "m": get_plain_experts(model, 1)})
    assert_model_is_rejected(model, cluster, message)


def test_code_around_the_experts_function_is_kept(cluster):
    model = create_model()
    module = get_plain_experts(model, 1)
    module.forward = lambda *batch: -type(module).forward(module, *batch)
    expected, random_state = compute_logits(model), torch.get_rng_state()
    assert_outputs_are_plain(model, cluster, expected)
    assert torch.equal(torch.get_rng_state(), random_state)


def test_subclass_of_a_model_has_the_plain_outputs(cluster):  # CN521
    class CustomModel(transformers.Qwen3MoeForCausalLM):
        # Transformers infers this from the class's source file, or inherits a cached result.
        _can_set_experts_implementation = classmethod(lambda cls: False)

    config = create_model().config
    config._experts_implementation = "eager"
    model = CustomModel(config).bfloat16().eval()
    assert_outputs_are_plain(model, cluster, compute_logits(model))


def test_models_that_share_the_config_stay_plain_and_a_copy_names_the_remedy(cluster):  # CN412
    model = create_model()
    earlier = type(model)(model.config).eval()
    expected = compute_logits(earlier)
    with parallelize_rank(model, cluster, 0, 1).expert_parallelism:
        assert torch.equal(compute_logits(earlier), expected)
        compute_logits(type(model)(model.config))
        for each in (model, model.model.layers[0]):
            with pytest.raises(hulmesh.InvalidArgument, match="copy it before parallelize"):
                copy.deepcopy(each)
        with pytest.raises(hulmesh.InvalidArgument, match="state_dict"):
            pickle.dumps(model)


@pytest.mark.parametrize(
    ("model_type", "name", "value"),
    [("qwen3_moe", "act_fn", torch.nn.ReLU()), ("gpt_oss", "limit", 0.5)],
)
def test_models_that_differ_in_the_activation_serve_no_sum_together(model_type, name, value):
    """CN522."""

    def check_rank(rank, model, barrier):
        barrier()
        with pytest.raises(hulmesh.StepFailed, match="model_id"):
            compute_logits(model)

    models = [create_model(model_type), create_model(model_type)]
    setattr(get_plain_experts(models[1], 2), name, value)
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, models)


@pytest.mark.parametrize(
    "expression", ["m.config.gate_scale", "m.options['scale']", "m._scale", "scale", "tensor"]
)
def test_model_id_includes_each_value_that_the_activation_reads(cluster, expression):  # CN1161
    def get_model_id(scale, is_training):
        model = create_model().train(is_training)
        module = get_plain_experts(model, 2)
        module.config.gate_scale, module.options, module._scale = scale, {"scale": scale}, scale
        values = {"m": module, "scale": scale, "tensor": torch.full([32], scale)}
        module.act_fn.forward = lambda x: (x.relu() * eval(expression, values)).to(x.dtype)
        with parallelize_rank(model, cluster, 0, 1).expert_parallelism as parallelism:
            return parallelism._experts.weights.version.model_id

    assert get_model_id(1.5, False) == get_model_id(1.5, True) != get_model_id(2.5, False)


def test_compiled_activation_has_the_plain_outputs(cluster):  # CN1081
    model = create_model()
    expected = compute_logits(model)
    get_plain_experts(model, 1).act_fn = torch.compile(torch.nn.SiLU(), backend="eager")
    assert_outputs_are_plain(model, cluster, expected)
