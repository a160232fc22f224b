"""Tensors of PyTorch's one-byte float types are block-scaled rows."""

import pytest

from python_support import start_small_cluster

torch = pytest.importorskip("torch", minversion="2.8")


@pytest.mark.parametrize(
    ("value_type", "byte_count", "scale_type", "scale_count"),
    [
        (torch.float8_e4m3fn, 64, torch.float8_e8m0fnu, 2),
        (torch.float4_e2m1fn_x2, 32, torch.float8_e8m0fnu, 2),
        (torch.float4_e2m1fn_x2, 32, torch.float8_e4m3fn, 4),
    ],
)
def test_dispatch_keeps_the_bits_of_typed_tensors(value_type, byte_count, scale_type, scale_count):
    bits = [torch.randint(256, (1, size), dtype=torch.uint8) for size in (byte_count, scale_count)]
    x = (bits[0].view(value_type), bits[1].view(scale_type))
    with start_small_cluster(expert_mode="client") as cluster, cluster.connect() as client:
        handle = client.dispatch({0: (x, torch.tensor([[15, -1, -1, -1]]), torch.ones(1, 4))})
        [received] = [each.x for each in handle.values() if len(each.topk_idx) > 0]
    for part, sent, sent_bits in zip(received, x, bits, strict=True):
        assert part.dtype == (sent.dtype if sent.dtype == torch.float8_e4m3fn else torch.uint8)
        assert torch.equal(part.view(torch.uint8), sent_bits)


def test_one_block_with_an_e8m0_scale_is_mxfp8():
    x = (torch.ones(1, 32).to(torch.float8_e4m3fn), torch.ones(1, 1).to(torch.float8_e8m0fnu))
    flags = {"expert_mode": "client", "hidden": 32}
    with start_small_cluster(**flags) as cluster, cluster.connect() as client:
        handle = client.dispatch({0: (x, torch.tensor([[15, -1, -1, -1]]), torch.ones(1, 4))})
        assert {each.x[1].dtype for each in handle.values()} == {torch.uint8}
