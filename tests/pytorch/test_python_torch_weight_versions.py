"""A pass of a parallelized model uses one version of the experts, and updates are atomic."""

import itertools
import json
import multiprocessing
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import hulmesh
from python_support import wait_for_member_count, wait_until
from torch_support import run_thread_ranks, spawn_ranks, torch
from transformers_support import (
    EXPERT_NAME,
    assert_logits_are_close,
    compute_logits,
    create_model,
    create_models,
    create_scaled_model,
    generate_tokens,
    make_row,
    parallelize_rank,
    run_model_ranks,
    run_next_update,
    scale_experts,
    start_model_cluster,
)

REPLICATED_ROW = make_row(range(4), range(4, 8), range(8))


@pytest.fixture(scope="module")
def scaled_logits():
    return compute_logits(create_scaled_model(-2))


@pytest.mark.parametrize(
    "index", [np.s_[:, :32], np.s_[:, 32:], np.s_[5, 17, 9]], ids=["gate", "up", "one_value"]
)
def test_models_that_differ_in_one_projection_serve_no_sum_together(index):
    def check_rank(rank, model, barrier):
        barrier()
        with pytest.raises(hulmesh.StepFailed, match="model_id"):
            compute_logits(model)

    models = create_models(2)
    models[1].model.layers[1].mlp.experts.gate_up_proj.data[index] *= -1
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, models)


@pytest.mark.parametrize("model_type", ["qwen3_moe", "gpt_oss"])
def test_model_and_its_directory_have_the_same_id(tmp_path, model_type):
    def check_rank(rank, model, barrier):
        assert_logits_are_close(compute_logits(model), expected)

    create_model(model_type).save_pretrained(tmp_path)
    expected = compute_logits(create_model(model_type))
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, [create_model(model_type), tmp_path])


def test_processes_share_the_digests_of_the_same_files_only(tmp_path):
    from hulmesh.transformers._versions import open_versioned_weights
    from hulmesh.transformers._weights import (
        CheckpointWeights,
        find_experts_modules,
        load_model_without_experts,
    )

    def hash_checkpoint(store, dtype=torch.bfloat16, read_error_index=None):
        """Returns the model id and the number of experts that were read."""

        def read_expert(*key):
            if next(counter) == read_error_index:
                raise MemoryError
            return CheckpointWeights.read_expert(source, *key)

        model, counter = load_model_without_experts(tmp_path, dtype), itertools.count()
        source = CheckpointWeights(tmp_path, model, [dtype] * 3)
        source.read_expert = read_expert
        modules = list(find_experts_modules(model).values())
        weights = open_versioned_weights(source, modules, None, None, None, store)
        return weights.version.base_id, next(counter)

    create_model().save_pretrained(tmp_path)
    store, (expected_id, read_count) = (
        torch.distributed.HashStore(),
        hash_checkpoint(torch.distributed.HashStore()),
    )
    assert read_count == 24
    with pytest.raises(MemoryError):  # Within the second batch, which it has taken.
        hash_checkpoint(store, read_error_index=20)
    assert hash_checkpoint(store) == (expected_id, 8)
    assert hash_checkpoint(store) == (expected_id, 0)
    assert hash_checkpoint(store, torch.float32)[0] != expected_id
    create_model(seed=1).save_pretrained(tmp_path)
    assert hash_checkpoint(store)[0] != expected_id


def test_second_launch_of_a_model_is_rejected_and_does_not_join_the_first():
    def start_second_rank(rank, comm):
        with pytest.raises(hulmesh.Error, match="already served"):
            parallelize_rank(second_models[rank], cluster, rank)

    def check_rank(rank, model, barrier):
        barrier()
        if rank == 0:
            run_thread_ranks(2, start_second_rank)
        barrier()
        assert_logits_are_close(compute_logits(model), expected)

    second_models, expected = [create_model(), create_model()], compute_logits(create_model())
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, lockstep=True)
        assert cluster.get_status()["failed_step_count"] == 0


def run_launch(rank, state_dir, output_directory):
    from hulmesh.transformers import parallelize

    with parallelize(create_model(), state_dir).expert_parallelism:
        torch.distributed.barrier()
        command = [Path(hulmesh.__file__).parent / "bin/hulmesh", "status", "--json"]
        status = json.loads(subprocess.check_output([*command, "--state-dir", state_dir]))
        (job,) = (each for each in status["jobs"] if each["ranks"] == [0, 1])
        assert not job["awaited_ranks"]
        (output_directory / job["model_id"]).touch()
        torch.distributed.barrier()


def test_each_launch_with_a_process_group_has_its_own_job(tmp_path):  # JB12
    with start_model_cluster() as cluster:
        for _ in range(2):
            spawn_ranks(2, run_launch, cluster.state_dir, tmp_path)
    assert len(list(tmp_path.iterdir())) == 2


@pytest.mark.parametrize("is_wrapped", [False, True])
@pytest.mark.parametrize("assign", [False, True])
def test_evaluation_uses_the_restored_experts_of_all_processes(scaled_logits, assign, is_wrapped):
    """CN83."""

    def check_rank(rank, model, barrier):
        module = torch.nn.ModuleDict({"module": model}) if is_wrapped else model
        state = {key: value.clone() for key, value in module.state_dict().items()}
        for key in (each for each in state if each.endswith("down_proj")):
            state[key][1:-1] *= -2
        if rank == 1:
            assert not is_evaluated.wait(2)
        with run_next_update(model):
            module.load_state_dict(state, assign=assign)
        for key in (each for each in state if "local_experts" in each):
            state[key].zero_()
        assert_logits_are_close(compute_logits(model), scaled_logits)
        is_evaluated.set()

    is_evaluated = threading.Event()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, model_id="restored")


def test_update_of_several_processes_needs_an_index():  # CN141
    def check_rank(rank, model, barrier):
        update_experts = model.expert_parallelism.update_experts
        with pytest.raises(hulmesh.InvalidArgument, match=r"update_experts\(index\)"):
            update_experts()
        if rank == 0:
            with pytest.raises(hulmesh.InvalidArgument, match="also around load_state_dict"):
                model.load_state_dict(model.state_dict())
        with update_experts(5):
            model.load_state_dict(model.state_dict())
        with pytest.raises(hulmesh.InvalidArgument, match="is not above 5"), update_experts(5):
            pass

    with start_model_cluster(row=make_row(range(8), [])) as cluster:
        run_model_ranks(cluster, check_rank)


def test_process_that_omits_an_update_pairs_with_no_earlier_one(scaled_logits):  # CN141
    def check_rank(rank, model, barrier):
        update_experts = model.expert_parallelism.update_experts
        if rank == 0:
            with pytest.raises(hulmesh.IterationFailed) as error, update_experts(0):
                scale_experts(model, 5)
            assert error.value.next_index == 1
        with update_experts(1):
            scale_experts(model, -2)
        assert_logits_are_close(compute_logits(model), scaled_logits)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_update_that_fails_after_its_entry_reports_its_own_index():  # CN598
    def check_rank(rank, model, barrier):
        with (
            pytest.raises(OSError if rank else hulmesh.IterationFailed) as error,
            model.expert_parallelism.update_experts(100),
        ):
            if rank == 1:
                raise OSError("the new weights cannot be read")
        if rank == 0:
            assert error.value.next_index == error.value.args[1] == 100
            assert "update 100 has failed" in str(error.value)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_processes_without_a_launch_id_generate_but_neither_update_nor_train(monkeypatch):  # JB12
    def check_rank(rank, model, barrier):
        assert_logits_are_close(compute_logits(model), expected)
        for call in (run_next_update, lambda model: model.expert_parallelism.begin_training()):
            with pytest.raises(hulmesh.InvalidArgument, match="HULMESH_LAUNCH_ID"):
                call(model)

    monkeypatch.delenv("HULMESH_LAUNCH_ID")
    expected = compute_logits(create_model())
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, lockstep=True)


def test_late_process_does_not_pair_its_update_with_a_later_one(scaled_logits):  # CN141
    def check_rank(rank, model, barrier):
        if rank == 1:
            barrier()
        with pytest.raises(hulmesh.IterationFailed):
            scale_experts(model, 5)
        if rank == 0:
            barrier()
        scale_experts(model, -2)
        assert_logits_are_close(compute_logits(model), scaled_logits)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, timeout=10)


def test_restarted_process_takes_part_in_the_next_update(scaled_logits, tmp_path):
    def check_rank(rank, model, barrier):
        for factor in (2, 0.25):
            scale_experts(model, factor)
        barrier()
        if rank == 1:
            options["version"] = model.expert_parallelism.get_version()
            model.expert_parallelism.close(wait=False)
            model = parallelize_rank(restarted, cluster, 1, **options)
        barrier()
        with model.expert_parallelism.update_experts(2):
            scale_experts(model, -4)
        assert_logits_are_close(compute_logits(model), scaled_logits)
        barrier()
        model.expert_parallelism.close(wait=False)

    restarted, options = create_model(), {"version_directory": tmp_path}
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, **options)


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_restore_of_a_state_that_lacks_an_expert_changes_no_expert(is_wrapped):  # CN142
    def check_rank(rank, model, barrier):
        module = torch.nn.ModuleDict({"module": model}) if is_wrapped else model
        state = {key: value.clone() for key, value in module.state_dict().items()}
        state.pop("module." * is_wrapped + EXPERT_NAME, None)
        scale_experts(model, -2)
        version = model.expert_parallelism.get_version()
        with (
            pytest.raises(hulmesh.Error, match=f"the state lacks .*{EXPERT_NAME}"),
            run_next_update(model),
        ):
            module.load_state_dict(state)
        assert model.expert_parallelism.get_version() == version
        with run_next_update(model):
            module.load_state_dict(state, strict=False)
        assert model.expert_parallelism.get_version() != version

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_threads_that_write_one_expert_lose_no_write(monkeypatch):  # CN140
    from hulmesh.transformers import _expert_handles

    def copy_after_the_write_of_another_thread(weights):
        monkeypatch.undo()
        pool.submit(parameters["gate_up_proj"].data.fill_, 2).result()
        return _expert_handles.copy_weights(weights)

    def check_rank(rank, model, barrier):
        with run_next_update(model):
            parameters.update(model.expert_parallelism.get_expert_parameters()[0, 0])
            parameters["down_proj"].data.fill_(2)
        assert [f"{each.data[0, 0]:.0f}" for each in parameters.values()] == ["2", "2"]

    parameters = {}
    monkeypatch.setattr(_expert_handles, "copy_weights", copy_after_the_write_of_another_thread)
    with start_model_cluster(1) as cluster, ThreadPoolExecutor() as pool:
        run_model_ranks(cluster, check_rank, create_models(1))


@pytest.mark.parametrize("fault", ["exception", "different_replicas", "missed_replica"])
def test_failed_update_changes_nothing(scaled_logits, tmp_path, fault):
    def check_rank(rank, model, barrier):
        expected, has_exception = compute_logits(model), (rank, fault) == (1, "exception")
        with (
            pytest.raises(MemoryError if has_exception else hulmesh.IterationFailed),
            run_next_update(model),
        ):
            if rank == 0 or fault != "missed_replica":
                model.get_parameter(EXPERT_NAME).data.fill_(rank if "different" in fault else 1)
            if has_exception:
                raise MemoryError
        assert torch.equal(compute_logits(model), expected)
        barrier()
        assert not list(tmp_path.iterdir())
        scale_experts(model, -2)
        assert_logits_are_close(compute_logits(model), scaled_logits)

    with start_model_cluster(2, make_row(range(8), range(8))) as cluster:
        run_model_ranks(cluster, check_rank, version_directory=tmp_path)


@pytest.mark.parametrize("lockstep", [False, True])
def test_passes_within_an_update_have_the_old_version(scaled_logits, lockstep):
    def check_rank(rank, model, barrier):
        expected = compute_logits(model)
        with run_next_update(model):
            scale_experts(model, -2)
            barrier()
            assert torch.equal(compute_logits(model), expected)
        assert_logits_are_close(compute_logits(model), scaled_logits)
        with model.expert_parallelism.join_passes():
            generate_tokens(model, rank)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, lockstep=lockstep)
        assert cluster.get_status()["failed_step_count"] == 0


def test_failed_step_of_another_client_fails_the_lockstep_pass_of_the_peers():  # JB528
    def raise_failure(*arguments):
        raise hulmesh.StepFailed("a step of another client", 0, hulmesh.FailureReason.REJECTED)

    def check_rank(rank, model, barrier):
        if rank == 1:
            model.model.layers[1].register_forward_pre_hook(raise_failure)
        with pytest.raises(hulmesh.StepFailed, match="another client"):
            compute_logits(model)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, lockstep=True)


def test_pass_that_spans_the_update_of_another_thread_raises():
    def check_rank(rank, model, barrier):
        def update_model(*arguments):
            pool.submit(scale_experts, model, -2).result()

        model.model.layers[1].register_forward_pre_hook(update_model)
        with pytest.raises(hulmesh.Error, match="during this pass"):
            compute_logits(model)

    with start_model_cluster(1) as cluster, ThreadPoolExecutor() as pool:
        run_model_ranks(cluster, check_rank, create_models(1))


def test_version_directory_has_the_current_version_and_the_files_from_before_the_launch(
    scaled_logits, tmp_path
):
    def list_versions():
        return {each.stem.partition("-")[0] for each in tmp_path.glob("*.json")}

    def check_first_launch(rank, model, barrier):
        for factor in (2, -1):
            scale_experts(model, factor)
        return model.expert_parallelism.get_version()

    def check_second_launch(rank, model, barrier):
        assert model.expert_parallelism.get_version() == version
        assert_logits_are_close(compute_logits(model), scaled_logits)
        for factor in (2, -0.25):
            scale_experts(model, factor)
        assert_logits_are_close(compute_logits(model), initial_logits)

    initial_logits = compute_logits(create_model())
    with start_model_cluster() as cluster:
        (version,) = set(run_model_ranks(cluster, check_first_launch, version_directory=tmp_path))
        paths = set(tmp_path.iterdir())
        assert list_versions() == {version} and len(paths) == 3 * 8 + 1
        run_model_ranks(cluster, check_second_launch, version_directory=tmp_path, version=version)
        assert paths <= set(tmp_path.iterdir()) and len(list(tmp_path.glob("*.safetensors"))) == 24
        for seed, options, message in [
            (0, {"version": version}, "needs a version_directory"),
            (
                0,
                {"version": "absent", "version_directory": tmp_path},
                f"has the versions.*{version}",
            ),
            (1, {"version": version, "version_directory": tmp_path}, "is no update of"),
            (0, {"dtype": torch.int8}, "dtype=torch.int8"),
        ]:
            with pytest.raises(hulmesh.InvalidArgument, match=message):
                parallelize_rank(create_model(seed=seed), cluster, 0, **options)


def test_no_conversion_makes_a_stored_version_unreadable(tmp_path):  # CN143
    def check_rank(rank, model, barrier):
        with pytest.raises(hulmesh.InvalidArgument, match=r"pass dtype=torch\.float32"):
            model.float()
        assert {each.dtype for each in model.bfloat16().parameters()} == {torch.bfloat16}

    with start_model_cluster(1) as cluster:
        run_model_ranks(cluster, check_rank, create_models(1), version_directory=tmp_path)


def test_restarted_process_needs_the_version_of_the_others(scaled_logits, tmp_path):
    def check_rank(rank, model, barrier):
        scale_experts(model, -2)
        barrier()
        if rank == 0:
            return barrier()
        version = model.expert_parallelism.get_version()
        model.expert_parallelism.close(wait=False)
        model = parallelize_rank(restarted[0], cluster, 1)
        with pytest.raises(hulmesh.StepFailed, match="model_id"):
            compute_logits(model)
        model.expert_parallelism.close(wait=False)
        options = {"version_directory": tmp_path, "version": version}
        model = parallelize_rank(restarted[1], cluster, 1, **options)
        assert_logits_are_close(compute_logits(model), scaled_logits)
        model.expert_parallelism.close(wait=False)
        return barrier()

    restarted = create_models(2)
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, version_directory=tmp_path)


def test_process_that_missed_an_update_serves_no_term_and_fails_no_later_one(scaled_logits):
    def check_rank(rank, model, barrier):
        barrier()
        if rank == 0:
            cluster.inject_fault("kill", machine=2)
            wait_for_member_count(cluster, 2)
        barrier()
        if rank != 2:
            scale_experts(model, -2)
            expected = compute_logits(model)
        barrier()
        if rank == 0:
            cluster.inject_fault("restart", machine=2)
            wait_for_member_count(cluster, 3)
            wait_until(lambda: cluster.get_status()["absent_workers"] == [])
            wait_until(lambda: any(job["joining_ranks"] for job in cluster.get_status()["jobs"]))
            assert all(torch.equal(compute_logits(model), expected) for _ in range(20))
            assert_logits_are_close(expected, scaled_logits)
        barrier()
        if rank == 2:
            wait_until(lambda: cluster.get_status()["failed_step_count"])  # The others' JOIN.
            with (
                pytest.raises(hulmesh.Error, match="replaced without it"),
                model.expert_parallelism.update_experts(1),
            ):
                pytest.fail("the process with the old version has entered the update")
        else:
            for factor in (-0.5, -2):
                scale_experts(model, factor)
            assert torch.equal(compute_logits(model), expected)

    with start_model_cluster(3, REPLICATED_ROW) as cluster:
        run_model_ranks(cluster, check_rank, create_models(3))


def test_process_whose_version_was_restored_in_its_absence_stays_current(tmp_path):  # CN300
    def update_without_machine(rank, barrier, machine, update_model):
        barrier()
        if rank == 0:
            cluster.inject_fault("kill", machine=machine)
            wait_for_member_count(cluster, 2)
        barrier()
        if rank != machine:
            update_model()
        barrier()
        if rank == 0:
            cluster.inject_fault("restart", machine=machine)
            wait_for_member_count(cluster, 3)
            wait_until(lambda: cluster.get_status()["absent_workers"] == [])
            wait_until(lambda: any(job["joining_ranks"] for job in cluster.get_status()["jobs"]))
        barrier()

    def check_rank(rank, model, barrier):
        def scale_layer(index, layer, factor):
            with parallelism.update_experts(index):
                for key, weights in parallelism.get_expert_parameters().items():
                    weights["down_proj"].data[1:-1] *= factor if key[0] == layer else 1

        parallelism = model.expert_parallelism
        scale_experts(model, -2)
        update_without_machine(
            rank, barrier, 2, lambda: (scale_layer(1, 0, 2), scale_layer(2, 0, 0.5))
        )
        scale_layer(3, 1, 2)
        update_without_machine(rank, barrier, 1, lambda: scale_layer(4, 1, 0.5))
        if rank == 1:
            with pytest.raises(hulmesh.Error, match="replaced without it"):
                scale_layer(5, 2, 1)
        else:
            scale_layer(5, 2, 1)
            assert_logits_are_close(compute_logits(model), expected)

    expected = compute_logits(create_scaled_model(-2))
    with start_model_cluster(3, REPLICATED_ROW) as cluster:
        run_model_ranks(cluster, check_rank, create_models(3), version_directory=tmp_path)
    (manifest,) = tmp_path.glob("*.json")
    entries = json.loads(manifest.read_bytes())[2]
    names = {f"{digest}-{step}.safetensors" for _, _, digest, step in entries}
    assert names == {each.name for each in tmp_path.glob("*.safetensors")}


def test_machine_that_dies_before_the_commit_fails_the_update_in_all_processes(scaled_logits):
    """CN144."""

    def check_rank(rank, model, barrier):
        def prepare_and_kill_machine(*arguments):
            prepare_version(*arguments)
            barrier()
            if rank == 0:
                cluster.inject_fault("kill", machine=2)
                wait_for_member_count(cluster, 2)

        state, version = model.expert_parallelism._state, model.expert_parallelism.get_version()
        prepare_version, state._prepare_version = state._prepare_version, prepare_and_kill_machine
        try:
            with pytest.raises(hulmesh.IterationFailed):
                scale_experts(model, 5)
        finally:
            if rank == 0:
                cluster.inject_fault("restart", machine=2)
                wait_for_member_count(cluster, 3)
                wait_until(lambda: cluster.get_status()["absent_workers"] == [])
        del state._prepare_version
        barrier()
        assert model.expert_parallelism.get_version() == version
        scale_experts(model, -2)
        assert_logits_are_close(compute_logits(model), scaled_logits)

    with start_model_cluster(3, make_row(range(3), range(3, 6), range(6, 8))) as cluster:
        run_model_ranks(cluster, check_rank, create_models(3))


def run_killed_rank(rank, cluster_directory, stage, barrier, results):
    cluster = SimpleNamespace(state_dir=cluster_directory)
    model = parallelize_rank(create_model(), cluster, rank, 3)
    parallelism = model.expert_parallelism
    barrier.wait()
    if rank == 2:
        setattr(parallelism._state, stage, lambda *_: os.kill(os.getpid(), signal.SIGKILL))
    try:
        scale_experts(model, factor := -2)
    except hulmesh.Error:
        factor = 1
    assert_logits_are_close(compute_logits(model), compute_logits(create_scaled_model(factor)))
    results.put((factor, parallelism.get_version()))
    parallelism.close()


@pytest.mark.parametrize("stage", ["_prepare_version", "_commit_version"])
def test_survivors_of_a_process_that_is_killed_in_an_update_have_one_version(stage):
    context = multiprocessing.get_context("spawn")
    results = context.SimpleQueue()
    with start_model_cluster(3, REPLICATED_ROW) as cluster:
        arguments = (cluster.state_dir, stage, context.Barrier(3, timeout=200), results)
        processes = [
            context.Process(target=run_killed_rank, args=(rank, *arguments)) for rank in range(3)
        ]
        for process in processes:
            process.start()
        for process in processes:
            process.join(300)
            process.kill()
    assert [each.exitcode for each in processes] == [0, 0, -signal.SIGKILL]
    assert results.get() == results.get()
