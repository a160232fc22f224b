"""A placement change never changes the weights that a parallelized model serves or trains."""

import concurrent.futures
import contextlib
import copy
import pickle
import shutil
import threading
import time

import pytest

import hulmesh
from python_support import wait_for_member_count, wait_until
from torch_support import run_thread_ranks, torch
from transformers_support import (
    assert_logits_are_close,
    compute_logits,
    create_model,
    get_plain_experts,
    list_expert_parameters,
    list_local_experts,
    parallelize_rank,
    run_backward,
    run_model_ranks,
    start_model_cluster,
)

SWAPPED_ROW = [0, 1, 6, 7, 4, 5, 2, 3]


@pytest.fixture
def checkpoint(tmp_path):
    create_model().save_pretrained(tmp_path / "checkpoint")
    return tmp_path / "checkpoint"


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


@pytest.mark.parametrize(
    "row",
    [SWAPPED_ROW, [*range(8), *[-1] * 8], [0, 1, 2, 3, 4, 4, 5, 6, 7, -1]],
    ids=["swap", "drain", "replica"],
)
def test_experts_that_the_caller_has_overwritten_do_not_move(checkpoint, row):
    def check_rank(rank, model, barrier):
        if rank == 1:
            for parameter in list_expert_parameters(model):
                parameter.data.neg_()
        assert_swap_is_rejected(rank, model, barrier, "differs from the checkpoint", row)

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


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16])
def test_moved_experts_have_the_current_dtype_and_stay_frozen(checkpoint, dtype):
    def check_rank(rank, model, barrier):
        model.to(dtype).requires_grad_(False)
        swap_experts(rank, model, barrier)
        parameters = list_expert_parameters(model)
        assert {(each.dtype, each.requires_grad) for each in parameters} == {(dtype, False)}
        assert_logits_are_close(compute_logits(model), expected)

    expected = compute_logits(create_model().to(dtype))
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_experts_do_not_move_while_only_some_of_a_layer_are_frozen(checkpoint):
    def check_rank(rank, model, barrier):
        experts = model.expert_parallelism.get_expert_parameters()
        if rank == 0:
            experts[1, 2]["down_proj"].requires_grad_(False)
        assert_swap_is_rejected(rank, model, barrier, "MoE layer 1 differ in requires_grad")

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_training_asks_for_a_new_optimizer_after_experts_have_moved(checkpoint):
    def check_rank(rank, model, barrier):
        optimizer = torch.optim.SGD(model.parameters(), lr=100)
        swap_experts(rank, model, barrier)
        with pytest.raises(hulmesh.Error, match="create a new one"):
            run_backward(model, rank)
        optimizer = torch.optim.SGD(model.parameters(), lr=100)
        run_backward(model, rank)
        trained = [each for each in list_expert_parameters(model) if each.grad is not None]
        old_values = [each.clone() for each in trained]
        optimizer.step()
        assert trained and not any(map(torch.equal, trained, old_values))

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


DRAINED_ROW = [*range(8), *[-1] * 8]


def apply_row(rank, model, barrier, row):
    barrier()
    if rank == 0:
        model.expert_parallelism.client.apply_placement([row])
    expected = set(row[rank * len(row) // 2 :][: len(row) // 2]) - {-1}
    wait_until(lambda: {key[1] for key in model.expert_parallelism._experts.weights} == expected)
    wait_until(lambda: not model.expert_parallelism._guard._is_moving)
    assert set(list_local_experts(model)) == expected
    barrier()


@pytest.mark.parametrize(
    ("rows", "early_rank"),
    [([range(8), DRAINED_ROW], 0), ([range(8), DRAINED_ROW], 1), ([DRAINED_ROW, SWAPPED_ROW], 1)],
    ids=["receiver", "drained", "first_experts"],
)
def test_training_raises_if_one_optimizer_precedes_a_move(checkpoint, rows, early_rank):
    def check_rank(rank, model, barrier):
        optimizer = torch.optim.SGD(model.parameters(), lr=100) if rank == early_rank else None
        apply_row(rank, model, barrier, rows[1])
        with pytest.raises(hulmesh.Error, match="create a new one"):
            run_backward(model, rank)
        optimizer = torch.optim.SGD(model.parameters(), lr=100)
        run_backward(model, rank)
        trained = [each for each in list_expert_parameters(model) if each.grad is not None]
        old_values = [each.clone() for each in trained]
        optimizer.step()
        assert (trained or rank == 1) and not any(map(torch.equal, trained, old_values))

    with start_model_cluster(row=rows[0]) as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_optimizer_without_experts_may_precede_a_move(checkpoint):
    def check_rank(rank, model, barrier):
        optimizer = torch.optim.SGD(model.lm_head.parameters(), lr=100)
        old_weight = model.lm_head.weight.clone()
        apply_row(rank, model, barrier, DRAINED_ROW)
        run_backward(model, rank)
        optimizer.step()
        assert not torch.equal(model.lm_head.weight, old_weight)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


@pytest.mark.parametrize("conversion", ["experts", "while_drained", "data", "data_while_drained"])
def test_moved_experts_have_the_dtype_of_their_layer(checkpoint, conversion):
    def convert_model(model):
        if "data" not in conversion:
            get_plain_experts(model, 1).float()
        for name, parameter in model.named_parameters() if "data" in conversion else ():
            if "1.mlp.experts" in name or "drained" in conversion:
                parameter.data = parameter.data.float()

    def check_rank(rank, model, barrier):
        if "drained" not in conversion:
            convert_model(model)
        apply_row(rank, model, barrier, DRAINED_ROW)
        if "drained" in conversion:
            convert_model(model)
        apply_row(rank, model, barrier, SWAPPED_ROW)
        for (layer, _), weights in get_expert_parameters(model).items():
            is_converted = layer == 1 or conversion == "data_while_drained"
            expected = torch.float32 if is_converted else torch.bfloat16
            assert {each.dtype for each in weights.values()} == {expected}

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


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


def test_trained_experts_outlast_a_placement_that_is_applied_without_their_machines(checkpoint):
    def try_evaluation(model, rank):
        try:
            return [compute_logits(model.eval(), rank)]
        except hulmesh.Error as error:
            errors[rank] = str(error)
            return None

    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        torch.optim.SGD(list_expert_parameters(model), lr=3).step()
        trained = {
            key: {name: each.clone() for name, each in weights.items()}
            for key, weights in model.expert_parallelism.get_expert_parameters().items()
        }
        barrier()
        expected = compute_logits(model.eval(), rank)
        barrier()
        if rank == 0:
            apply_placement_without_machines(cluster, SWAPPED_ROW + empty_slots)
        barrier()
        # The worker has handled the placement once it has the new experts.
        wait_until(lambda: set(SWAPPED_ROW[4 * rank :][:4]) <= set(list_local_experts(model)))
        assert try_evaluation(model, rank) is None and "previous placement" in errors[rank]
        kept = model.expert_parallelism.get_expert_parameters()
        torch.testing.assert_close({key: kept[key] for key in trained}, trained, rtol=0, atol=0)
        barrier()
        if rank == 0:
            with hulmesh.connect(cluster.state_dir) as operator:
                operator.apply_placement([[*range(8), *empty_slots]])
        barrier()
        assert_logits_are_close(wait_until(lambda: try_evaluation(model, rank))[0], expected)

    empty_slots, errors = [-1] * 12, {}
    with start_model_cluster(5, [*range(8), *empty_slots]) as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_process_that_a_missed_placement_does_not_affect_accepts_the_previous_one(checkpoint):
    def try_evaluation(model, rank):
        with contextlib.suppress(hulmesh.Error):
            return [compute_logits(model, rank)]

    def check_rank(rank, model, barrier):
        for parameter in list_expert_parameters(model):
            parameter.data.neg_()
        barrier()
        expected = compute_logits(model, rank)
        barrier()
        if rank == 0:
            apply_placement_without_machines(cluster, [0, 1, 2, -1, *row[4:8], 3, *row[9:]])
            wait_until(lambda: "unassigned experts" in str(cluster.get_status()["jobs"]))
            with hulmesh.connect(cluster.state_dir) as operator:
                operator.apply_placement([row])
        barrier()
        assert_logits_are_close(wait_until(lambda: try_evaluation(model, rank))[0], expected)
        replicated_row = [*range(8), 4, *[-1] * 11]
        assert_swap_is_rejected(rank, model, barrier, "differs from the checkpoint", replicated_row)

    row = [*range(8), *[-1] * 12]
    with start_model_cluster(5, row) as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


OWNER_ROW = [*range(4), *[-1] * 4, *range(4, 8), *[-1] * 20]
REPLICA_ROW = [*range(4), *[-1] * 4, *range(8), *[-1] * 16]
MOVED_ROW = [*[-1] * 8, *range(8), *[-1] * 16]


@pytest.fixture
def model_job(checkpoint):
    """Yields a cluster of 4 machines, an operator's client, and the models of ranks 0 and 1."""
    models = [create_model(), create_model()]
    with (
        start_model_cluster(4, OWNER_ROW) as cluster,
        hulmesh.connect(cluster.state_dir) as operator,
        contextlib.ExitStack() as cleanup,
    ):
        run_thread_ranks(
            2, lambda rank, _: parallelize_rank(models[rank], cluster, rank, checkpoint=checkpoint)
        )
        for model in models:
            cleanup.callback(model.expert_parallelism.close, wait=False)
        yield cluster, operator, models


def negate_experts(model, rows=slice(None)):
    for parameter in list_expert_parameters(model):
        parameter.data[rows].neg_()


def compute_negated_logits(experts=slice(4), rows=slice(None)):
    model = create_model()
    for name, parameter in model.named_parameters():
        if ".experts." in name:
            parameter.data[experts, rows].neg_()
    return compute_logits(model)


@contextlib.contextmanager
def stop_machines(cluster, machines):
    for machine in machines:
        cluster.inject_fault("kill", machine=machine)
    wait_for_member_count(cluster, 4 - len(machines))
    yield
    for machine in machines:
        cluster.inject_fault("restart", machine=machine)
    wait_for_member_count(cluster, 4)
    wait_until(lambda: not set(machines) & set(cluster.get_status()["absent_workers"]))


def try_logits(model):
    """Returns the logits or the error."""
    try:
        return compute_logits(model)
    except hulmesh.Error as error:
        return error


def assert_first_logits_are_close(model, expected):
    (logits,) = wait_until(lambda: [each for each in [try_logits(model)] if torch.is_tensor(each)])
    assert_logits_are_close(logits, expected)


def wait_for_placement_error(model):
    wait_until(lambda: "Apply the previous placement" in str(try_logits(model)))


@pytest.mark.parametrize("row", [REPLICA_ROW, MOVED_ROW], ids=["replica", "move"])
@pytest.mark.parametrize("write", ["data", "inner_rows", "inner_data"])
def test_overwritten_expert_of_an_absent_process_gets_no_replica(model_job, row, write):
    cluster, operator, models = model_job
    rows = slice(None) if write == "data" else slice(1, -1)
    for parameter in list_expert_parameters(models[0]):
        (parameter.data if "data" in write else parameter.detach())[rows].neg_()
    expected = compute_negated_logits(rows=rows)
    assert_logits_are_close(compute_logits(models[1]), expected)
    with stop_machines(cluster, [0]), pytest.raises(hulmesh.Error, match="rank=0 differs from the"):
        operator.apply_placement([row])
    for model in models:
        assert_first_logits_are_close(model, expected)


@pytest.mark.parametrize(
    ("row", "rows"),
    [(REPLICA_ROW, slice(None)), (REPLICA_ROW, slice(1, -1)), (MOVED_ROW, slice(None))],
    ids=["replica", "inner_rows", "move"],
)
def test_replica_that_is_added_without_the_owner_does_not_serve_the_checkpoint(
    model_job, row, rows
):
    cluster, operator, models = model_job
    negate_experts(models[0], rows)
    with stop_machines(cluster, [0]):
        operator.apply_placement([row])
    assert isinstance(try_logits(models[0]), hulmesh.Error)
    for model in models:
        wait_for_placement_error(model)
    operator.apply_placement([OWNER_ROW])
    for model in models:
        assert_first_logits_are_close(model, compute_negated_logits(rows=rows))
    with pytest.raises(hulmesh.Error, match="differs from the checkpoint"):
        operator.apply_placement([row])


@pytest.mark.xfail(reason="no process knows of a write that an absent one has not found (CN65)")
@pytest.mark.parametrize("write", ["during_outage", "unused", "between_checksums"])
@pytest.mark.parametrize("change", ["replica", "move", "command"])
def test_unused_write_of_an_absent_process_is_not_replaced_by_the_checkpoint(
    model_job, monkeypatch, run_hulmesh, write, change
):
    cluster, operator, models = model_job
    rows = slice(1, -1) if write == "between_checksums" else slice(None)
    if write == "unused":
        negate_experts(models[0])
    elif write == "between_checksums":
        monkeypatch.setattr("hulmesh.transformers._local_experts.CHECK_INTERVAL_FACTOR", 10**9)
        parameters = list_expert_parameters(models[0])
        compute_logits(models[1])
        for parameter in parameters:
            parameter.data[rows].neg_()
        compute_logits(models[1])
    with stop_machines(cluster, [0]), contextlib.suppress(hulmesh.Error):
        if write == "during_outage":
            negate_experts(models[0])
        if change == "command":
            flags = ["--state-dir", cluster.state_dir, "--exclude-dead", "--apply"]
            run_hulmesh("place", *flags, check=False)
        else:
            operator.apply_placement([REPLICA_ROW if change == "replica" else MOVED_ROW])
        assert_logits_are_close(compute_logits(models[1]), compute_negated_logits(rows=rows))


@pytest.mark.parametrize("is_during_outage", [False, True])
def test_all_processes_may_overwrite_their_experts_after_a_missed_placement(
    model_job, is_during_outage
):
    cluster, operator, models = model_job
    with stop_machines(cluster, [0]):
        operator.apply_placement([REPLICA_ROW])
        assert_logits_are_close(compute_logits(models[1]), compute_logits(create_model()))
        for model in models if is_during_outage else ():
            negate_experts(model)
    for model in () if is_during_outage else models:
        negate_experts(model)
    for model in models:
        assert_first_logits_are_close(model, compute_negated_logits(slice(8)))


def test_previous_placement_removes_a_replica_that_both_processes_have_missed(model_job):
    cluster, operator, models = model_job
    for model in models:
        negate_experts(model)
    cluster.inject_fault("kill", machine=0)
    wait_for_member_count(cluster, 3)
    cluster.inject_fault("kill", machine=1)
    wait_for_member_count(cluster, 2)
    operator.apply_placement([REPLICA_ROW])
    for machine in range(2):
        cluster.inject_fault("restart", machine=machine)
    for model in models:
        wait_for_placement_error(model)
    operator.apply_placement([OWNER_ROW])
    for model in models:
        assert_first_logits_are_close(model, compute_negated_logits(slice(8)))


def test_experts_move_after_their_write_is_reverted(model_job):
    _, operator, models = model_job
    negate_experts(models[0])
    assert_logits_are_close(compute_logits(models[1]), compute_negated_logits())
    negate_experts(models[0])
    operator.apply_placement([MOVED_ROW])
    assert_logits_are_close(compute_logits(models[0]), compute_logits(create_model()))


@pytest.mark.parametrize("restarted_rank", [0, 1])
def test_restart_discards_the_write_of_a_dead_process(model_job, checkpoint, restarted_rank):
    cluster, operator, models = model_job
    row = [*range(8), *range(4, 8), *[-1] * 20]
    negate_experts(models[1])
    compute_logits(models[0])
    models[1].expert_parallelism.close(wait=False)
    with pytest.raises(hulmesh.Error, match="rank=1 differs from the checkpoint"):
        operator.apply_placement([row])
    assert isinstance(try_logits(models[0]), hulmesh.TokensRefused)
    models[restarted_rank].expert_parallelism.close(wait=False)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        wait_until(lambda: restarted_rank in cluster.get_status()["absent_workers"])
        future = executor.submit(
            parallelize_rank, create_model(), cluster, restarted_rank, checkpoint=checkpoint
        )
        wait_until(lambda: restarted_rank not in cluster.get_status()["absent_workers"])
        operator.apply_placement([row])
        model = future.result()
    logits = try_logits(model)
    model.expert_parallelism.close(wait=False)
    assert_logits_are_close(logits, compute_logits(create_model()))


@pytest.mark.parametrize("is_modified", [False, True])
def test_rebalancer_replaces_only_unmodified_experts_of_a_dead_process(
    checkpoint, run_hulmesh, is_modified
):
    def check_rank(rank, model, barrier):
        if rank == 1:
            if is_modified:
                negate_experts(model)
            compute_logits(model)
        barrier()
        if rank == 1:
            model.expert_parallelism.close(wait=False)
        barrier()
        if rank == 0 and is_modified:
            wait_until(lambda: has_abandoned_repair(model))
        elif rank == 0:
            assert_first_logits_are_close(model, expected)

    def has_abandoned_repair(model):
        assert isinstance(try_logits(model), hulmesh.TokensRefused)
        events = run_hulmesh("events", "--state-dir", cluster.state_dir).stdout
        return "rank=1 differs from the checkpoint" in events

    expected = compute_logits(create_model())
    with start_model_cluster(rebalance_slots=8) as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def assert_parameters_have_slot_order(model, slots):
    """Both orders are those of version 0.3.0."""
    keys = [(layer, expert) for layer in range(3) for expert in slots]
    experts = model.expert_parallelism.get_expert_parameters()
    assert list(experts) == keys
    assert {tuple(each) for each in experts.values()} == {("gate_up_proj", "down_proj")}
    assert [id(each) for name, each in model.named_parameters() if ".experts." in name] == [
        id(experts[key][name]) for key in keys for name in ("down_proj", "gate_up_proj")
    ]


def test_order_of_the_parameters_depends_only_on_the_placement(checkpoint):
    def check_rank(rank, model, barrier):
        open_iterator = model.model.layers[0].mlp.experts.parameters()
        next(open_iterator)
        swap_experts(rank, model, barrier)
        assert len(list(open_iterator)) == 7
        assert_parameters_have_slot_order(model, SWAPPED_ROW[4 * rank : 4 * rank + 4])

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


@pytest.mark.parametrize("is_initially_trainable", [False, True])
def test_first_expert_of_a_process_is_frozen_like_its_layer(checkpoint, is_initially_trainable):
    def check_rank(rank, model, barrier):
        model.model.layers[0].requires_grad_(not is_initially_trainable)
        model.model.layers[1].mlp.gate.requires_grad_(not is_initially_trainable)
        swap_experts(rank, model, barrier)
        for (layer, _), weights in model.expert_parallelism.get_expert_parameters().items():
            expected = is_initially_trainable != (layer == 0)
            assert {each.requires_grad for each in weights.values()} == {expected}

    models = [create_model().requires_grad_(is_initially_trainable) for _ in range(2)]
    with start_model_cluster(2, [*range(8), *[-1] * 8]) as cluster:
        run_model_ranks(cluster, check_rank, models, checkpoint=checkpoint)


def test_parameters_have_the_slot_order_of_the_release(checkpoint):
    def check_rank(rank, model, barrier):
        assert_parameters_have_slot_order(model, row[4 * rank : 4 * rank + 4])

    row = [5, 0, 7, 2, 4, 1, 6, 3]
    with start_model_cluster(row=row) as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


@pytest.mark.parametrize(
    "patterns", [[".experts."], [".gate."], [".experts.", "lm_head"], ["down_proj"]], ids=str
)
def test_first_expert_of_a_process_has_the_flags_of_the_other_processes(checkpoint, patterns):
    def is_selected(name):
        return any(pattern in name for pattern in patterns)

    def check_rank(rank, model, barrier):
        for name, parameter in model.named_parameters():
            parameter.requires_grad_(is_selected(name))
        swap_experts(rank, model, barrier)
        for name, parameter in model.named_parameters():
            assert parameter.requires_grad == is_selected(name), name
        run_backward(model, rank)
        has_gradient = any(each.grad is not None for each in list_expert_parameters(model))
        assert has_gradient == (patterns != [".gate."])

    with start_model_cluster(2, [*range(8), *[-1] * 8]) as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=checkpoint)


def test_process_gets_no_first_expert_while_the_others_differ_in_their_flags(checkpoint):
    def check_rank(rank, model, barrier):
        model.requires_grad_(rank == 0)
        row = [*range(8), 0, -1, -1, -1]
        assert_swap_is_rejected(rank, model, barrier, "layer 0 differ in requires_grad", row)

    models = [create_model() for _ in range(3)]
    with start_model_cluster(3, [*range(8), *[-1] * 4]) as cluster:
        run_model_ranks(cluster, check_rank, models, checkpoint=checkpoint)


def remove_experts_of_rank_0(operator, models):
    operator.apply_placement([MOVED_ROW])
    wait_until(lambda: not models[0].expert_parallelism._experts.weights)


@pytest.mark.parametrize("row", [REPLICA_ROW, [*range(8), *[-1] * 24]], ids=["replica", "move"])
def test_first_expert_from_a_missed_placement_is_frozen_like_the_others(model_job, row):
    cluster, operator, models = model_job
    remove_experts_of_rank_0(operator, models)
    for model in models:
        model.requires_grad_(False)
    with stop_machines(cluster, [0]):
        operator.apply_placement([row])
    assert {each.requires_grad for each in list_expert_parameters(models[0])} == {False}
    wait_until(lambda: "requires_grad" not in str(cluster.get_status()["jobs"]))


def test_first_expert_is_frozen_before_its_previous_host_has_a_late_marker(model_job, monkeypatch):
    def connect_after_load(model_id):
        assert "late requires_grad" not in model_id or is_loaded.wait(60)
        return connect_marker(model_id)

    cluster, operator, models = model_job
    is_loaded, connect_marker = threading.Event(), models[1].expert_parallelism._connect_marker
    remove_experts_of_rank_0(operator, models)
    for model in models:
        model.requires_grad_(False)
    monkeypatch.setattr(models[1].expert_parallelism, "_connect_marker", connect_after_load)
    with stop_machines(cluster, [0]):
        insert_callback(monkeypatch, models[0], "_read_experts", is_loaded.set)
        operator.apply_placement([REPLICA_ROW])
    assert {each.requires_grad for each in list_expert_parameters(models[0])} == {False}


@pytest.mark.xfail(strict=True, reason="a process without experts cannot record its flags (CN86)")
@pytest.mark.parametrize("case", ["dead_peer", "absent_peer", "slow_change"])
def test_first_expert_is_frozen_without_the_flags_of_a_peer(model_job, monkeypatch, case):
    cluster, operator, models = model_job
    remove_experts_of_rank_0(operator, models)
    with contextlib.ExitStack() as stack:
        if case == "slow_change":
            set_change_timeout(monkeypatch, 0)
            stack.enter_context(hold_placement(model_job, monkeypatch, REPLICA_ROW, 1))
        for model in models:
            model.requires_grad_(False)
        if case == "dead_peer":
            models[1].expert_parallelism.close(wait=False)
        elif case == "absent_peer":
            stack.enter_context(stop_machines(cluster, [1]))
        if case != "slow_change":
            operator.apply_placement([REPLICA_ROW])
    assert {each.requires_grad for each in list_expert_parameters(models[0])} == {False}


def test_first_expert_stays_frozen_while_the_peers_differ(checkpoint):
    def check_rank(rank, model, barrier):
        for (_, expert), weights in model.expert_parallelism.get_expert_parameters().items():
            for parameter in weights.values():
                parameter.requires_grad_(expert >= 4)
        barrier()
        if rank == 2:
            model.expert_parallelism.client.apply_placement([[-1, *range(1, 8), 0, -1, -1, -1]])
            assert {each.requires_grad for each in list_expert_parameters(model)} == {False}
            # The inherited flags must not reject a later change.
            model.expert_parallelism.client.apply_placement([[*range(8), *[-1] * 4]])
            wait_until(lambda: not model.expert_parallelism._experts.weights)
            model.expert_parallelism.client.apply_placement([[*range(7), -1, 7, -1, -1, -1]])
            assert {each.requires_grad for each in list_expert_parameters(model)} == {True}

    models = [create_model() for _ in range(3)]
    with start_model_cluster(3, [*range(8), *[-1] * 4]) as cluster:
        run_model_ranks(cluster, check_rank, models, checkpoint=checkpoint)


def negate_named_experts(model):
    for name, parameter in model.named_parameters():
        if ".experts." in name:
            parameter.data.neg_()


def insert_callback(monkeypatch, model, method_name, callback):
    """Runs `callback` before the next call of a method of the model's LocalExperts."""
    experts = model.expert_parallelism._experts
    method = getattr(experts, method_name)

    def call_method(*arguments):
        monkeypatch.setattr(experts, method_name, method)
        callback()
        return method(*arguments)

    monkeypatch.setattr(experts, method_name, call_method)


def test_overwritten_replica_of_an_abandoned_placement_is_dropped(model_job, monkeypatch):
    def overwrite_and_reject():
        for model in models:
            negate_named_experts(model)
        raise hulmesh.Error("injected rejection")

    _, operator, models = model_job
    insert_callback(monkeypatch, models[1], "check_trainable_names", overwrite_and_reject)
    with pytest.raises(hulmesh.Error, match="injected rejection"):
        operator.apply_placement([REPLICA_ROW])
    wait_until(lambda: list_local_experts(models[1]) == [4, 5, 6, 7])
    for model in models:
        assert_logits_are_close(compute_logits(model), compute_negated_logits(slice(8)))


@pytest.mark.parametrize("overwrite_experts", [negate_experts, negate_named_experts])
def test_all_processes_may_overwrite_their_experts_during_a_move(
    model_job, monkeypatch, overwrite_experts
):
    _, operator, models = model_job
    is_overwritten = threading.Event()
    insert_callback(monkeypatch, models[0], "drop_experts", lambda: is_overwritten.wait(3))
    operator.apply_placement([MOVED_ROW])
    for model in models:
        overwrite_experts(model)
    is_overwritten.set()
    wait_until(lambda: not models[0].expert_parallelism._experts._assigned_keys)
    for model in models:
        assert_logits_are_close(compute_logits(model), compute_negated_logits(slice(8)))


def test_experts_of_a_frozen_layer_stay_trainable_through_a_drain(checkpoint):
    def check_rank(rank, model, barrier):
        for name, parameter in model.named_parameters():
            parameter.requires_grad_(".experts." in name)
        barrier()
        if rank == 1:
            model.expert_parallelism.client.apply_placement([[*range(8), *[-1] * 8]])
            wait_until(lambda: not list_local_experts(model))
        swap_experts(rank, model, barrier)
        assert {each.requires_grad for each in list_expert_parameters(model)} == {True}

    with start_model_cluster() as cluster:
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


@contextlib.contextmanager
def hold_placement(job, monkeypatch, row, slow_rank, is_rejected=False):
    """Yields a function that lets `slow_rank` answer, once the other rank has approved `row`."""

    def wait_for_release():
        assert is_released.wait(60)
        if is_rejected:
            raise hulmesh.Error("injected rejection")

    _, operator, models = job
    is_approved, is_released = threading.Event(), threading.Event()
    insert_callback(monkeypatch, models[slow_rank], "check_trainable_names", wait_for_release)
    insert_callback(monkeypatch, models[1 - slow_rank], "check_trainable_names", is_approved.set)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        change = executor.submit(operator.apply_placement, [row])
        assert is_approved.wait(60)
        try:
            yield is_released.set
        finally:
            is_released.set()
        assert (change.exception() is not None) == is_rejected


def set_change_timeout(monkeypatch, seconds):
    monkeypatch.setattr("hulmesh.transformers._parameter_access._CHANGE_TIMEOUT", seconds)


@pytest.mark.parametrize("is_overdue", [False, True])
@pytest.mark.parametrize("slots", [[7, 6, 5, 4, -1], [0, 4, 5, 6, 7]], ids=["order", "replica"])
def test_abandoned_change_never_reorders_the_parameters(model_job, monkeypatch, slots, is_overdue):
    model, row = model_job[2][1], [*OWNER_ROW[:8], *slots, *OWNER_ROW[13:]]
    expected_ids = list(map(id, model.parameters()))
    set_change_timeout(monkeypatch, 0 if is_overdue else 60)
    with hold_placement(model_job, monkeypatch, row, 0, is_rejected=True) as release_placement:
        timer = threading.Timer(0.5, release_placement)
        timer.start()
        while timer.is_alive():
            assert list(map(id, model.parameters())) == expected_ids
    assert list(map(id, model.parameters())) == expected_ids


@pytest.mark.parametrize("modified_rank", [0, 1])
def test_rejection_of_a_modified_process_never_reorders_the_parameters(
    model_job, monkeypatch, modified_rank
):
    def record_order(*slots):
        set_slot_order(*slots)
        orders.add(tuple(models[0].state_dict()))

    _, operator, models = model_job
    experts = models[0].expert_parallelism._experts
    set_slot_order, orders = experts.set_slot_order, set()
    expected_order = tuple(models[0].state_dict())
    monkeypatch.setattr(experts, "set_slot_order", record_order)
    negate_experts(models[modified_rank])
    with pytest.raises(hulmesh.Error, match="differs from the checkpoint"):
        operator.apply_placement([[3, 2, 1, 0, *OWNER_ROW[4:]]])
    assert orders == {expected_order}


@pytest.mark.parametrize("is_overdue", [False, True])
def test_parameters_have_a_placement_as_soon_as_it_is_installed(model_job, monkeypatch, is_overdue):
    model = model_job[2][1]
    set_change_timeout(monkeypatch, 0 if is_overdue else 60)
    with hold_placement(model_job, monkeypatch, REPLICA_ROW, 0):
        set_change_timeout(monkeypatch, 60)
        insert_callback(monkeypatch, model, "set_slot_order", lambda: time.sleep(1))
    assert sum(".experts." in name for name in model.state_dict()) == 3 * 8 * 2


def test_conversion_and_freeze_during_a_slow_move_reach_the_new_experts(model_job, monkeypatch):
    models = model_job[2]
    set_change_timeout(monkeypatch, 0)
    with hold_placement(model_job, monkeypatch, REPLICA_ROW, 0):
        for model in models:
            model.float().requires_grad_(False)
        set_change_timeout(monkeypatch, 60)
    states = {(each.dtype, each.requires_grad) for each in models[1].parameters()}
    assert states == {(torch.float32, False)}
    assert_logits_are_close(compute_logits(models[1]), compute_logits(create_model().float()))


def disable_write_polling(monkeypatch, model):
    """Makes a write after the approval behave like one directly before the switch."""
    monkeypatch.setattr(model.expert_parallelism._guard, "_start_write_polling", lambda: None)


def test_write_that_misses_the_new_experts_of_a_slow_move_raises(model_job, monkeypatch):
    _, operator, models = model_job
    disable_write_polling(monkeypatch, models[1])
    set_change_timeout(monkeypatch, 0)
    with hold_placement(model_job, monkeypatch, MOVED_ROW, 0):
        negate_named_experts(models[1])
    wait_for_placement_error(models[0])
    wait_for_missed_write_error(models)
    operator.apply_placement([OWNER_ROW])
    for model in models:
        assert_first_logits_are_close(model, compute_negated_logits(slice(4, 8)))


def negate_first_experts_by_name(model):
    for name, module in model.named_modules():
        if name.endswith(tuple(f"local_experts.{expert}" for expert in range(4))):
            for parameter in module.parameters():
                parameter.data.neg_()


def negate_first_experts_with_apply(model):
    def negate_children(module):
        for name, child in module.named_children():
            if isinstance(child, torch.nn.ParameterDict) and int(name) < 4:
                for parameter in child.parameters():
                    parameter.data.neg_()

    model.apply(negate_children)


@pytest.mark.parametrize(
    "overwrite_experts", [negate_first_experts_by_name, negate_first_experts_with_apply]
)
def test_write_through_the_modules_reaches_a_prepared_replica(
    model_job, monkeypatch, overwrite_experts
):
    models = model_job[2]
    set_change_timeout(monkeypatch, 60)
    with hold_placement(model_job, monkeypatch, REPLICA_ROW, 0) as release_placement:
        threading.Timer(0.5, release_placement).start()
        for model in reversed(models):
            overwrite_experts(model)
    for model in models:
        assert_logits_are_close(compute_logits(model), compute_negated_logits())


@pytest.mark.parametrize("row", [REPLICA_ROW, MOVED_ROW], ids=["replica", "move"])
@pytest.mark.parametrize("slow_rank", [0, 1], ids=["slow_owner", "slow_receiver"])
def test_write_after_the_approval_abandons_a_slow_change(model_job, monkeypatch, row, slow_rank):
    _, operator, models = model_job
    is_approved, is_released = threading.Event(), threading.Event()
    overwrite_experts = negate_first_experts_by_name if slow_rank else negate_named_experts
    set_change_timeout(monkeypatch, 0)
    insert_callback(monkeypatch, models[slow_rank], "check_trainable_names", is_released.wait)
    insert_callback(monkeypatch, models[1 - slow_rank], "check_trainable_names", is_approved.set)
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.ExitStack() as cleanup:
        cleanup.callback(is_released.set)
        change = executor.submit(operator.apply_placement, [row])
        assert is_approved.wait(60)
        overwrite_experts(models[1 - slow_rank])
        assert "differs from the checkpoint" in str(change.exception(30))
    overwrite_experts(models[slow_rank])
    expected = compute_negated_logits(slice(4 if slow_rank else 8))
    for model in models:
        assert_logits_are_close(compute_logits(model), expected)


@pytest.mark.parametrize("is_closing", [True, False], ids=["close", "resume"])
def test_poll_during_an_outage_permits_close_and_retries(model_job, monkeypatch, is_closing):
    cluster, operator, models = model_job
    guard, is_released = models[1].expert_parallelism._guard, threading.Event()
    set_change_timeout(monkeypatch, 0)
    insert_callback(monkeypatch, models[0], "check_trainable_names", is_released.wait)
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.ExitStack() as cleanup:
        cleanup.callback(is_released.set)
        executor.submit(operator.apply_placement, [REPLICA_ROW], timeout=20)
        wait_until(lambda: guard._has_approved_move)
        cluster.inject_fault("pause", machine=1)
        wait_for_member_count(cluster, 3)
        negate_named_experts(models[1])
        wait_until(guard._declaration_lock.locked)
        if is_closing:
            executor.submit(models[1].expert_parallelism.close, wait=False).result(25)
        else:
            time.sleep(6)  # The first connection times out.
            cluster.inject_fault("resume", machine=1)
            wait_until(lambda: getattr(guard._declared_state, "name", None) == "MODIFIED")


@pytest.mark.xfail(strict=True, reason="an overdue traversal omits the prepared replicas (PL72)")
def test_write_during_a_slow_change_reaches_a_prepared_replica(model_job, monkeypatch):
    models = model_job[2]
    set_change_timeout(monkeypatch, 0)
    with hold_placement(model_job, monkeypatch, REPLICA_ROW, 0):
        negate_first_experts_by_name(models[1])
    negate_first_experts_by_name(models[0])
    for model in models:
        assert_logits_are_close(compute_logits(model), compute_negated_logits())


def test_local_experts_can_be_copied_and_pickled(model_job):
    experts = model_job[2][0].model.layers[1].mlp.experts.local_experts
    for duplicate in (copy.deepcopy(experts), pickle.loads(pickle.dumps(experts))):
        torch.testing.assert_close(duplicate.state_dict(), experts.state_dict(), rtol=0, atol=0)
        assert {each.dtype for each in duplicate.float().parameters()} == {torch.float32}
    assert {each.dtype for each in experts.parameters()} == {torch.bfloat16}


def test_data_parallel_replica_of_local_experts_lists_their_parameters(model_job):
    experts = model_job[2][0].model.layers[1].mlp.experts.local_experts
    replica = experts._replicate_for_data_parallel()
    assert list(map(id, replica.parameters())) == list(map(id, experts.parameters()))


def test_receiver_may_overwrite_its_experts_directly_after_the_switch(model_job, monkeypatch):
    def record_state(suffix):
        suffixes.append(suffix)
        return connect_marker(suffix)

    models, suffixes = model_job[2], []
    guard = models[1].expert_parallelism._guard
    connect_marker = guard._connect_marker
    with hold_placement(model_job, monkeypatch, MOVED_ROW, 0):
        monkeypatch.setattr(guard, "_connect_marker", record_state)
        insert_callback(
            monkeypatch, models[1], "has_unassigned_changes", lambda: negate_experts(models[1])
        )
    assert wait_until(lambda: suffixes)[0] == " with modified experts"
    assert_logits_are_close(compute_logits(models[1]), compute_negated_logits(slice(8)))


def test_process_gets_a_first_expert_if_only_one_peer_is_frozen(checkpoint):
    def check_rank(rank, model, barrier):
        model.requires_grad_(rank != 0)
        barrier()
        if rank == 0:
            model.expert_parallelism.client.apply_placement([[*range(8), 0, -1, -1, -1]])
        barrier()
        assert {each.requires_grad for each in list_expert_parameters(model)} == {rank != 0}
        assert_logits_are_close(compute_logits(model), expected)

    expected = compute_logits(create_model())
    models = [create_model() for _ in range(3)]
    with start_model_cluster(3, [*range(8), *[-1] * 4]) as cluster:
        run_model_ranks(cluster, check_rank, models, checkpoint=checkpoint)


def test_frozen_process_rejects_a_first_expert_that_only_one_peer_trains(checkpoint):
    def check_rank(rank, model, barrier):
        model.requires_grad_(rank == 0)
        barrier()
        if rank == 0:
            client = model.expert_parallelism.client
            client.apply_placement([row])
            wait_until(lambda: not list_expert_parameters(models[2]))
            with pytest.raises(hulmesh.Error, match="differ in requires_grad"):
                client.apply_placement([[-1, *range(1, 8), 0, -1, -1, -1]])
            assert client.get_placement() == [row]
        barrier()

    row = [*range(8), *[-1] * 4]
    models = [create_model() for _ in range(3)]
    with start_model_cluster(3, [*range(7), -1, 7, -1, -1, -1]) as cluster:
        run_model_ranks(cluster, check_rank, models, checkpoint=checkpoint)


def test_new_replica_does_not_block_the_access_of_its_owner(model_job, monkeypatch):
    _, operator, models = model_job
    access, calls = models[0].expert_parallelism._guard._access, []
    monkeypatch.setattr(access, "begin_change", lambda: calls.append("begin_change"))
    monkeypatch.setattr(access, "delay_approval", lambda: calls.append("delay_approval"))
    operator.apply_placement([REPLICA_ROW])
    assert set(calls) == {"delay_approval"}


def test_write_during_the_approval_delay_rejects_a_new_replica(model_job, monkeypatch):
    _, operator, models = model_job
    access = models[0].expert_parallelism._guard._access
    monkeypatch.setattr(access, "delay_approval", lambda: negate_named_experts(models[0]))
    with pytest.raises(hulmesh.Error, match="differs from the checkpoint"):
        operator.apply_placement([REPLICA_ROW])
    for model in models:
        assert_logits_are_close(compute_logits(model), compute_negated_logits())


@pytest.mark.parametrize("call", ["load_state_dict", "buffers"])
def test_write_after_a_second_traversal_rejects_a_move(model_job, monkeypatch, call):
    def delay_approval():
        is_prepared.set()
        assert is_released.wait(60)

    def release_approval_and_wait(*arguments):
        is_released.set()
        wait_for_decision(*arguments)

    _, operator, models = model_job
    access = models[0].expert_parallelism._guard._access
    wait_for_decision = access._wait_for_decision
    is_prepared, is_released = threading.Event(), threading.Event()
    # The approval delay ends with the write or with a wait for the decision, whatever the load.
    monkeypatch.setattr("hulmesh.transformers._parameter_access._APPROVAL_DELAY", 600)
    monkeypatch.setattr(access, "delay_approval", delay_approval)
    state = models[0].state_dict()
    values = {name: -each for name, each in state.items() if ".experts." in name}
    monkeypatch.setattr(access, "_wait_for_decision", release_approval_and_wait)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        change = executor.submit(operator.apply_placement, [MOVED_ROW])
        assert is_prepared.wait(60)
        if call == "load_state_dict":
            models[0].load_state_dict(values, strict=False)
        else:
            list(models[0].buffers())
            for name, value in values.items():
                state[name].copy_(value)
        is_released.set()
    assert "differs from the checkpoint" in str(change.exception())
    for model in models:
        assert_logits_are_close(compute_logits(model), compute_negated_logits())


def set_first_experts(experts, factor=-1):
    """Sets those of `experts` below id 4 to `factor` times the checkpoint's weights."""
    plain = create_model()
    for (layer, expert), weights in experts.items():
        for name, parameter in weights.items() if expert < 4 else ():
            stored = getattr(get_plain_experts(plain, layer), name)
            parameter.data.copy_(factor * stored.data[expert])


def get_expert_parameters(model):
    return model.expert_parallelism.get_expert_parameters()


def set_write_timeout(monkeypatch, seconds):
    monkeypatch.setattr("hulmesh.transformers._replica_guard._WRITE_TIMEOUT", seconds)


def wait_for_missed_write_error(models):
    """Rank 0 has written, and rank 1 is the receiver."""
    wait_until(lambda: "Overwrite it there too" in str(list(map(try_logits, models))[1]))
    wait_for_placement_error(models[0])


@pytest.mark.parametrize("remedy", ["overwrite", "placement", "revert"])
def test_replica_that_misses_a_write_raises_until_a_remedy(model_job, monkeypatch, remedy):
    _, operator, models = model_job
    set_write_timeout(monkeypatch, 0)
    set_first_experts(get_expert_parameters(models[1]))
    operator.apply_placement([REPLICA_ROW])
    set_first_experts(get_expert_parameters(models[0]))
    wait_for_missed_write_error(models)
    if remedy == "overwrite":
        set_first_experts(get_expert_parameters(models[1]))
    elif remedy == "placement":
        operator.apply_placement([OWNER_ROW])
    else:
        set_first_experts(get_expert_parameters(models[0]), factor=1)
    expected = compute_negated_logits(slice(0 if remedy == "revert" else 4))
    for model in models:
        assert_first_logits_are_close(model, expected)


@pytest.mark.parametrize("is_released", [False, True])
def test_write_to_a_dropped_expert_raises_until_it_is_repeated(model_job, monkeypatch, is_released):
    _, operator, models = model_job
    set_write_timeout(monkeypatch, 0)
    old_experts = get_expert_parameters(models[0])
    remove_experts_of_rank_0(operator, models)
    set_first_experts(old_experts)
    if is_released:
        del old_experts
    wait_for_missed_write_error(models)
    set_first_experts(get_expert_parameters(models[1]))
    for model in models:
        assert_first_logits_are_close(model, compute_negated_logits())


@pytest.mark.parametrize("row", [REPLICA_ROW, MOVED_ROW], ids=["replica", "move"])
def test_write_that_a_slow_change_has_missed_can_be_repeated(model_job, monkeypatch, row):
    models = model_job[2]
    disable_write_polling(monkeypatch, models[1])
    set_change_timeout(monkeypatch, 0)
    set_write_timeout(monkeypatch, 0)
    with hold_placement(model_job, monkeypatch, row, 0):
        negate_named_experts(models[1])
    wait_for_missed_write_error(models)
    for model in reversed(models):
        set_first_experts(get_expert_parameters(model))
    for model in models:
        assert_first_logits_are_close(model, compute_negated_logits(slice(8)))


def test_pass_waits_for_the_write_to_a_new_replica(model_job, monkeypatch):
    _, operator, models = model_job
    set_write_timeout(monkeypatch, 60)
    operator.apply_placement([REPLICA_ROW])
    negate_experts(models[0])
    models[0].expert_parallelism._guard.check_consistency()
    wait_until(lambda: models[1].expert_parallelism._guard._writes._modified_peers)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        logits = executor.submit(compute_logits, models[1])
        assert not concurrent.futures.wait([logits], timeout=0.5).done
        set_first_experts(get_expert_parameters(models[1]))
    assert_logits_are_close(logits.result(), compute_negated_logits())


def test_new_replica_of_an_unwritten_expert_may_stay_unchanged(model_job, monkeypatch):
    _, operator, models = model_job
    set_write_timeout(monkeypatch, 0)
    for slots in ([6, 7, -1, -1, -1], [3, 4, 5, 6, 7]):
        operator.apply_placement([[*range(6), -1, -1, *slots, *[-1] * 19]])
    for model in models:
        set_first_experts(get_expert_parameters(model))
    for model in models * 3:
        assert_logits_are_close(compute_logits(model), compute_negated_logits())


@pytest.mark.xfail(strict=True, reason="an access to the parameters is not collective (PL60)")
@pytest.mark.parametrize("case", ["replica", "move", "old_state_dict", "old_inner_rows"])
def test_replica_that_is_added_between_the_accesses_is_overwritten(model_job, case):
    _, operator, models = model_job
    old_state, old_parameters = models[0].state_dict(), []
    if case == "old_inner_rows":
        old_parameters = list_expert_parameters(models[0])
    set_first_experts(get_expert_parameters(models[1]))
    if case == "replica":
        operator.apply_placement([REPLICA_ROW])
    else:
        remove_experts_of_rank_0(operator, models)
    set_first_experts(get_expert_parameters(models[0]))
    for parameter in old_parameters:
        parameter.data[1:-1].neg_()
    for name, tensor in old_state.items():
        if case == "old_state_dict" and ".experts." in name:
            tensor.neg_()
    expected = compute_negated_logits(rows=slice(1, -1) if old_parameters else slice(None))
    assert_logits_are_close(compute_logits(models[1]), expected)


@pytest.mark.xfail(strict=True, reason="an old result has the experts that move away (PL55)")
def test_owner_may_overwrite_a_moving_expert_through_an_old_result(model_job, monkeypatch):
    _, operator, models = model_job
    old_experts = get_expert_parameters(models[0])
    insert_callback(monkeypatch, models[0], "drop_experts", lambda: set_first_experts(old_experts))
    operator.apply_placement([MOVED_ROW])
    wait_until(lambda: not models[0].expert_parallelism._experts._assigned_keys)
    set_first_experts(get_expert_parameters(models[1]))
    for model in models:
        assert_logits_are_close(compute_logits(model), compute_negated_logits())
