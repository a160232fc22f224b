"""A saved model loads with its experts, or raises."""

import pytest

import hulmesh
from torch_support import spawn_ranks, torch
from transformers_support import (
    EXPERT_COUNT,
    MODEL_SETTINGS,
    compute_logits,
    create_model,
    list_expert_parameters,
    make_row,
    parallelize_rank,
    run_backward,
    run_model_ranks,
    scale_experts,
    start_model_cluster,
    transformers,
)


@pytest.fixture(name="cluster")
def start_cluster_of_one_process():
    with start_model_cluster(2, make_row(range(EXPERT_COUNT), [])) as cluster:
        yield cluster


def load_model(directory, model_class=transformers.AutoModelForCausalLM):
    return model_class.from_pretrained(directory, dtype=torch.bfloat16)


def assert_states_are_equal(actual, expected):
    states = (actual.state_dict(), expected.state_dict())
    torch.testing.assert_close(*states, rtol=0, atol=0, check_dtype=False)


def create_trainer(model, output_directory, **options):
    pytest.importorskip("accelerate")
    prompts = torch.randint(100, (8, 8), generator=torch.Generator().manual_seed(0))
    arguments = transformers.TrainingArguments(
        output_directory,
        use_cpu=True,
        max_steps=2,
        per_device_train_batch_size=2,
        learning_rate=0.01,
        report_to=[],
        disable_tqdm=True,
        **options,
    )
    dataset = [{"input_ids": each, "labels": each} for each in prompts]
    return transformers.Trainer(model, arguments, train_dataset=dataset)


@pytest.mark.parametrize("model_type", MODEL_SETTINGS)
def test_single_process_saves_an_ordinary_model(tmp_path, model_type):  # CN418
    plain = create_model(model_type)
    layer_count = sum(hasattr(each, "has_gate") for each in plain.modules())
    flags = {"experts": EXPERT_COUNT, "top_k": 2, "hidden": 64, "layers": layer_count}
    with hulmesh.LocalCluster("1x1x1", expert_mode="client", copies=1, **flags) as cluster:
        model = parallelize_rank(create_model(model_type), cluster, 0, 1)
        with model.expert_parallelism:
            model.save_pretrained(tmp_path / "model")
            model.base_model.save_pretrained(tmp_path / "base")
    assert_states_are_equal(loaded := load_model(tmp_path / "model"), plain)
    assert torch.equal(compute_logits(loaded), compute_logits(plain))
    assert_states_are_equal(load_model(tmp_path / "base", transformers.AutoModel), plain.model)


def test_trainer_of_a_single_process_saves_and_resumes_the_experts(cluster, tmp_path):  # CN418
    models = []
    for checkpoint in (None, str(tmp_path / "checkpoint-1")):
        models.append(model := parallelize_rank(create_model(), cluster, 0, 1))
        with model.expert_parallelism:
            trainer = create_trainer(model, tmp_path, save_steps=1)
            trainer.train(resume_from_checkpoint=checkpoint)
            trainer.save_model(tmp_path / "final")
    assert_states_are_equal(*models)
    for name in ("checkpoint-2", "final"):
        loaded = load_model(tmp_path / name)
        for (layer, expert), weights in model.expert_parallelism.get_expert_parameters().items():
            for key, each in weights.items():
                assert torch.equal(
                    getattr(loaded.model.layers[layer].mlp.experts, key)[expert], each
                )


def create_trained_models(trains_experts):
    def train_rank(rank, model, barrier):
        for each in list_expert_parameters(model):
            each.requires_grad_(trains_experts)
        run_backward(model, rank)
        return model

    with start_model_cluster() as cluster:
        return run_model_ranks(cluster, train_rank)


def test_no_library_saves_the_trained_experts_of_one_process(tmp_path):  # CN523, CN529, CN535
    accelerate = pytest.importorskip("accelerate")
    for model in create_trained_models(trains_experts=True):
        wrapper, accelerator = torch.nn.Sequential(model), accelerate.Accelerator(cpu=True)
        accelerator.prepare(wrapper)
        for save_model in (
            model.save_pretrained,
            model.base_model.save_pretrained,
            create_trainer(model, tmp_path).save_model,
            create_trainer(wrapper, tmp_path).save_model,
            accelerator.save_state,
            lambda directory: accelerator.save_model(wrapper, directory),  # noqa: B023
        ):
            with pytest.raises(hulmesh.InvalidArgument, match=r"torch\.save"):
                save_model(tmp_path)
        assert not list(tmp_path.iterdir())
        assert accelerator.get_state_dict(wrapper).keys() == wrapper.state_dict().keys()


def test_accelerate_writes_no_model_without_its_experts(tmp_path):  # CN593
    accelerator = pytest.importorskip("accelerate").Accelerator(cpu=True)
    for model in create_trained_models(trains_experts=False):
        with pytest.raises(hulmesh.InvalidArgument, match="use save_pretrained"):
            accelerator.save_model(model, tmp_path)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("is_compiled", [False, True])
def test_accelerate_saves_no_optimizer_state_of_one_process(tmp_path, is_compiled):  # CN595
    accelerate = pytest.importorskip("accelerate")
    for model in create_trained_models(trains_experts=True):
        accelerator = accelerate.Accelerator(cpu=True)
        optimizer = accelerator.prepare(torch.optim.Adam(list_expert_parameters(model)))
        torch.compile(optimizer.step, backend="eager", disable=not is_compiled)()
        with pytest.raises(hulmesh.InvalidArgument, match="rank 0's optimizer state"):
            accelerator.save_state(tmp_path)
        assert optimizer.state_dict()["state"]


def test_directory_without_frozen_experts_loads_only_into_a_parallelized_model(tmp_path):  # CN418
    from hulmesh.transformers import parallelize

    first, second = create_trained_models(trains_experts=False)
    first.lm_head.weight.data.zero_()
    create_trainer(first, tmp_path).save_model()
    with pytest.raises(RuntimeError, match="ignore_mismatched_sizes"):
        load_model(tmp_path)
    with pytest.raises(hulmesh.InvalidArgument, match=r"has shape \[0\]"):
        parallelize(tmp_path)
    create_trainer(second, tmp_path)._load_from_checkpoint(tmp_path)
    assert not second.lm_head.weight.any()


def test_trainer_omits_no_frozen_expert_that_an_update_has_changed(tmp_path):  # CN1164
    def update_rank(rank, model, barrier):
        scale_experts(model.requires_grad_(False), -2)
        return model

    with start_model_cluster() as cluster:
        model = run_model_ranks(cluster, update_rank)[0]
    with pytest.raises(hulmesh.InvalidArgument, match=r"torch\.save"):
        create_trainer(model, tmp_path).save_model()
    assert not list(tmp_path.iterdir())


def train_after_a_write(rank, output_directory):
    from hulmesh.transformers import parallelize

    model = parallelize(create_model())
    with model.expert_parallelism as parallelism:
        parallelism.begin_training(requires_grad=False)
        list_expert_parameters(model)[0].data.mul_(1 + rank)
        with pytest.raises(hulmesh.InvalidArgument, match="updated ones"):
            create_trainer(model, output_directory / str(rank), save_steps=1).train()


def test_trainer_omits_no_frozen_expert_that_another_process_has_written(tmp_path):  # CN1080
    pytest.importorskip("accelerate")
    spawn_ranks(2, train_after_a_write, tmp_path)
