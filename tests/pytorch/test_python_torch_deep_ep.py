"""The results of the DeepEP interface."""

import subprocess
from types import SimpleNamespace

import numpy as np
import pytest

import hulmesh
from hulmesh.local_cluster import PROGRAM_PATH
from python_support import start_small_cluster
from torch_support import spawn_ranks, torch

RANK_COUNT, EXPERT_COUNT, TOP_K, HIDDEN_SIZE = 3, 12, 4, 256


def make_rank_input(rank):
    generator = torch.Generator().manual_seed(rank)
    token_count = [20, 0, 33][rank]
    x = torch.randint(-8, 8, (token_count, HIDDEN_SIZE), generator=generator).bfloat16()
    ids = torch.randint(-1, EXPERT_COUNT, (token_count, TOP_K), generator=generator)
    return x, ids, torch.randn(token_count, TOP_K, generator=generator)


def create_buffer(state_dir):
    from hulmesh import deep_ep

    return deep_ep.Buffer(torch.distributed.group.WORLD, 1 << 20, state_dir=state_dir)


def dispatch_tokens(buffer, x, ids, weights=None):
    per_rank, _, per_expert, in_rank, _ = buffer.get_dispatch_layout(ids, EXPERT_COUNT)
    return buffer.dispatch(x, None, per_rank, None, in_rank, per_expert, ids, weights)


def check_deep_ep_rank(rank, state_dir):
    buffer = create_buffer(state_dir)
    x, ids, weights = make_rank_input(rank)
    all_x, all_ids, all_weights = map(
        torch.cat, zip(*map(make_rank_input, range(RANK_COUNT)), strict=True)
    )
    is_local = all_ids // 4 == rank
    rows = is_local.any(dim=1)

    per_rank, per_node, per_expert, in_rank, event = buffer.get_dispatch_layout(ids, EXPERT_COUNT)
    event.current_stream_wait()
    assert torch.equal(in_rank, torch.stack([(ids // 4 == r).any(1) for r in range(RANK_COUNT)], 1))
    assert per_rank.dtype == per_expert.dtype == torch.int32 and per_node is None
    assert per_rank.tolist() == in_rank.sum(0).tolist()
    assert per_expert.tolist() == [(ids == expert).sum() for expert in range(EXPERT_COUNT)]
    layout = (None, per_rank, per_node, in_rank, per_expert)

    recv_x, recv_ids, recv_weights, counts, handle, _ = buffer.dispatch(x, *layout, ids, weights, 8)
    assert torch.equal(recv_x, all_x[rows]) and recv_ids.dtype == torch.int64
    assert torch.equal(recv_ids, torch.where(is_local, all_ids % 4, -1)[rows])
    assert torch.equal(recv_weights, (all_weights * is_local)[rows])
    assert counts == [((all_ids == 4 * rank + e).sum().item() + 7) // 8 * 8 for e in range(4)]
    source_counts = [(make_rank_input(r)[1] // 4 == rank).any(1).sum() for r in range(RANK_COUNT)]
    assert torch.equal(handle[0][:, rank], torch.stack(source_counts).cumsum(0))
    expected = x * in_rank.sum(dim=1, keepdim=True)
    if rank == 0:  # An invalid call takes no step, so one rank can repeat it.
        for weights_or_bias in ({"topk_weights": recv_weights[1:]}, {"bias": x[1:]}):
            with pytest.raises(hulmesh.InvalidArgument, match=next(iter(weights_or_bias))):
                buffer.combine(recv_x, handle, **weights_or_bias)
    combined, combined_weights, _ = buffer.combine(recv_x, handle, recv_weights, bias=(x, x))
    assert torch.equal(combined, expected + 2 * x)
    assert torch.equal(combined_weights, weights * (ids >= 0))
    assert torch.equal(buffer.combine(2 * recv_x, handle)[0], 2 * expected)
    buffer.begin_layer(0)

    # More dispatches than the window holds, combined in another order, and one never combined.
    handles = [buffer.dispatch(x, *layout, ids.roll(shift, 0))[4] for shift in range(3)]
    row_counts = [len(buffer.dispatch(x, each)[0]) for each in handles]
    for shift in (2, 0):
        ones = torch.ones(row_counts[shift], HIDDEN_SIZE, dtype=torch.bfloat16)
        rank_counts = buffer.combine(ones, handles[shift])[0][:, 0]
        assert rank_counts.tolist() == in_rank.sum(dim=1).roll(shift).tolist()

    layout_x, no_ids, no_weights, layout_counts, layout_handle, _ = buffer.dispatch(
        x, *layout, expert_alignment=8
    )
    assert torch.equal(layout_x, recv_x) and (no_ids, no_weights) == (None, None)
    assert layout_counts == counts
    assert torch.equal(buffer.combine(layout_x, layout_handle)[0], expected)

    # The backward pass repeats the routing.
    assert torch.equal(buffer.dispatch(-x, handle)[0], -recv_x)
    assert torch.equal(buffer.combine(-recv_x, handle)[0], -expected)

    with pytest.raises(hulmesh.InvalidArgument if rank == 0 else hulmesh.StepFailed):
        buffer.dispatch(x, *layout, ids + (EXPERT_COUNT if rank == 0 else 0), weights)

    padded_x, padded_ids, _, counts, handle, _ = buffer.dispatch(
        x, *layout, ids, num_worst_tokens=60
    )
    assert len(padded_x) == 60 and counts == [] and (padded_ids[len(recv_x) :] == -1).all()
    assert torch.equal(buffer.combine(padded_x, handle)[0], expected)

    fp8 = (x.to(torch.float8_e4m3fn), torch.ones(len(x), HIDDEN_SIZE // 128))
    (values, scales), _, recv_weights, _, handle, _ = buffer.dispatch(fp8, *layout, ids, weights)
    assert torch.equal(values.bfloat16(), recv_x) and scales.shape == (len(recv_x), 2)
    combined, combined_weights, _ = buffer.combine(values.bfloat16(), handle, recv_weights)
    assert torch.equal(combined, expected)
    assert torch.equal(combined_weights, weights * (ids >= 0))

    # Packed UE8M0 scales. As float32, these bits are signaling NaNs.
    def make_scales(rows):
        return rows[:, :1].int() + 0x7F800010

    (values, scales), *_ = buffer.dispatch(
        (fp8[0], make_scales(x)), *layout, ids, num_worst_tokens=60
    )
    assert values.dtype == torch.float8_e4m3fn and scales.dtype == torch.int32
    assert torch.equal(values[: len(recv_x)].bfloat16(), recv_x) and len(values) == 60
    assert torch.equal(scales[: len(recv_x)], make_scales(recv_x))
    buffer.destroy()


def test_deep_ep_buffer_starts_its_own_cluster():
    spawn_ranks(RANK_COUNT, check_deep_ep_rank, None)


def run_ranks_on_cluster(check_rank):
    placement = [[*range(EXPERT_COUNT), -1, -1, -1, -1]]
    flags = {"experts": EXPERT_COUNT, "hidden": HIDDEN_SIZE, "expert_mode": "client"}
    with start_small_cluster("2x2x1", placement=placement, allow_faults=True, **flags) as cluster:
        spawn_ranks(RANK_COUNT, check_rank, cluster.state_dir)


def test_deep_ep_buffer_uses_a_running_cluster():
    run_ranks_on_cluster(check_deep_ep_rank)


def check_deep_ep_rank_with_dead_machine(rank, state_dir):
    buffer = create_buffer(state_dir)
    x = torch.full((2, HIDDEN_SIZE), rank + 1, dtype=torch.bfloat16)
    live_ids = torch.tensor([[0, 4, -1, -1]] * 2)
    weights = torch.ones(2, TOP_K)
    # Only the tokens of rank 0 need rank 2.
    ids = torch.tensor([[0, 4, 8 if rank == 0 else -1, -1]] * 2)
    recv_x, _, recv_weights, _, handle, _ = dispatch_tokens(buffer, x, ids, weights)
    torch.distributed.barrier()
    if rank == 2:
        fault = ["fault", "kill", "--state-dir", state_dir, "--machine", "2"]
        subprocess.run([PROGRAM_PATH, *fault], check=True)
    elif rank == 0:
        with pytest.raises(hulmesh.TokensRefused):
            buffer.combine(recv_x, handle, recv_weights)
    else:
        assert torch.equal(buffer.combine(recv_x, handle, recv_weights)[0], 2 * x)

    if rank != 2:
        buffer.begin_layer(1)
        next_x, *_, next_handle, _ = dispatch_tokens(buffer, 10 * x, live_ids)
        assert next_x[:, 0].tolist() == [10, 10, 20, 20]
        assert torch.equal(buffer.combine(next_x, next_handle)[0], 20 * x)
        # The tokens of rank 0 are refused before they are sent, and rank 2 sends none.
        with pytest.raises(hulmesh.TokensRefused, match=r"ranks \[0, 2\]") as refusal:
            buffer.dispatch(-x, handle)
        result = refusal.value.result[rank]
        assert result.output[:, 0].tolist() == [0, 0, -2, -2, 0, 0]
        assert result.refused.tolist() == [True, True, False, False, True, True]
        if rank == 0:
            with pytest.raises(hulmesh.TokensRefused):
                buffer.combine(result.output, handle)
        else:
            assert torch.equal(buffer.combine(result.output, handle)[0], -2 * x)
    torch.distributed.barrier()
    buffer.destroy()


def test_deep_ep_ranks_stay_in_step_and_keep_their_row_order_when_a_machine_dies():
    run_ranks_on_cluster(check_deep_ep_rank_with_dead_machine)


def test_deep_ep_rows_that_arrive_twice_map_to_one_row_and_back():
    from hulmesh._row_keys import arrange_rows

    keys, distinct_keys = np.array([1, 1, 5, 1 << 32]), np.array([1, 5, 1 << 32])
    rows = torch.tensor([[1], [1], [2], [3]], dtype=torch.bfloat16)
    distinct_rows = arrange_rows(rows, keys, distinct_keys)
    assert distinct_rows.tolist() == [[1], [2], [3]]
    assert torch.equal(arrange_rows(distinct_rows, distinct_keys, keys), rows)


def test_deep_ep_buffer_accepts_an_mpi_communicator_and_runs_event_hooks():
    from hulmesh import deep_ep

    comm = SimpleNamespace(Get_rank=lambda: 0, Get_size=lambda: 1, allgather=lambda value: [value])
    buffer = deep_ep.Buffer(None, comm=comm)
    x, ids, _ = make_rank_input(0)
    previous_event = deep_ep.EventOverlap(deep_ep.EventHandle())
    per_rank, _, per_expert, in_rank, event = buffer.get_dispatch_layout(
        ids.to(deep_ep.topk_idx_t), EXPERT_COUNT, previous_event, async_finish=True
    )
    calls = []
    event.register_hook_after_wait(lambda: calls.append("hook"))
    with event(release_handle=True):
        calls.append("body")
    assert calls == ["body", "hook"]
    rows, *_, handle, _ = buffer.dispatch(x, None, per_rank, None, in_rank, per_expert, ids)
    assert torch.equal(buffer.combine(rows, handle)[0], x * in_rank)
    buffer.destroy()
