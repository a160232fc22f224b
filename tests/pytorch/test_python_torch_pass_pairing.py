"""The training passes of a parallelized model stay paired if its processes' steps differ."""

import contextlib
import threading
from unittest import mock

import pytest

import hulmesh
from python_support import wait_until
from torch_support import torch
from transformers_support import (
    assert_expert_gradients_are_plain,
    compute_logits,
    create_model,
    get_plain_experts,
    make_prompt,
    run_backward,
    run_model_ranks,
    start_model_cluster,
)


def raise_memory_error(*arguments):
    raise MemoryError


def raise_in_backward(module, arguments, output):
    output.register_hook(raise_memory_error)


def inject_error(model, location):
    """Returns the handle of a hook that raises MemoryError."""
    layers = model.model.layers
    if location == "backward":
        return layers[1].register_forward_hook(raise_in_backward)
    modules = {
        "model": model,
        "first_layer": layers[0],
        "second_layer": layers[1],
        "experts": layers[1].mlp.experts.act_fn,
        "head": model.lm_head,
    }
    return modules[location].register_forward_pre_hook(raise_memory_error)


def create_plain_gradients():
    plain = create_model()
    for rank in range(2):
        run_backward(plain, rank)
    return plain


@pytest.mark.parametrize(
    ("location", "has_barrier"),
    [
        pytest.param("first_layer", True, marks=pytest.mark.xfail(strict=True, reason="CN63")),
        *((each, True) for each in ("second_layer", "experts", "head")),
        *((each, False) for each in ("second_layer", "head", "backward")),
    ],
)
def test_exception_of_one_process_fails_one_pass_on_all(location, has_barrier):
    def check_rank(rank, model, barrier):
        barrier()
        with (
            inject_error(model, location) if rank == 1 else contextlib.nullcontext(),
            pytest.raises(MemoryError if rank == 1 else peer_error_type) as error,
        ):
            run_backward(model, rank + 2)
        if has_barrier:
            barrier()
        if location == "backward":
            model.zero_grad()
        run_backward(model, rank)
        del error  # Its traceback has referenced the failed pass until here.
        assert_expert_gradients_are_plain(model, plain)

    peer_error_type = hulmesh.TokensRefused if location == "experts" else hulmesh.StepFailed
    plain = create_plain_gradients()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, timeout=15)


def test_exception_between_the_two_passes_of_an_iteration_shifts_no_iteration():
    def run_iteration(model, rank, has_error=False):
        with torch.no_grad():
            model(make_prompt(rank))
        if has_error:
            raise MemoryError
        model.zero_grad()
        run_backward(model, rank)

    def check_rank(rank, model, barrier):
        with pytest.raises(MemoryError if rank == 1 else hulmesh.StepFailed):
            run_iteration(model, rank + 2, has_error=rank == 1)
        with pytest.raises(hulmesh.StepFailed):
            run_iteration(model, rank + 4)
        run_iteration(model, rank)
        assert_expert_gradients_are_plain(model, plain)

    plain = create_plain_gradients()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, lockstep=True)


def run_ranks_until_assertion(cluster, check_rank, models=None, **options):
    """Like `run_model_ranks`, for a rank that may fail an assertion while others wait in a step.
    Raises that assertion, and not the errors that the others get when the rank disconnects."""

    def record_assertion(*arguments):
        try:
            return check_rank(*arguments)
        except AssertionError as error:
            assertion_errors.append(error)
            raise

    assertion_errors = []
    try:
        return run_model_ranks(cluster, record_assertion, models, **options)
    finally:
        if assertion_errors:
            raise assertion_errors[0]


def run_training_loop(
    errors, passes="F", has_barrier=False, prepare_model=None, allowed_failures=None, **options
):
    """Runs two ranks that skip the batch of a failed iteration, and returns the indexes of those
    iterations for each rank. Asserts that the last iteration has the experts' right gradients.

    `passes` has an F for each forward pass with gradients, and an N for each without. `errors` maps
    (rank, iteration, pass) to a location of `inject_error`, or to "caller" for before the call.
    A failed iteration outside `allowed_failures` ends the test before the next timeout.
    """

    def run_iteration(model, rank, iteration):
        model.train().zero_grad()
        loss = 0
        for index, kind in enumerate(passes):
            prompt = make_prompt(rank + 2 * iteration + index)
            location = errors.get((rank, iteration, index))
            if location == "caller":
                raise MemoryError
            with (
                inject_error(model, location) if location else contextlib.nullcontext(),
                torch.set_grad_enabled(kind == "F"),
            ):
                term = model(prompt, labels=prompt, use_cache=False).loss
            loss = loss + term
        loss.backward()

    def check_rank(rank, model, barrier):
        barrier()
        if prepare_model is not None:
            prepare_model(model)
        failed_iterations = []
        for iteration in range(last_iteration + 1):
            try:
                run_iteration(model, rank, iteration)
            except (MemoryError, hulmesh.StepFailed):
                assert iteration != last_iteration
                assert allowed_failures is None or iteration in allowed_failures
                failed_iterations.append(iteration)
            if has_barrier:
                barrier()
        barrier()
        assert_expert_gradients_are_plain(model, plain)
        return failed_iterations

    plain, last_iteration = create_model(), max((key[1] for key in errors), default=0) + 2
    for rank in range(2):
        with mock.patch.object(plain, "zero_grad"):
            run_iteration(plain, rank, last_iteration)
    with start_model_cluster() as cluster:
        return run_ranks_until_assertion(cluster, check_rank, timeout=15, **options)


def assert_iterations_fail(expected, errors, passes="F", **options):
    assert run_training_loop(errors, passes, allowed_failures=expected, **options) == [expected] * 2


def run_evaluation(model):
    for index in range(3):
        compute_logits(model, index)


expect_unpaired_passes = pytest.mark.xfail(strict=True, raises=AssertionError, reason="CN63")


@expect_unpaired_passes
@pytest.mark.parametrize("location", ["model", "first_layer"])
def test_skipped_batch_after_an_exception_before_the_first_layer_shifts_no_iteration(location):
    assert_iterations_fail([0], {(1, 0, 0): location})


@expect_unpaired_passes
@pytest.mark.parametrize("has_barrier", [False, True])
@pytest.mark.parametrize("earlier_location", ["first_layer", "second_layer"])
def test_second_exception_before_the_first_layer_fails_its_own_iteration(
    earlier_location, has_barrier
):
    errors = {(1, 0, 0): earlier_location, (1, 1, 0): "first_layer"}
    assert_iterations_fail([0, 1], errors, has_barrier=has_barrier)


def test_exception_of_all_processes_before_the_first_layer_fails_no_further_iteration():
    errors = {(rank, 0, 0): "first_layer" for rank in range(2)}
    assert_iterations_fail([0], errors)


def test_exception_in_the_first_pass_with_reentrant_checkpoints_shifts_no_iteration():
    def enable_checkpoints(model):
        model.gradient_checkpointing_enable({"use_reentrant": True})

    errors = {(1, 0, 0): "second_layer"}
    assert_iterations_fail([0], errors, prepare_model=enable_checkpoints)


@pytest.mark.parametrize(
    ("errors", "passes", "expected"),
    [
        ({(1, 1, 0): "head"}, "F", [1]),
        ({(1, 0, 0): "head", (0, 1, 0): "head"}, "F", [0, 1]),
        ({(1, 1, 1): "caller"}, "NF", [1, 2]),
    ],
)
def test_exception_after_a_lockstep_evaluation_shifts_no_iteration(errors, passes, expected):
    assert_iterations_fail(expected, errors, passes, prepare_model=run_evaluation, lockstep=True)


@expect_unpaired_passes
@pytest.mark.parametrize(
    ("iteration", "index", "location"),
    [(0, 0, "head"), (1, 0, "head"), (1, 1, "first_layer"), (1, 1, "caller")],
)
def test_exception_between_two_passes_fails_one_iteration_with_a_barrier(
    iteration, index, location
):
    errors = {(1, iteration, index): location}
    assert_iterations_fail([iteration], errors, "FF", has_barrier=True)


@expect_unpaired_passes
@pytest.mark.parametrize("location", ["first_layer", "head"])
def test_exception_in_a_call_without_the_hooks_of_the_model_fails_one_iteration(location):
    def bypass_hooks(model):
        """PEFT calls `forward`."""
        model._call_impl = model.forward

    errors = {(1, 1, 0): location}
    assert_iterations_fail([1], errors, "FF", has_barrier=True, prepare_model=bypass_hooks)


@pytest.mark.parametrize(
    "errors",
    [
        {(1, 1, 0): "head"},
        {(1, 1, 1): "caller"},
        pytest.param({(1, 1, 1): "first_layer"}, marks=expect_unpaired_passes),
        pytest.param({(1, 1, 0): "caller"}, marks=expect_unpaired_passes),
        pytest.param({(1, 1, 0): "head", (1, 2, 0): "head"}, marks=expect_unpaired_passes),
    ],
)
def test_processes_with_two_passes_skip_the_same_iterations(errors):
    failures = run_training_loop(errors, "FF")
    assert failures[0] == failures[1]


def make_invalid_call(model):
    with pytest.raises(IndexError):
        model(torch.tensor([[model.config.vocab_size]]))


@pytest.mark.parametrize("error_counts", [(0, 1), (0, 1, 0), (1, 0, 1), (2, 1, 0), (1, 3, 2)])
def test_process_that_repeats_a_call_alone_shifts_no_iteration(error_counts):
    def check_rank(rank, model, barrier):
        for _ in range(2):
            barrier()
            model.train().zero_grad()
            for _ in range(error_counts[rank]):
                make_invalid_call(model)
            run_backward(model, rank)
            barrier()
            assert_expert_gradients_are_plain(model, plain)
        expected = compute_logits(model.eval(), rank)
        for _ in range(error_counts[rank]):
            make_invalid_call(model)
        assert torch.equal(compute_logits(model, rank), expected)

    plain, models = create_model(), [create_model() for _ in error_counts]
    for rank in range(len(models)):
        run_backward(plain, rank)
    with start_model_cluster(len(models), [*range(8), *[-1] * (len(models) - 2)]) as cluster:
        run_model_ranks(cluster, check_rank, models, lockstep=True)


@pytest.mark.parametrize(("rank_count", "late_rank"), [(2, 0), (3, 2), (2, 1)])
def test_late_process_fails_the_pass_that_one_process_has_repeated(rank_count, late_rank):
    def check_rank(rank, model, barrier):
        barrier()
        if rank == 1:
            make_invalid_call(model.train())
        if rank == late_rank:
            assert has_failed.wait(100)
        failed_iterations = []
        for iteration in range(2):
            try:
                run_backward(model, rank)
            except hulmesh.StepFailed:
                failed_iterations.append(iteration)
                has_failed.set()
        return failed_iterations

    models, has_failed = [create_model() for _ in range(rank_count)], threading.Event()
    with start_model_cluster(rank_count, [*range(8), *[-1] * (rank_count - 2)]) as cluster:
        assert run_model_ranks(cluster, check_rank, models, timeout=15) == [[0]] * rank_count


def test_timeout_after_the_early_outputs_of_one_process_fails_one_pass_on_all():
    def check_rank(rank, model, barrier):
        def choose_experts(module, arguments):
            ids = torch.tensor([0, 1] if rank == 0 else [6, 7])
            return arguments[0], ids.expand_as(arguments[1]), arguments[2]

        def wait_for_failure(*arguments):
            wait_until(lambda: cluster.get_status()["failed_step_count"] >= 2)

        experts = get_plain_experts(model, 0)
        barrier()
        with contextlib.ExitStack() as hooks, pytest.raises(hulmesh.StepFailed):
            hooks.enter_context(experts.register_forward_pre_hook(choose_experts))
            if rank == 2:
                hooks.enter_context(experts.act_fn.register_forward_pre_hook(wait_for_failure))
            run_backward(model, rank + 3)
        barrier()
        run_backward(model, rank)
        assert_expert_gradients_are_plain(model, plain)

    plain = create_plain_gradients()
    run_backward(plain, 2)
    with start_model_cluster(3, [*range(8), -1]) as cluster:
        run_model_ranks(cluster, check_rank, [create_model() for _ in range(3)], timeout=15)


def select_expert(model, rank):
    """Returns the only trainable parameter of all processes, which rank 1 has, or None."""
    model.requires_grad_(False)
    experts = model.expert_parallelism.get_expert_parameters()
    return experts[0, 6]["down_proj"].requires_grad_(True) if rank == 1 else None


def assert_selected_gradient_is_plain(parameter, plain, pass_count=1):
    expected = pass_count * get_plain_experts(plain, 0).down_proj.grad[6].float()
    assert parameter is None or (parameter.grad - expected).norm() < 2**-5 * expected.norm()


@pytest.mark.parametrize("has_checkpoints", [False, True])
def test_selected_expert_costs_one_failed_step_in_all_passes(has_checkpoints):
    def check_rank(rank, model, barrier):
        if has_checkpoints:
            model.gradient_checkpointing_enable({"use_reentrant": False})
            model.disable_input_require_grads()
        parameter = select_expert(model, rank)
        for _ in range(3):
            run_backward(model, rank)
        assert_selected_gradient_is_plain(parameter, plain, 3)

    plain = create_plain_gradients()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)
        assert cluster.get_status()["failed_step_count"] == 1


def restart_last_machine(cluster, rank, model, barrier):
    """Rank 2 misses a pass, and then joins the job."""
    barrier()
    if rank == 2:
        cluster.inject_fault("kill", machine=2)
    else:
        compute_logits(model, rank)
    barrier()
    if rank == 2:
        cluster.inject_fault("restart", machine=2)
        wait_until(lambda: any(job["joining_ranks"] for job in cluster.get_status()["jobs"]))
    barrier()


@pytest.mark.parametrize(
    ("fault", "fault_attempt"),
    [
        ("late", 1),
        *(pytest.param("exception", each, marks=expect_unpaired_passes) for each in range(2)),
    ],
)
def test_training_resumes_if_a_process_misses_a_pass_after_a_join(fault, fault_attempt):
    def check_rank(rank, model, barrier):
        restart_last_machine(cluster, rank, model, barrier)
        for attempt in range(4):
            own_fault = fault if (rank, attempt) == (1, fault_attempt) else None
            if own_fault == "late":
                assert has_joiner_failed.wait(60)
            model.zero_grad()
            try:
                with contextlib.ExitStack() as hooks:
                    if own_fault == "exception":
                        hooks.enter_context(inject_error(model, "first_layer"))
                    run_backward(model, rank)
            except (MemoryError, hulmesh.Error):
                assert attempt < 3
            if (rank, attempt) == (2, fault_attempt):
                has_joiner_failed.set()
            barrier()
        assert_expert_gradients_are_plain(model, plain)

    plain, has_joiner_failed = create_plain_gradients(), threading.Event()
    run_backward(plain, 2)
    models = [create_model() for _ in range(3)]
    with start_model_cluster(3, [*range(8), *[-1] * 4]) as cluster:
        run_ranks_until_assertion(cluster, check_rank, models, lockstep=True, timeout=15)


def test_process_repeats_a_call_alone_in_the_first_pass_after_a_join():
    def check_rank(rank, model, barrier):
        restart_last_machine(cluster, rank, model, barrier)
        with pytest.raises(hulmesh.StepFailed) as failure:
            run_backward(model, rank)
        assert failure.value.reason == hulmesh.FailureReason.JOIN
        barrier()
        if rank == 1:
            make_invalid_call(model)
        run_backward(model, rank)
        assert_expert_gradients_are_plain(model, plain)

    plain = create_plain_gradients()
    run_backward(plain, 2)
    with start_model_cluster(3, [*range(8), *[-1] * 4]) as cluster:
        run_model_ranks(cluster, check_rank, [create_model() for _ in range(3)], lockstep=True)


@pytest.mark.parametrize("has_exception", [False, True])
def test_selected_expert_trains_in_the_first_pass_after_a_join(has_exception):
    def check_rank(rank, model, barrier):
        parameter = select_expert(model, rank)
        restart_last_machine(cluster, rank, model, barrier)
        if has_exception and rank == 1:
            with inject_error(model, "first_layer"), pytest.raises(MemoryError):
                run_backward(model, rank)
        with pytest.raises(hulmesh.StepFailed) as failure:
            run_backward(model, rank)
        assert failure.value.reason == hulmesh.FailureReason.JOIN
        barrier()
        run_backward(model, rank)
        assert_selected_gradient_is_plain(parameter, plain)

    plain = create_plain_gradients()
    with start_model_cluster(3, [*range(8), *[-1] * 4]) as cluster:
        run_model_ranks(cluster, check_rank, [create_model() for _ in range(3)], lockstep=True)


def test_head_trains_with_replicas_after_a_pass_that_only_one_process_has_recorded():
    def check_rank(rank, model, barrier):
        with torch.set_grad_enabled(rank == 0):
            model(make_prompt(rank))
        model.requires_grad_(False).lm_head.requires_grad_(True)
        run_backward(model, rank)
        assert model.lm_head.weight.grad.any()

    with start_model_cluster(row=[*range(8)] * 2) as cluster:
        run_model_ranks(cluster, check_rank, lockstep=True)
