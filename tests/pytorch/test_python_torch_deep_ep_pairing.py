"""DeepEP ranks whose calls differ get whole sums or errors, and later calls pair up again."""

import contextlib
import functools
import time

import pytest

import hulmesh
from python_support import start_small_cluster
from torch_support import spawn_ranks, torch


@pytest.fixture(params=["automatic", "running"])
def state_dir(request):
    if request.param == "automatic":
        yield None
        return
    flags = {"experts": 4, "top_k": 3, "expert_mode": "client"}
    with start_small_cluster("2x1x1", placement=[range(4)], **flags) as cluster:
        yield cluster.state_dir


def run_rank(rank, check_rank, rank_count, state_dir, timeout):
    from hulmesh import deep_ep

    groups = [torch.distributed.new_group([first, first + 1]) for first in range(0, rank_count, 2)]
    buffer = deep_ep.Buffer(groups[rank // 2], state_dir=state_dir, timeout=timeout)
    check_rank(rank, buffer)
    torch.distributed.barrier()
    buffer.destroy()


@pytest.fixture
def run_ranks(state_dir):
    def run_buffers(check_rank, rank_count=2, timeout=60):
        spawn_ranks(rank_count, run_rank, check_rank, rank_count, state_dir, timeout)

    return run_buffers


def dispatch_value(buffer, value, token_count=4, top_k=3, hidden_size=64, **options):
    """Sends rows of `value` to both ranks. Returns the received rows and the handle."""
    arguments = {
        "x": torch.full((token_count, hidden_size), value, dtype=torch.bfloat16),
        "num_tokens_per_expert": torch.zeros(4),
        "topk_idx": torch.tensor([0, 2, 3][:top_k]).repeat(token_count, 1),
        "topk_weights": torch.ones(token_count, top_k),
    }
    rows, *_, handle, _ = buffer.dispatch(**(arguments | options))
    return rows, handle


def assert_layer_is_exact(buffer, value):
    rows, handle = dispatch_value(buffer, value)
    assert rows.shape == (8, 64) and (rows == value).all()
    assert (buffer.combine(rows, handle)[0] == 2 * value).all()


def check_skipped_combine(rank, buffer):
    if rank == 0:
        with pytest.raises(hulmesh.TokensRefused):
            buffer.combine(*dispatch_value(buffer, 1))
    else:
        dispatch_value(buffer, 1)
    buffer.begin_layer(2)
    assert_layer_is_exact(buffer, 2)


def test_combine_that_one_rank_skips_raises_on_the_other(run_ranks):
    run_ranks(check_skipped_combine)


def check_empty_batches(rank, buffer):
    for value, shape in enumerate([(2, 64), (3, 32), (0, 0), (3, 64)], 1):
        rows, handle = dispatch_value(buffer, value, *((0, *shape) if rank == 1 else ()))
        assert rows.shape == (4, 64) and (rows == value).all()
        assert buffer.combine(rows, handle)[0].tolist() == [[2 * value] * 64] * (4 - 4 * rank)
    rows, handle = dispatch_value(buffer, 1, token_count=0)
    assert buffer.combine(rows, handle)[0].shape == (0, 64)
    assert_layer_is_exact(buffer, 9)


def test_empty_batch_may_have_any_width(run_ranks):
    run_ranks(check_empty_batches)


def check_invalid_dispatches(rank, buffer):
    assert_layer_is_exact(buffer, 1)
    invalid_options = [
        {"top_k": 2},
        {"hidden_size": 32},
        {"num_tokens_per_expert": None},
        {"num_tokens_per_expert": torch.zeros(3)},
        {"num_tokens_per_expert": torch.zeros(8)},
        {"expert_alignment": 0},
        {"handle": "invalid"},
        {"x": None},
    ]
    for value, options in enumerate(invalid_options, 2):
        with pytest.raises((hulmesh.InvalidArgument, hulmesh.StepFailed, AttributeError)) as error:
            dispatch_value(buffer, 0, **(options if rank == 1 else {}))
        assert "have not submitted" not in str(error.value)
        assert_layer_is_exact(buffer, value)


def test_invalid_dispatch_uses_up_its_number_on_every_rank(run_ranks):
    run_ranks(check_invalid_dispatches)


def check_pipeline_stages(rank, buffer):
    for _ in range(3):
        torch.distributed.barrier()
        time.sleep(0.2 * (rank in (1, 2)))  # One rank of each stage arrives first.
        assert_layer_is_exact(buffer, 1 + 10 * (rank // 2))


def test_process_groups_never_pair(run_ranks):
    run_ranks(check_pipeline_stages, rank_count=4)


def run_layer_with_weights(buffer, value, is_combined=True):
    """Returns whether the layer had no error. Its combine takes two steps."""
    buffer.begin_layer(value)
    try:
        rows, handle = dispatch_value(buffer, value)
        assert rows.shape == (8, 64) and (rows == value).all()
        if is_combined:
            weights = torch.full((8, 3), float(value))
            assert all(
                (each == 2 * value).all() for each in buffer.combine(rows, handle, weights)[:2]
            )
    except hulmesh.Error:
        return False
    return True


def check_skipped_extra_steps(rank, buffer):
    assert run_layer_with_weights(buffer, 1, is_combined=rank == 0) == (rank == 1)
    assert run_layer_with_weights(buffer, 2)
    rows, handle = dispatch_value(buffer, 3)
    buffer.combine(rows, handle)
    if rank == 0:
        with pytest.raises(hulmesh.StepFailed):
            buffer.combine(rows, handle)
    buffer.begin_layer(4)
    assert_layer_is_exact(buffer, 4)


def test_combine_with_a_step_of_its_own_that_one_rank_skips_shifts_no_layer(run_ranks):
    run_ranks(check_skipped_extra_steps)


def check_opposite_orders(rank, buffer):
    assert_layer_is_exact(buffer, 1)
    batches = [(value, *dispatch_value(buffer, value)) for value in (2, 3)]
    for value, rows, handle in batches[:: 1 - 2 * rank]:
        with contextlib.suppress(hulmesh.Error):
            assert (buffer.combine(rows, handle)[0] == 2 * value).all()
    assert [run_layer_with_weights(buffer, value) for value in (4, 5, 6)][-1]


def test_ranks_that_combine_in_opposite_orders_get_whole_sums_or_errors(run_ranks):
    run_ranks(check_opposite_orders, timeout=5)


def check_placement_change(rank, buffer, state_dir):
    with hulmesh.connect(state_dir) as operator, pytest.raises(hulmesh.Error, match="fixed"):
        operator.apply_placement([[0, 2, 1, 3]])
    assert_layer_is_exact(buffer, 1)


@pytest.mark.parametrize("state_dir", ["running"], indirect=True)
def test_placement_change_is_rejected_while_a_buffer_is_connected(run_ranks, state_dir):
    run_ranks(functools.partial(check_placement_change, state_dir=state_dir))
