"""A placement change never changes the weights that a parallelized model serves or trains."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from python_support import wait_for_member_count, wait_until
from torch_support import torch
from transformers_support import (
    apply_row,
    assert_expert_gradients_are_plain,
    assert_logits_are_close,
    compute_logits,
    create_model,
    create_models,
    create_scaled_model,
    define_checkpoint_fixture,
    get_plain_experts,
    list_expert_parameters,
    list_local_experts,
    make_row,
    parallelize_rank,
    run_backward,
    run_model_ranks,
    run_next_update,
    run_training_pass,
    scale_experts,
    start_model_cluster,
    wait_for_logits,
)

SWAPPED_ROW = [0, 1, 6, 7, 4, 5, 2, 3]
DRAINED_ROW = make_row(range(8), [])
THREE_HOSTS_ROW = make_row([0, 1, 2], [3, 4, 5], [6, 7])
save_checkpoint = define_checkpoint_fixture()


def swap_experts(rank, model, barrier):
    barrier()
    if rank == 0:
        model.expert_parallelism.client.apply_placement([SWAPPED_ROW])
    wait_until(lambda: list_local_experts(model) == sorted(SWAPPED_ROW[4 * rank : 4 * rank + 4]))
    barrier()


def assert_swap_is_rejected(rank, model, barrier, message, row=SWAPPED_ROW):
    barrier()
    expected = compute_logits(model, rank)
    barrier()
    if rank == 0:
        with pytest.raises(hulmesh.Error, match=message):
            model.expert_parallelism.client.apply_placement([row])
    barrier()
    assert_logits_are_close(compute_logits(model, rank), expected)


def apply_placement_without_machines(cluster, row):
    """Machines 0 and 1 of 5 are down during the change."""
    for machine in range(2):
        cluster.inject_fault("kill", machine=machine)
    wait_for_member_count(cluster, 3)
    with hulmesh.connect(cluster.state_dir) as operator:
        operator.apply_placement([row])
    for machine in range(2):
        cluster.inject_fault("restart", machine=machine)
    wait_for_member_count(cluster, 5)


def assert_parameters_have_slot_order(model, slots):
    """Both orders are those of version 0.3.0."""
    keys = [(layer, expert) for layer in range(3) for expert in slots]
    experts = model.expert_parallelism.get_expert_parameters()
    assert list(experts) == keys
    assert {tuple(each) for each in experts.values()} == {("gate_up_proj", "down_proj")}
    assert [id(each) for name, each in model.named_parameters() if ".experts." in name] == [
        id(experts[key][name]) for key in keys for name in ("down_proj", "gate_up_proj")
    ]


@pytest.mark.parametrize(
    "row",
    [SWAPPED_ROW, DRAINED_ROW, [0, 1, 2, 3, 4, 4, 5, 6, 7, -1]],
    ids=["swap", "drain", "replica"],
)
def test_updated_experts_do_not_move_without_a_version_directory(checkpoint, row):
    def check_rank(rank, model, barrier):
        scale_experts(model, -1 if rank == 1 else 1)
        assert_swap_is_rejected(rank, model, barrier, "version_directory", row)
        scale_experts(model, -1 if rank == 1 else 1)  # The checkpoint has these values.
        swap_experts(rank, model, barrier)
        assert_logits_are_close(compute_logits(model), expected)

    expected = compute_logits(create_model())
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_experts_do_not_move_after_their_file_is_overwritten(checkpoint, tmp_path):
    def check_rank(rank, model, barrier):
        barrier()
        if rank == 0:
            shutil.copy(tmp_path / "model.safetensors", checkpoint)
        assert_swap_is_rejected(rank, model, barrier, "has been modified")

    create_model(seed=1).save_pretrained(tmp_path)
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_experts_move_after_their_file_is_replaced_by_another(checkpoint, tmp_path):
    def check_rank(rank, model, barrier):
        barrier()
        if rank == 0:
            (tmp_path / "model.safetensors").replace(checkpoint / "model.safetensors")
        swap_experts(rank, model, barrier)
        assert_logits_are_close(compute_logits(model), expected)

    create_model(seed=1).save_pretrained(tmp_path)
    expected = compute_logits(create_model())
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_receiver_verifies_an_expert_of_the_checkpoint(checkpoint, tmp_path):
    def check_rank(rank, model, barrier):
        barrier()
        if rank == 0:
            path = checkpoint / "model.safetensors"
            status = path.stat()
            with path.open("r+b") as file:
                file.write((tmp_path / "model.safetensors").read_bytes())
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        assert_swap_is_rejected(rank, model, barrier, "has digest=")

    create_model(seed=1).save_pretrained(tmp_path)
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


@pytest.mark.parametrize("conversion", ["argument", "to"])
def test_moved_experts_have_the_dtype_of_the_model_and_stay_frozen(checkpoint, conversion):  # PL87
    def check_rank(rank, model, barrier):
        model.to(dtype).requires_grad_(False)
        swap_experts(rank, model, barrier)
        assert {(each.dtype, each.requires_grad) for each in model.parameters()} == {(dtype, False)}
        assert_logits_are_close(compute_logits(model), expected)

    dtype = torch.float16 if conversion == "argument" else torch.float32
    options = {"dtype": dtype} if conversion == "argument" else {}
    expected = compute_logits(create_model().to(dtype))
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint, **options)


def test_process_without_experts_gets_the_first_in_its_dtype(checkpoint):
    with start_model_cluster(row=DRAINED_ROW) as cluster:
        first = parallelize_rank(checkpoint, cluster, 0, dtype=torch.float16)
        second = parallelize_rank(checkpoint, cluster, 1, dtype=torch.float16).float()
        apply_row(cluster, SWAPPED_ROW)
        for model, dtype in [(first, torch.float16), (second, torch.float32)]:
            assert list_local_experts(model)
            assert {each.dtype for each in model.parameters()} == {dtype}
            model.expert_parallelism.close(wait=False)


@pytest.mark.parametrize("storage", ["intact", "corrupt", "none"])
def test_repair_after_an_update_never_serves_the_checkpoint(checkpoint, tmp_path, storage):  # CN65
    def check_rank(rank, model, barrier):
        scale_experts(model, -2)
        barrier()
        if rank != 0:
            return
        cluster.inject_fault("kill", machine=2)
        wait_for_member_count(cluster, 2)
        for path in directory.iterdir() if storage == "corrupt" else ():
            path.write_bytes(path.read_bytes()[:-2] + b"\1\1")
        row = make_row([0, 1, 2, 6], [3, 4, 5, 7], [])
        if storage == "intact":
            apply_row(cluster, row)
            assert_logits_are_close(compute_logits(model), expected)
            return
        with pytest.raises(hulmesh.Error, match=r"digest|version_directory"):
            apply_row(cluster, row)
        with pytest.raises(hulmesh.TokensRefused):
            compute_logits(model)

    expected = compute_logits(create_scaled_model(-2))
    directory = None if storage == "none" else tmp_path / "versions"
    options = {"checkpoint": checkpoint, "version_directory": directory}
    with start_model_cluster(3, THREE_HOSTS_ROW) as cluster:
        run_model_ranks(cluster, check_rank, create_models(3), **options)


def test_only_copy_of_an_update_outlasts_a_placement_that_its_receiver_missed(checkpoint):
    def check_rank(rank, model, barrier):
        scale_experts(model, -2)
        barrier()
        if rank == 0:
            apply_placement_without_machines(cluster, SWAPPED_ROW + empty_slots)
        barrier()
        wait_until(lambda: not cluster.get_status()["dead_machines"])
        for _ in range(5):
            with pytest.raises(hulmesh.Error):
                compute_logits(model)
        barrier()
        if rank == 0:
            apply_row(cluster, [*range(8), *empty_slots])
        barrier()
        assert_logits_are_close(wait_for_logits(model), expected)

    empty_slots, expected = [-1] * 12, compute_logits(create_scaled_model(-2))
    with start_model_cluster(5, [*range(8), *empty_slots]) as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


@pytest.mark.parametrize("is_updated", [False, True])
def test_rebalancer_replaces_a_process_that_dies_with_its_machine(checkpoint, tmp_path, is_updated):
    """PL64."""

    def check_rank(rank, model, barrier):
        if is_updated:
            scale_experts(model, -2)
        barrier()
        if rank == 1:
            cluster.inject_fault("kill", machine=1)
            wait_for_member_count(cluster, 3)
            model.expert_parallelism.close(wait=False)
        barrier()
        if rank == 0:
            assert_logits_are_close(wait_for_logits(model), expected)

    expected = compute_logits(create_scaled_model(-2 if is_updated else 1))
    directory = tmp_path / "versions" if is_updated else None
    options = {"checkpoint": checkpoint, "version_directory": directory}
    with start_model_cluster(4, [*range(8), *[-1] * 8], rebalance_slots=8) as cluster:
        run_model_ranks(cluster, check_rank, **options)


OWNER_PROGRAM = f"""
import sys, types
sys.path = {sys.path!r}
from transformers_support import parallelize_rank, scale_experts
cluster = types.SimpleNamespace(state_dir=sys.argv[2])
model = parallelize_rank(sys.argv[1], cluster, 1, version_directory=sys.argv[3], timeout=300)
scale_experts(model, -2)
sys.stdin.read()
"""


@contextlib.contextmanager
def start_updated_job(checkpoint, directory):
    """Yields the cluster, rank 0's model, and rank 1's process."""
    with start_model_cluster(4, [*range(8), *[-1] * 8]) as cluster:
        command = [sys.executable, "-c", OWNER_PROGRAM, checkpoint, cluster.state_dir, directory]
        with (
            subprocess.Popen(command, stdin=subprocess.PIPE) as owner,
            contextlib.ExitStack() as cleanup,
        ):
            cleanup.callback(owner.kill)
            options = {"version_directory": directory, "timeout": 300}
            model = parallelize_rank(checkpoint, cluster, 0, **options)
            cleanup.callback(model.expert_parallelism.close, wait=False)
            scale_experts(model, -2)
            yield cluster, model, owner


def test_command_replaces_a_paused_process_with_its_version(checkpoint, tmp_path, run_hulmesh):
    """PL65."""
    expected = compute_logits(create_scaled_model(-2))
    with start_updated_job(checkpoint, tmp_path / "versions") as (cluster, model, owner):
        owner.send_signal(signal.SIGSTOP)
        wait_until(lambda: 1 in cluster.get_status()["absent_workers"])
        run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        assert_logits_are_close(wait_for_logits(model), expected)
        owner.send_signal(signal.SIGCONT)
        assert_logits_are_close(compute_logits(model), expected)


def test_close_does_not_wait_for_an_exited_process_whose_experts_have_moved(checkpoint, tmp_path):
    with start_updated_job(checkpoint, tmp_path / "versions") as (cluster, model, owner):
        owner.kill()
        wait_until(lambda: 1 in cluster.get_status()["absent_workers"])
        apply_row(cluster, [*range(8), *[-1] * 24])
        thread = threading.Thread(target=model.expert_parallelism.close, daemon=True)
        thread.start()
        wait_until(lambda: not thread.is_alive())


def test_move_within_an_update_is_abandoned_and_an_old_handle_of_a_moved_expert_raises(
    checkpoint, tmp_path
):
    """PL55 and PL60."""

    def check_rank(rank, model, barrier):
        old_experts = model.expert_parallelism.get_expert_parameters()
        with run_next_update(model):
            if rank == 0:
                scale_experts(model, -2)
            assert_swap_is_rejected(rank, model, barrier, "cannot move during update_experts")
            if rank == 1:
                scale_experts(model, -2)
        swap_experts(rank, model, barrier)
        with (
            pytest.raises((hulmesh.InvalidArgument), match="has moved"),
            run_next_update(model),
        ):
            old_experts[0, 4 * rank + 2]["down_proj"].data.zero_()
        assert_logits_are_close(compute_logits(model), expected)

    expected = compute_logits(create_scaled_model(-2))
    options = {"checkpoint": checkpoint, "version_directory": tmp_path / "versions"}
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, **options)


def test_update_during_a_slow_change_reaches_the_prepared_replica(checkpoint, monkeypatch):  # PL72
    from hulmesh.transformers._local_experts import LocalExperts

    def load_slowly(experts, rank, new_experts):
        load_experts(experts, rank, new_experts)
        if rank == 0 and is_moving.is_set():
            assert is_written.wait(60)

    def check_rank(rank, model, barrier):
        barrier()
        if rank == 1:
            is_moving.set()
            change = pool.submit(apply_row, cluster, make_row(range(5), [0, *range(4, 8)]))
        wait_until(lambda: len(list_local_experts(model)) == 5)
        with run_next_update(model):
            scale_experts(model, -2)
            barrier()
            is_written.set()
        if rank == 1:
            change.result()
        barrier()
        for _ in range(10):
            assert_logits_are_close(compute_logits(model), expected)

    load_experts, is_moving, is_written = (
        LocalExperts.load_experts,
        *(threading.Event() for _ in range(2)),
    )
    monkeypatch.setattr(LocalExperts, "load_experts", load_slowly)
    expected = compute_logits(create_scaled_model(-2))
    with start_model_cluster() as cluster, ThreadPoolExecutor() as pool:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_passes_have_the_exact_version_during_updates_and_random_moves(checkpoint, tmp_path):
    def move_experts():
        generator = random.Random(0)
        while not is_finished.wait(generator.random() * 0.03):
            hosts = [generator.sample(range(3), generator.choice([1, 1, 2])) for _ in range(8)]
            experts = ([each for each in range(8) if rank in hosts[each]] for rank in range(3))
            with contextlib.suppress(hulmesh.Error):  # An open update abandons the change.
                apply_row(cluster, make_row(*experts))
                moves.release()

    def check_rank(rank, model, barrier):
        expected = [compute_logits(model)]
        for factor in (-1, 2):
            scale_experts(model, factor)
            expected.append(compute_logits(model))
        assert_logits_are_close(expected[2], scaled_logits)
        barrier()
        if rank == 0:
            movers.append(pool.submit(move_experts))
        for index in range(21):
            scale_experts(model, (-0.5, -1, 2)[index % 3])
            for _ in range(3):
                assert torch.equal(compute_logits(model), expected[index % 3])
            if rank == 0:
                assert moves.acquire(timeout=60)
            barrier()

    is_finished, moves, movers = threading.Event(), threading.Semaphore(0), []
    scaled_logits = compute_logits(create_scaled_model(-2))
    options = {"checkpoint": checkpoint, "version_directory": tmp_path / "versions"}
    with start_model_cluster(3, THREE_HOSTS_ROW) as cluster, ThreadPoolExecutor() as pool:
        try:
            run_model_ranks(cluster, check_rank, create_models(3), **options)
        finally:
            is_finished.set()
        movers[0].result()


@pytest.mark.parametrize("requires_grad", [False, True])
def test_training_after_a_move_needs_explicit_flags(checkpoint, requires_grad):  # CN86
    def check_rank(rank, model, barrier):
        for parameter in list_expert_parameters(model):
            parameter.requires_grad_(requires_grad)
        swap_experts(rank, model, barrier)
        with pytest.raises(hulmesh.Error, match=r"begin_training\(requires_grad="):
            run_training_pass(model, rank)
        model.expert_parallelism.begin_training(requires_grad=requires_grad)
        assert_parameters_have_slot_order(model, SWAPPED_ROW[4 * rank : 4 * rank + 4])
        assert {each.requires_grad for each in list_expert_parameters(model)} == {requires_grad}
        run_backward(model, rank)
        if requires_grad:
            assert_expert_gradients_are_plain(model, plain)

    plain, models = (
        create_model(),
        [each.requires_grad_(not requires_grad) for each in create_models(2)],
    )
    for rank in range(2):
        run_backward(plain, rank)
        models[rank].lm_head.requires_grad_(True)
    with start_model_cluster(row=DRAINED_ROW) as cluster:
        run_model_ranks(cluster, check_rank, models, checkpoint=checkpoint)


@pytest.mark.parametrize("initial_row", [range(8), DRAINED_ROW], ids=["swap", "first_experts"])
def test_optimizer_from_before_a_move_raises(checkpoint, initial_row):
    def check_rank(rank, model, barrier):
        optimizer = torch.optim.SGD(model.parameters(), lr=100)
        swap_experts(rank, model, barrier)
        model.expert_parallelism.begin_training(requires_grad=True)
        run_backward(model, rank)
        if rank == 1:
            with pytest.raises(hulmesh.Error, match="create a new one"):
                optimizer.step()
        trained = [each for each in list_expert_parameters(model) if each.grad is not None]
        old_values = [each.clone() for each in trained]
        torch.optim.SGD(model.parameters(), lr=100).step()
        assert trained and not any(map(torch.equal, trained, old_values))

    with start_model_cluster(row=initial_row) as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_optimizer_without_experts_may_precede_a_move(checkpoint):
    def check_rank(rank, model, barrier):
        optimizer = torch.optim.SGD(model.lm_head.parameters(), lr=100)
        old_weight = model.lm_head.weight.clone()
        swap_experts(rank, model, barrier)
        model.expert_parallelism.begin_training(requires_grad=False)
        run_backward(model, rank)
        optimizer.step()
        assert not torch.equal(model.lm_head.weight, old_weight)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_abandoned_change_does_not_prevent_training(checkpoint):
    def check_rank(rank, model, barrier):
        scale_experts(model, -1 if rank == 1 else 1)
        assert_swap_is_rejected(rank, model, barrier, "version_directory")
        run_backward(model, rank)
        assert_parameters_have_slot_order(model, range(4 * rank, 4 * rank + 4))
        assert_swap_is_rejected(rank, model.eval(), barrier, "fixed")

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_trained_experts_outlast_a_placement_that_is_applied_without_their_machines(checkpoint):
    def try_evaluation(model, rank):
        with contextlib.suppress(hulmesh.Error):
            with model.expert_parallelism.run_iteration(1):
                logits = compute_logits(model.eval(), rank)
            return [logits]

    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        torch.optim.SGD(list_expert_parameters(model), lr=3).step()
        expected = compute_logits(model.eval(), rank)
        barrier()
        if rank == 0:
            apply_placement_without_machines(cluster, SWAPPED_ROW + empty_slots)
        for _ in range(3):
            barrier()
            assert try_evaluation(model, rank) is None
        barrier()
        if rank == 0:
            apply_row(cluster, [*range(8), *empty_slots])
        barrier()
        assert torch.equal(wait_until(lambda: try_evaluation(model, rank))[0], expected)

    empty_slots = [-1] * 12
    with start_model_cluster(5, [*range(8), *empty_slots]) as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_parameters_can_be_listed_during_a_move(checkpoint):
    def check_rank(rank, model, barrier):
        open_iterator = get_plain_experts(model, 0).parameters()
        next(open_iterator)
        swap_experts(rank, model, barrier)
        assert len(list(open_iterator)) == 7
        assert_parameters_have_slot_order(model, SWAPPED_ROW[4 * rank : 4 * rank + 4])

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_parameters_have_the_slot_order_of_the_release(checkpoint):
    def check_rank(rank, model, barrier):
        assert_parameters_have_slot_order(model, row[4 * rank : 4 * rank + 4])

    row = [5, 0, 7, 2, 4, 1, 6, 3]
    with start_model_cluster(row=row) as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_model_starts_although_another_model_has_unhosted_experts():
    options = {"expert_fn": lambda layer, expert, rows: rows, "model_id": "other"}
    row = [*range(8), *range(4), *[-1] * 4, *range(4, 8), *[-1] * 4]
    with start_model_cluster(3, row) as cluster, cluster.connect([1], **options):
        cluster.connect([2], **options).close()
        wait_until(lambda: 2 in cluster.get_status()["absent_workers"])
        model = parallelize_rank(create_model(), cluster, 0, 1)
        with model.expert_parallelism:
            assert cluster.get_status()["unhosted_experts"] == [4, 5, 6, 7]
            assert_logits_are_close(compute_logits(model), compute_logits(create_model()))


def test_backward_of_a_client_raises_after_a_placement_that_its_pin_missed():
    def run_step(client):
        x = torch.ones(1, 64, dtype=torch.bfloat16, requires_grad=True)
        handle = client.dispatch({0: (x, torch.tensor([[2, 6]]), torch.ones(1, 2))})
        return client.combine({rank: handle[rank].x for rank in handle}, handle)[0].output.sum()

    def try_step(client):
        try:
            return [run_step(client)]
        except hulmesh.Error:
            return None

    empty_slots = [-1] * 12
    with (
        start_model_cluster(5, [*range(8), *empty_slots]) as cluster,
        cluster.connect([0, 1]) as client,
    ):
        run_step(client).backward()
        apply_placement_without_machines(cluster, SWAPPED_ROW + empty_slots)
        (loss,) = wait_until(lambda: try_step(client))
        with pytest.raises(hulmesh.Error, match="placement has changed since the first backward"):
            loss.backward()


def test_checkpoint_that_differs_from_the_loaded_model_is_rejected(checkpoint):
    model = create_model()
    model.model.layers[2].mlp.experts.down_proj.data[5, 3, 3] += 1
    expected = compute_logits(model)
    with start_model_cluster(1) as cluster:
        with pytest.raises(hulmesh.InvalidArgument, match="expert 5 of MoE layer 2 differs"):
            parallelize_rank(model, cluster, 0, 1, checkpoint=checkpoint)
        assert torch.equal(compute_logits(model), expected)
        with parallelize_rank(model, cluster, 0, 1).expert_parallelism:
            assert_logits_are_close(compute_logits(model), expected)


@pytest.mark.parametrize("is_source_kept", [False, True])
def test_placement_may_change_while_the_experts_are_read(checkpoint, monkeypatch, is_source_kept):
    from hulmesh.transformers import _processes

    def connect_after_change(*arguments, **options):
        if "batched_expert_fn" in options:
            with hulmesh.connect(cluster.state_dir) as operator:
                if operator.get_placement() != [SWAPPED_ROW]:
                    wait_until(lambda: all(hasattr(each, "local_experts") for each in modules))
                    wait_until(lambda: all(len(each.local_experts) == 4 for each in modules))
                    if arguments[1] == [0]:
                        operator.apply_placement([SWAPPED_ROW])
                wait_until(lambda: operator.get_placement() == [SWAPPED_ROW])
        return hulmesh.connect(*arguments, **options)

    def check_rank(rank, model, barrier):
        assert list_local_experts(model) == sorted(SWAPPED_ROW[4 * rank : 4 * rank + 4])
        assert_logits_are_close(compute_logits(model), expected)

    models, expected = [create_model(), create_model()], compute_logits(create_model())
    modules = [each.model.layers[-1].mlp.experts for each in models]
    monkeypatch.setattr(_processes, "connect", connect_after_change)
    with start_model_cluster() as cluster:
        run_model_ranks(
            cluster, check_rank, models, checkpoint=checkpoint if is_source_kept else None
        )
