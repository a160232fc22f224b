"""DeepEP's EPBuffer, its low-latency calls, and the package named deep_ep."""

import itertools
import os
import subprocess
import sys
from pathlib import Path

import pytest

import hulmesh
from torch_support import spawn_ranks, torch

RANK_COUNT, EXPERT_COUNT, TOP_K, HIDDEN_SIZE, MAX_TOKEN_COUNT = 3, 12, 4, 256, 20
LOCAL_EXPERT_COUNT = EXPERT_COUNT // RANK_COUNT


def make_input(rank):
    """Returns small integers and powers of two, with which all sums are exact."""
    generator = torch.Generator().manual_seed(rank)
    token_count = [MAX_TOKEN_COUNT, 0, 13][rank]
    x = torch.randint(-4, 5, (token_count, HIDDEN_SIZE), generator=generator).bfloat16()
    ids = torch.rand(token_count, EXPERT_COUNT + 1, generator=generator).topk(TOP_K).indices - 1
    return x, ids, 2.0 ** torch.randint(-1, 2, ids.shape, generator=generator)


def list_expert_inputs(rank):
    """Returns the rows and weights of each local expert."""
    x, ids, weights = map(torch.cat, zip(*map(make_input, range(RANK_COUNT)), strict=True))
    masks = [ids == rank * LOCAL_EXPERT_COUNT + each for each in range(LOCAL_EXPERT_COUNT)]
    return [(x[mask.any(dim=1)], weights[mask]) for mask in masks]


def check_ep_buffer(rank):
    from hulmesh import deep_ep

    buffer = deep_ep.ElasticBuffer(
        torch.distributed.group.WORLD, num_max_tokens_per_rank=MAX_TOKEN_COUNT, deterministic=True
    )
    x, ids, weights = make_input(rank)
    used_weights = weights * (ids >= 0)
    expected = (x * used_weights.sum(dim=1, keepdim=True)).bfloat16()
    expert_inputs = list_expert_inputs(rank)
    for do_cpu_sync, is_fp8 in itertools.product([True, False], repeat=2):
        sent = (x.to(torch.float8_e4m3fn), torch.ones(len(x), 2)) if is_fp8 else x
        options = {"num_experts": EXPERT_COUNT, "expert_alignment": 8, "do_cpu_sync": do_cpu_sync}
        counts = torch.ones(LOCAL_EXPERT_COUNT, dtype=torch.int32)
        rows, local_ids, local_weights, handle, _ = buffer.dispatch(
            sent, ids, weights, counts, **options
        )
        rows = rows[0].bfloat16() if is_fp8 else rows
        assert counts.tolist() == [1 + len(each) for each, _ in expert_inputs]
        row_count = handle.psum_num_recv_tokens_per_scaleup_rank[-1]
        assert len(rows) == (row_count if do_cpu_sync else RANK_COUNT * MAX_TOKEN_COUNT)
        for expert, (expert_rows, _) in enumerate(expert_inputs):
            assert torch.equal(rows[(local_ids == expert).any(dim=1)], expert_rows)
        for row, index in zip(rows, handle.recv_src_metadata[:row_count, 0].tolist(), strict=False):
            assert torch.equal(
                row, make_input(index // MAX_TOKEN_COUNT)[0][index % MAX_TOKEN_COUNT]
            )
        terms = (rows * local_weights.sum(dim=1, keepdim=True)).bfloat16()
        combined, combined_weights, _ = buffer.combine(terms, handle, local_weights, bias=x)
        assert torch.equal(combined, expected + x) and torch.equal(combined_weights, used_weights)

        event = buffer.dispatch(sent, ids, weights, do_expand=True, defer_epilogue=True, **options)
        rows, no_ids, row_weights, handle = event.current_stream_wait()
        rows, start = rows[0].bfloat16() if is_fp8 else rows, 0
        ends = handle.psum_num_recv_tokens_per_expert.tolist()
        for end, (expert_rows, expert_weights) in zip(ends, expert_inputs, strict=True):
            assert torch.equal(rows[start:end], expert_rows) and no_ids is None
            assert torch.equal(row_weights[start:end], expert_weights)
            start = -(-end // 8) * 8
            assert not rows[end:start].any()
        assert torch.equal(buffer.dispatch(-x, handle=handle, do_expand=True)[0], -rows)
        terms = (rows * row_weights[:, None]).bfloat16()
        combined, combined_weights, _ = buffer.combine(
            terms, handle, row_weights, use_fp32_output=True
        )
        assert combined.dtype == torch.float32 and torch.equal(combined, expected.float())
        assert torch.equal(combined_weights, used_weights)

    with pytest.raises(hulmesh.InvalidArgument if rank == 0 else hulmesh.StepFailed, match="=15"):
        buffer.dispatch(x, ids, num_experts=EXPERT_COUNT, num_max_tokens_per_rank=15)
    buffer.destroy()


def test_ep_buffer_has_compact_and_expanded_layouts():
    spawn_ranks(RANK_COUNT, check_ep_buffer)


def check_low_latency_calls(rank):
    from hulmesh import deep_ep

    buffer = deep_ep.Buffer(torch.distributed.group.WORLD, low_latency_mode=True)
    x, ids, weights = make_input(rank)
    gains = (1 + ids % LOCAL_EXPERT_COUNT) * (ids >= 0)
    expected = (x * (weights * gains).sum(dim=1, keepdim=True)).bfloat16()
    for use_fp8, round_scale, use_ue8m0 in [(0, 0, 0), (1, 0, 0), (1, 1, 0), (1, 1, 1)]:
        rows, counts, handle, _, hook = buffer.low_latency_dispatch(
            x,
            ids,
            MAX_TOKEN_COUNT,
            EXPERT_COUNT,
            use_fp8=use_fp8,
            round_scale=round_scale,
            use_ue8m0=use_ue8m0,
            return_recv_hook=True,
        )
        hook()
        if use_fp8:
            values, scales = rows
            assert scales.stride(1) == 1
            if use_ue8m0:
                exponents = scales.flatten().view(torch.uint8).view(*scales.shape[:2], 4)[..., :2]
                scales = 2.0 ** (exponents.int() - 127)
            rows = (values.float() * scales.repeat_interleave(128, dim=2)).round().bfloat16()
        assert rows.shape == (LOCAL_EXPERT_COUNT, RANK_COUNT * MAX_TOKEN_COUNT, HIDDEN_SIZE)
        for expert, (expert_rows, _) in enumerate(list_expert_inputs(rank)):
            assert torch.equal(rows[expert, : counts[expert]], expert_rows)
            for source, row_range in enumerate(handle[1][expert].tolist()):
                indexes = (row_range >> 32) + torch.arange(row_range % 2**32)
                tokens = handle[0][expert, indexes]
                assert torch.equal(rows[expert, indexes], make_input(source)[0][tokens])
        assert torch.equal((handle[1] % 2**32).sum(dim=1), counts)
        outputs = rows * torch.arange(1, 1 + LOCAL_EXPERT_COUNT)[:, None, None]
        out = torch.empty_like(x)
        assert buffer.low_latency_combine(outputs, ids, weights, handle, out=out)[0] is out
        assert torch.equal(out, expected)
        buffer.get_next_low_latency_combine_buffer(handle).copy_(-outputs)
        combined = buffer.low_latency_combine(outputs, ids, weights, handle, zero_copy=True)[0]
        assert torch.equal(combined, -expected)
    buffer.destroy()


def test_low_latency_calls_take_the_weights_at_combine():
    spawn_ranks(RANK_COUNT, check_low_latency_calls)


def test_alias_directory_provides_the_package_deep_ep():
    def run_python(*arguments, path):
        environment = os.environ | {"PYTHONPATH": path}
        return subprocess.check_output([sys.executable, *arguments], env=environment, text=True)

    path = str(Path(hulmesh.__file__).parent.parent)
    path += os.pathsep + run_python("-m", "hulmesh.deep_ep", path=path).strip()
    script = "from deep_ep import Buffer; from deep_ep.utils import EventHandle; print(Buffer)"
    assert "hulmesh.deep_ep" in run_python("-c", script, path=path)
