"""Tensors on a real or emulated GPU. Each result must equal that of the same call on the host."""

import numpy as np
import pytest

import hulmesh
from emulated_gpu import provide_gpu
from python_support import start_small_cluster
from torch_support import needs_gpu, spawn_ranks, torch


def make_tensors(token_count, seed=0, hidden_size=64):
    generator = torch.Generator().manual_seed(seed)
    with torch.device("cpu"):
        weights, ids = torch.rand(token_count, 16, generator=generator).topk(4)
        return torch.randn(token_count, hidden_size, generator=generator).bfloat16(), ids, weights


def list_tensors(value):
    if isinstance(value, tuple | list):
        return [tensor for part in value for tensor in list_tensors(part)]
    return [value] if torch.is_tensor(value) else []


def assert_equal_on_gpu(actual, expected):
    for on_gpu, on_host in zip(list_tensors(actual), list_tensors(expected), strict=True):
        assert on_gpu.is_cuda and on_gpu.dtype == on_host.dtype
        assert torch.equal(on_gpu.cpu().double(), on_host.double())


def test_unsupported_and_unknown_devices_are_named():
    with start_small_cluster("1x1x1") as cluster, cluster.connect() as client:
        x, ids, weights = make_tensors(3)
        with pytest.raises(hulmesh.InvalidArgument, match="rank 0: device=meta is not supported"):
            client.exchange({0: (x.to("meta"), ids, weights)})
        with pytest.raises(hulmesh.InvalidArgument, match="device='cuda:99' is not available"):
            cluster.connect(device="cuda:99")


def run_differentiable_calls(device):
    scale = torch.tensor(2.0, device=device).requires_grad_()

    def run_experts(layer, experts, row_counts, rows):
        assert rows.device == scale.device
        return rows * scale

    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        cluster.connect(batched_expert_fn=run_experts, device=device, trainable=True) as client,
    ):
        x, ids, weights = (each.to(device) for each in make_tensors(40))
        x = x.T.contiguous().T.requires_grad_()
        result = client.exchange({0: (x, ids, weights)})
        stored = client.fetch(result.step, 0)
        handle = client.dispatch({0: (result[0].output, ids, weights)})
        output = client.combine({rank: handle[rank].x for rank in handle}, handle)[0].output
        output.float().sum().backward()
        assert scale.grad != 0
        with torch.no_grad():
            early_outputs = client.submit({1: (x, ids, weights)}).get_outputs()
        return [
            [result[1].output, result[0].refused, stored.output, stored.refused_experts],
            [output, x.grad.to(device), early_outputs[1].output, list(vars(handle[1]).values())],
        ]


def test_calls_experts_and_gradients_stay_on_the_gpu(monkeypatch):
    provide_gpu(monkeypatch.setattr)
    assert_equal_on_gpu(run_differentiable_calls("cuda"), run_differentiable_calls("cpu"))


@needs_gpu
def test_rows_are_read_after_the_work_of_their_stream():
    x, ids, weights = make_tensors(500)
    with start_small_cluster("2x1x1") as cluster, cluster.connect() as client:
        expected = client.exchange({0: (x, ids, weights)})[0].output
        with torch.cuda.stream(torch.cuda.Stream()):
            source, rows = x.cuda(), torch.zeros_like(x, device="cuda")
            torch.cuda._sleep(200_000_000)
            result = client.exchange({0: (rows.copy_(source), ids, weights)})
            assert_equal_on_gpu(result[0].output, expected)


@needs_gpu
def test_cupy_arrays_are_accepted_through_dlpack():
    cupy = pytest.importorskip("cupy")
    x, ids, weights = make_tensors(9)
    arrays = (x.view(torch.int16).numpy().view(np.uint16), ids.numpy(), weights.numpy())
    with start_small_cluster("2x1x1") as cluster, cluster.connect() as client:
        result = client.exchange({0: tuple(map(cupy.asarray, arrays)), 1: (x, ids, weights)})
        assert_equal_on_gpu(result[0].output, result[1].output)


def run_deep_ep_calls(rank, device):
    from hulmesh import deep_ep

    group = torch.distributed.group.WORLD
    buffer, ep_buffer = deep_ep.Buffer(group), deep_ep.EPBuffer(group, num_max_tokens_per_rank=9)
    x, ids, weights = (each.to(device) for each in make_tensors(9 * rank, rank, hidden_size=128))
    layout = buffer.get_dispatch_layout(ids, 16)
    received = buffer.dispatch(
        x, num_tokens_per_expert=layout[2], topk_idx=ids, topk_weights=weights
    )
    results = [layout, received, buffer.combine(received[0], received[4], received[2], bias=x)]
    # Divisions by a power of two round alike on both devices.
    results.append(buffer.low_latency_dispatch(x, ids, 9, 16, round_scale=True, use_ue8m0=True))
    rows, counts, handle, *_ = buffer.low_latency_dispatch(x, ids, 9, 16, use_fp8=False)
    results += [rows, counts]
    results.append(buffer.low_latency_combine(rows, ids, weights.round(), handle))
    rows, _, slot_weights, handle, _ = ep_buffer.dispatch(
        x, ids, weights, num_experts=16, expert_alignment=4, do_expand=True
    )
    results += [rows, handle.recv_src_metadata, ep_buffer.combine(rows, handle, slot_weights)]
    buffer.destroy()
    ep_buffer.destroy()
    return results


def check_deep_ep(rank):
    expected = run_deep_ep_calls(rank, "cpu")
    provide_gpu()
    if torch.cuda.is_available():
        torch.set_default_device("cuda")  # As serving frameworks do.
    assert_equal_on_gpu(run_deep_ep_calls(rank, "cuda"), expected)


def test_deep_ep_buffers_return_tensors_on_the_gpu():
    spawn_ranks(2, check_deep_ep)
