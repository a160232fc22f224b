"""An MoE layer written for DeepEP, in four processes. Only the import differs.

Run it with `python examples/deep_ep_layer.py`; the buffer starts its cluster by itself.
"""

import tempfile

import torch
import torch.distributed as dist

from hulmesh import deep_ep  # In place of: import deep_ep

RANK_COUNT, EXPERT_COUNT, TOP_K, HIDDEN_SIZE, TOKEN_COUNT = 4, 32, 4, 256, 64


def run_rank(rank: int, store_path: str) -> None:
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{store_path}", rank=rank, world_size=RANK_COUNT)
    buffer = deep_ep.Buffer(dist.group.WORLD, num_nvl_bytes=1 << 20)

    torch.manual_seed(rank)
    x = torch.randn(TOKEN_COUNT, HIDDEN_SIZE, dtype=torch.bfloat16)
    topk_weights, topk_idx = torch.rand(TOKEN_COUNT, EXPERT_COUNT).topk(TOP_K)
    gains = torch.linspace(1, 2, EXPERT_COUNT)  # Expert e multiplies its input by gains[e].

    per_rank, per_rdma_rank, per_expert, in_rank, _ = buffer.get_dispatch_layout(
        topk_idx, EXPERT_COUNT
    )
    recv_x, recv_idx, recv_weights, _, handle, _ = buffer.dispatch(
        x,
        num_tokens_per_rank=per_rank,
        num_tokens_per_rdma_rank=per_rdma_rank,
        is_token_in_rank=in_rank,
        num_tokens_per_expert=per_expert,
        topk_idx=topk_idx,
        topk_weights=topk_weights,
    )
    local_gains = gains.chunk(RANK_COUNT)[rank]
    local_sum = recv_x * (local_gains[recv_idx] * recv_weights).sum(dim=1, keepdim=True)
    assert handle is not None
    output, _, _ = buffer.combine(local_sum.bfloat16(), handle)

    expected = x * (gains[topk_idx] * topk_weights).sum(dim=1, keepdim=True)
    torch.testing.assert_close(output.float(), expected, rtol=2**-7, atol=0)
    print(f"rank {rank}: received {len(recv_x)} rows; {TOKEN_COUNT} results match")
    buffer.destroy()
    dist.destroy_process_group()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        torch.multiprocessing.spawn(run_rank, (f"{directory}/store",), nprocs=RANK_COUNT)
