"""A version that an update has committed stays readable in its `version_directory`."""

import json
import os

import pytest

import hulmesh
from python_support import wait_until
from torch_support import run_thread_ranks, torch
from transformers_support import (
    assert_logits_are_close,
    compute_logits,
    create_model,
    create_models,
    create_scaled_model,
    make_row,
    parallelize_rank,
    run_model_ranks,
    scale_experts,
    start_model_cluster,
)


def run_launch(version_directory, experts, **options):
    """Doubles one expert in each update on a new cluster. Returns the final version and logits."""

    def check_rank(rank, model, barrier):
        parallelism = model.expert_parallelism
        for expert in experts:
            with parallelism.update_experts():
                parallelism.get_expert_parameters()[0, expert]["down_proj"].data.mul_(2)
        return parallelism.get_version(), compute_logits(model).tolist()

    options["version_directory"] = version_directory
    with start_model_cluster(1) as cluster:
        return run_model_ranks(cluster, check_rank, create_models(1), **options)[0]


def test_launch_that_reaches_a_stored_version_changes_none_of_its_files(tmp_path):  # CN401
    version, logits = run_launch(tmp_path, [0, 1])
    contents = {each: each.read_bytes() for each in tmp_path.iterdir()}
    run_launch(tmp_path, [1, 0, 0])
    assert contents == {each: each.read_bytes() for each in contents}
    assert run_launch(tmp_path, [], version=version) == (version, logits)


def test_later_manifest_without_its_files_hides_no_stored_version(tmp_path):  # CN701
    version, logits = run_launch(tmp_path, [0, 1])
    paths = set(tmp_path.iterdir())
    assert run_launch(tmp_path, [1, 0]) == (version, logits)
    # A process was killed while it deleted them.
    (set(tmp_path.glob("*.safetensors")) - paths).pop().unlink()
    assert run_launch(tmp_path, [], version=version) == (version, logits)


def test_version_of_release_0_5_0_is_readable(tmp_path):
    """Its name depends on no activation, and its manifest's name has the step."""
    import safetensors.torch

    from hulmesh._model_identity import compute_digest, derive_model_id, hash_manifest

    def get_weights(model, layer, expert):
        parameters = model.model.layers[layer].mlp.experts.named_parameters()
        return {name: each.data[expert].clone() for name, each in parameters}

    plain, scaled = create_model(), create_scaled_model(-2)
    keys = [(layer, expert) for layer in range(3) for expert in range(8)]
    digests = {key: compute_digest(get_weights(scaled, *key)) for key in keys}
    for key, digest in digests.items():
        safetensors.torch.save_file(get_weights(scaled, *key), tmp_path / f"{digest}-7.safetensors")
    initial_digests = {key: compute_digest(get_weights(plain, *key)) for key in keys}
    version = hash_manifest(derive_model_id("qwen3_moe", initial_digests), digests)
    entries = [(*key, digest, 7) for key, digest in digests.items()]
    (tmp_path / f"{version}-7.json").write_text(json.dumps([7, 1, entries]))
    logits = run_launch(tmp_path, [], version=version)[1]
    assert_logits_are_close(torch.tensor(logits), compute_logits(scaled))


def test_exception_during_the_commit_deletes_no_committed_file(tmp_path, monkeypatch):  # CN533
    from hulmesh._iterations import Iteration

    def commit_and_raise(iteration):
        lost_ranks = take_commit_step(iteration)
        if iteration._job.ranks[0] == 1:
            raise MemoryError  # As a signal handler may.
        return lost_ranks

    def check_rank(rank, model, barrier):
        if rank == 0:
            scale_experts(model, -2)
            return model.expert_parallelism.get_version()
        with pytest.raises(MemoryError):
            scale_experts(model, -2)
        return model.expert_parallelism.close(wait=False)

    take_commit_step = Iteration._take_commit_step
    monkeypatch.setattr(Iteration, "_take_commit_step", commit_and_raise)
    with start_model_cluster() as cluster:
        version = run_model_ranks(cluster, check_rank, version_directory=tmp_path)[0]
    logits = run_launch(tmp_path, [], version=version)[1]
    assert_logits_are_close(torch.tensor(logits), compute_logits(create_scaled_model(-2)))


@pytest.mark.parametrize("has_directory", [False, True])
def test_update_fails_unless_all_processes_share_the_directory(tmp_path, has_directory):  # CN704
    def run_rank(rank, comm):
        path = tmp_path / str(rank) if rank == 0 or has_directory else None
        model = parallelize_rank(models[rank], cluster, rank, version_directory=path)
        with model.expert_parallelism as parallelism:
            version = parallelism.get_version()
            with pytest.raises(hulmesh.Error, match="lacks the updated"):
                scale_experts(model, -2)
            assert parallelism.get_version() == version

    models = create_models(2)
    with start_model_cluster() as cluster:
        run_thread_ranks(2, run_rank)
    assert not list(tmp_path.glob("*/*"))


def test_process_that_is_lost_in_an_update_is_no_error_of_the_directory(tmp_path):  # CN597
    def check_rank(rank, model, barrier):
        def save_and_disconnect(*arguments):
            digest = save_expert(*arguments)
            barrier()
            if rank == 2:
                parallelism._state.group.close(wait=False)
            return digest

        parallelism = model.expert_parallelism
        weights = parallelism._experts.weights
        save_expert, weights.save_expert = weights.save_expert, save_and_disconnect
        with pytest.raises(hulmesh.Error) as error, parallelism.update_experts(1):
            if rank == 0:
                barrier()
                wait_until(lambda: not list(tmp_path.iterdir()))
            else:  # Ranks 1 and 2 have the replicas.
                parallelism.get_expert_parameters()[0, 7]["down_proj"].data.mul_(2)
        return error.value

    with start_model_cluster(3, make_row(range(4), range(4, 8), range(8))) as cluster:
        errors = run_model_ranks(cluster, check_rank, create_models(3), version_directory=tmp_path)
    for error in errors[:2]:
        assert isinstance(error, hulmesh.IterationFailed)
        assert "ranks [2] were lost" in str(error)


def test_entries_of_a_new_version_directory_are_synced(tmp_path, monkeypatch):  # CN702
    def record_sync(descriptor):
        synced_inodes.add(os.fstat(descriptor).st_ino)

    synced_inodes, path = set(), tmp_path / "job" / "versions"
    with start_model_cluster(1) as cluster:
        monkeypatch.setattr(os, "fsync", record_sync)
        model = parallelize_rank(create_model(), cluster, 0, 1, version_directory=path)
        model.expert_parallelism.close()
    assert synced_inodes >= {each.stat().st_ino for each in (tmp_path, path.parent)}


def test_process_with_a_version_of_an_earlier_launch_disconnects_no_other(tmp_path, monkeypatch):
    """CN1165. The launch has rolled that version back."""

    def check_rank(rank, model, barrier):
        scale_experts(model, -2)
        barrier()
        if rank == 1:
            model.expert_parallelism.close(wait=False)
            model = parallelize_rank(restarted, cluster, 1, version=version, **options)
        barrier()
        if rank == 1:
            with (
                pytest.raises(hulmesh.Error, match="replaced without it"),
                model.expert_parallelism.update_experts(1),
            ):
                pytest.fail("the process with the old version has entered the update")
        else:
            with model.expert_parallelism.update_experts(1):
                pass
            assert_logits_are_close(compute_logits(model), expected)

    version, options = run_launch(tmp_path, [0, 1, 2])[0], {"version_directory": tmp_path}
    restarted, expected = create_model(), compute_logits(create_scaled_model(-2))
    monkeypatch.setenv("HULMESH_LAUNCH_ID", "rollback")
    with start_model_cluster(2, make_row(range(8), range(8))) as cluster:
        run_model_ranks(cluster, check_rank, **options)


@pytest.mark.xfail(raises=AssertionError, reason="CN1167: it waits for its timeout", run=False)
def test_process_that_is_left_out_of_an_update_learns_so_without_the_next_one():
    def check_rank(rank, model, barrier):
        barrier()
        if rank == 2:
            cluster.inject_fault("kill", machine=2)
        else:
            scale_experts(model, -2)
        barrier()
        if rank == 2:
            cluster.inject_fault("restart", machine=2)
            wait_until(lambda: any(job["joining_ranks"] for job in cluster.get_status()["jobs"]))
            with pytest.raises(hulmesh.IterationFailed) as error:
                scale_experts(model, -2)
            assert error.value.next_index == 1

    with start_model_cluster(3, make_row(range(4), range(4, 8), range(8))) as cluster:
        run_model_ranks(cluster, check_rank, create_models(3), timeout=30)
