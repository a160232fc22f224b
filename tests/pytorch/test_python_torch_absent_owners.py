"""A repair leaves the experts of a process that may return with a write that no step has used."""

import concurrent.futures
import contextlib
import signal
import subprocess
import sys
import threading

import pytest

import hulmesh
from python_support import wait_for_member_count, wait_until
from torch_support import run_thread_ranks, torch
from transformers_support import (
    assert_logits_are_close,
    compute_logits,
    create_model,
    generate_tokens,
    list_expert_parameters,
    make_prompt,
    parallelize_rank,
    start_model_cluster,
)

OWNER_PROGRAM = f"""
import sys, types
sys.path = {sys.path!r}
from transformers_support import list_expert_parameters, parallelize_rank
cluster = types.SimpleNamespace(state_dir=sys.argv[2])
model = parallelize_rank(sys.argv[1], cluster, 1, int(sys.argv[3]))
for _ in sys.stdin:
    for parameter in list_expert_parameters(model):
        parameter.detach().neg_()
    print("overwritten", flush=True)
"""


@contextlib.contextmanager
def start_job(checkpoint, is_negated=True, rank_count=2, **flags):
    """Yields the cluster, rank 0's model, and rank 1's process, whose experts may be negated."""
    create_model().save_pretrained(checkpoint)
    with start_model_cluster(4, [*range(8), *[-1] * 8], **flags) as cluster:
        command = [
            sys.executable,
            "-c",
            OWNER_PROGRAM,
            checkpoint,
            cluster.state_dir,
            str(rank_count),
        ]
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        with subprocess.Popen(command, **options) as owner, contextlib.ExitStack() as cleanup:
            cleanup.callback(owner.kill)
            model = parallelize_rank(checkpoint, cluster, 0, rank_count, timeout=300)
            cleanup.callback(model.expert_parallelism.close, wait=False)
            if is_negated:
                print(file=owner.stdin, flush=True)
                assert owner.stdout.readline() == "overwritten\n"
            yield cluster, model, owner


def assert_first_logits_match(model, negated_experts):
    def try_logits():
        with contextlib.suppress(hulmesh.Error):
            return [compute_logits(model)]

    reference = create_model()
    for name, parameter in reference.named_parameters():
        if ".experts." in name:
            parameter.data[negated_experts].neg_()
    assert_logits_are_close(wait_until(try_logits)[0], compute_logits(reference))


@pytest.mark.parametrize("is_resumed", [True, False], ids=["resumed", "killed"])
def test_command_does_not_replace_the_experts_of_a_paused_process(
    tmp_path, run_hulmesh, is_resumed
):
    with start_job(tmp_path) as (cluster, model, owner):
        command = ["place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply"]
        owner.send_signal(signal.SIGSTOP)
        wait_until(lambda: 1 in cluster.get_status()["absent_workers"])
        repair = run_hulmesh(*command, check=False)
        assert repair.returncode == 1 and "silent" in repair.stderr
        with pytest.raises(hulmesh.TokensRefused):
            compute_logits(model)
        if is_resumed:
            owner.send_signal(signal.SIGCONT)
        else:
            owner.kill()
            owner.wait()
            wait_until(lambda: run_hulmesh(*command, check=False).returncode == 0)
        assert_first_logits_match(model, slice(4, 8) if is_resumed else slice(0))


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "excluded"])
def test_rebalancer_does_not_replace_a_process_whose_machine_is_down(
    tmp_path, run_hulmesh, is_restarted
):
    def has_abandoned_repair():
        with pytest.raises(hulmesh.TokensRefused):
            compute_logits(model)
        return "rank=1 may return" in run_hulmesh("events", "--state-dir", cluster.state_dir).stdout

    with start_job(tmp_path, rebalance_slots=16) as (cluster, model, owner):
        cluster.inject_fault("kill", machine=1)
        wait_for_member_count(cluster, 3)
        wait_until(has_abandoned_repair)
        if is_restarted:
            cluster.inject_fault("restart", machine=1)
        else:
            owner.kill()
            run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        assert_first_logits_match(model, slice(4, 8) if is_restarted else slice(0))


@pytest.mark.parametrize("is_resumed", [True, False], ids=["resumed", "drained"])
def test_command_does_not_replace_a_process_that_has_not_reconnected(
    tmp_path, run_hulmesh, is_resumed
):
    with start_job(tmp_path) as (cluster, model, owner):
        options = ["--state-dir", cluster.state_dir]
        owner.send_signal(signal.SIGSTOP)
        for fault, member_count in [("kill", 3), ("restart", 4)]:
            cluster.inject_fault(fault, machine=1)
            wait_for_member_count(cluster, member_count)
        repair = run_hulmesh("place", *options, "--exclude-dead", "--apply", check=False)
        assert repair.returncode == 1 and "drain --machines 1" in repair.stderr
        if is_resumed:
            owner.send_signal(signal.SIGCONT)
        else:
            owner.kill()
            run_hulmesh("drain", *options, "--machines", 1)
        assert_first_logits_match(model, slice(4, 8) if is_resumed else slice(0))


def test_rebalancer_replaces_an_unmodified_process_that_dies_with_its_machine(
    tmp_path, run_hulmesh
):
    def is_repaired():
        assert "may return" not in run_hulmesh("events", "--state-dir", cluster.state_dir).stdout
        with contextlib.suppress(hulmesh.TokensRefused):
            return compute_logits(model) is not None

    with start_job(tmp_path, is_negated=False, rebalance_slots=16) as (cluster, model, owner):
        cluster.inject_fault("kill", machine=1)
        wait_for_member_count(cluster, 3)
        owner.kill()
        wait_until(is_repaired)
        assert_first_logits_match(model, slice(0))


@pytest.fixture
def rebalanced_job(tmp_path):
    """Yields a cluster with a rebalancer, and the models of ranks 0 and 1."""
    create_model().save_pretrained(tmp_path)
    models = [create_model(), create_model()]
    with (
        start_model_cluster(4, [*range(8), *[-1] * 8], rebalance_slots=8) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        run_thread_ranks(
            2, lambda rank, _: parallelize_rank(models[rank], cluster, rank, checkpoint=tmp_path)
        )
        for model in models:
            cleanup.callback(model.expert_parallelism.close, wait=False)
        yield cluster, models


def get_first_expert(model):
    return next(iter(model.model.layers[0].mlp.experts.local_experts.values()))


def negate_in_compiled_function(model):
    expert = get_first_expert(model)
    torch.compile(lambda: expert["down_proj"].data.neg_(), backend="eager", fullgraph=True)()


ACCESS_FUNCTIONS = {
    "get_expert_parameters": lambda model: model.expert_parallelism.get_expert_parameters(),
    "state_dict": lambda model: model.state_dict(),
    "attribute": lambda model: get_first_expert(model).down_proj,
    "assignment": lambda model: get_first_expert(model).update({"down_proj": torch.ones(64, 32)}),
    "compiled": negate_in_compiled_function,
}


@pytest.mark.parametrize("access", ACCESS_FUNCTIONS)
def test_access_to_a_parameter_prevents_the_replacement(rebalanced_job, run_hulmesh, access):
    def has_abandoned_repair():
        with pytest.raises(hulmesh.TokensRefused):
            compute_logits(models[0])
        return "rank=1 may return" in run_hulmesh("events", "--state-dir", cluster.state_dir).stdout

    cluster, models = rebalanced_job
    ACCESS_FUNCTIONS[access](models[1])
    cluster.inject_fault("kill", machine=1)
    wait_for_member_count(cluster, 3)
    wait_until(has_abandoned_repair)


@pytest.mark.parametrize("faults", [("kill", "restart"), ("pause", "resume")], ids=lambda f: f[0])
def test_first_access_during_an_outage_raises_after_the_replacement(rebalanced_job, faults):
    cluster, models = rebalanced_job
    cluster.inject_fault(faults[0], machine=1)
    wait_for_member_count(cluster, 3)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        state = executor.submit(models[1].state_dict)
        assert_first_logits_match(models[0], slice(0))
        assert not state.done()
        cluster.inject_fault(faults[1], machine=1)
        with pytest.raises(hulmesh.Error, match=r"ranks \[0\] have loaded .* rank=1 was absent"):
            state.result()
    wait_until(lambda: not models[1].expert_parallelism._experts.weights)
    for model in models:
        for parameter in list_expert_parameters(model):
            parameter.data.neg_()
    for model in models:
        assert_first_logits_match(model, slice(8))


def test_first_access_during_an_outage_returns_if_no_expert_has_moved(rebalanced_job):
    cluster, models = rebalanced_job
    cluster.inject_fault("kill", machine=1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        parameters = executor.submit(list_expert_parameters, models[1])
        wait_for_member_count(cluster, 3)
        cluster.inject_fault("restart", machine=1)
        for parameter in parameters.result():
            parameter.data.neg_()
    assert_first_logits_match(models[0], slice(4, 8))


def test_inference_does_not_prevent_the_replacement(rebalanced_job):
    cluster, models = rebalanced_job
    generate_tokens(models[1].eval(), 1)
    models[1](make_prompt(1))
    list(models[1].modules())
    cluster.inject_fault("kill", machine=1)
    wait_for_member_count(cluster, 3)
    assert_first_logits_match(models[0], slice(0))
    assert not models[1].expert_parallelism._guard._is_writable


@pytest.mark.parametrize("fault", ["paused_process", "dead_machine"])
def test_rebalancer_replaces_an_exited_process_beside_an_absent_one(tmp_path, fault):
    def is_repaired():
        with pytest.raises(hulmesh.TokensRefused):
            compute_logits(model)
        rows = model.expert_parallelism.client.get_placement()
        return all({2, 3} <= set(row[: len(row) // 4]) for row in rows)

    options = {"is_negated": False, "rank_count": 3, "rebalance_slots": 16}
    with start_job(tmp_path, **options) as (cluster, model, owner):
        for _ in range(2):  # The access prevents rank 1's replacement, and changes no weight.
            print(file=owner.stdin, flush=True)
            assert owner.stdout.readline() == "overwritten\n"
        exiting_model = parallelize_rank(tmp_path, cluster, 2, 3)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(exiting_model.expert_parallelism.close, wait=False)
            row = [0, 1, -1, -1, 4, 5, 6, 7, 2, 3, *[-1] * 6]
            model.expert_parallelism.client.apply_placement([row])
        if fault == "paused_process":
            owner.send_signal(signal.SIGSTOP)
            wait_until(lambda: 1 in cluster.get_status()["absent_workers"])
        else:
            cluster.inject_fault("kill", machine=1)
            wait_for_member_count(cluster, 3)
        wait_until(is_repaired)
        if fault == "paused_process":
            owner.send_signal(signal.SIGCONT)
        else:
            cluster.inject_fault("restart", machine=1)
        assert_first_logits_match(model, slice(0))


def test_close_does_not_wait_for_an_exited_process_whose_experts_have_moved(tmp_path):
    with start_job(tmp_path, is_negated=False) as (cluster, model, owner):
        # The final step awaits a rank that has never connected.
        wait_until(lambda: not any(job["awaited_ranks"] for job in cluster.get_status()["jobs"]))
        owner.kill()
        wait_until(lambda: 1 in cluster.get_status()["absent_workers"])
        model.expert_parallelism.client.apply_placement([[*range(8), *[-1] * 24]])
        thread = threading.Thread(target=model.expert_parallelism.close, daemon=True)
        thread.start()
        wait_until(lambda: not thread.is_alive())


@pytest.mark.xfail(strict=False, reason="PL64: an access to a parameter may be a write")
def test_rebalancer_replaces_a_dead_process_that_has_only_read_its_experts(
    rebalanced_job, run_hulmesh
):
    def is_repaired():
        assert "may return" not in run_hulmesh("events", "--state-dir", cluster.state_dir).stdout
        with contextlib.suppress(hulmesh.TokensRefused):
            return compute_logits(models[0]) is not None

    cluster, models = rebalanced_job
    list_expert_parameters(models[1])
    cluster.inject_fault("kill", machine=1)
    wait_for_member_count(cluster, 3)
    models[1].expert_parallelism.close(wait=False)
    wait_until(is_repaired)
    assert_first_logits_match(models[0], slice(0))
