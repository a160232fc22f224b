"""Runs the routed experts of Transformers' DeepSeek-V3 MoE block through Hulmesh.

Four worker processes own two machines each of a 2x2x2 torus. A worker keeps only the weights of the
experts on its machines, sends its own tokens, and compares with the unmodified block.
"""

import copy
import functools
import multiprocessing
import secrets
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch
from transformers.models.deepseek_v3.configuration_deepseek_v3 import DeepseekV3Config
from transformers.models.deepseek_v3.modeling_deepseek_v3 import DeepseekV3MoE

import hulmesh

MACHINE_COUNT = 8
WORKER_COUNT = 4
TOKENS_PER_WORKER = 96
CONFIG = DeepseekV3Config(
    hidden_size=128, moe_intermediate_size=64, n_routed_experts=256, num_experts_per_tok=8
)
# Both blocks round each term to BF16. The unmodified one also rounds after each addition.
MAX_RELATIVE_ERROR = 2**-7


class RoutedExperts(torch.nn.Module):
    """Replaces `DeepseekV3MoE.experts`, and serves the experts of `ranks` to all workers."""

    def __init__(
        self, experts: torch.nn.Module, state_dir: Path, launch_id: str, ranks: range
    ) -> None:
        super().__init__()
        with hulmesh.connect(state_dir) as observer:
            slots = torch.tensor(observer.get_placement()[0]).view(MACHINE_COUNT, -1)
        self.activation = experts.act_fn
        self.weights = {
            expert: (experts.gate_up_proj[expert].clone(), experts.down_proj[expert].clone())
            for expert in slots[list(ranks)].flatten().tolist()
            if expert >= 0
        }
        self.client = hulmesh.connect(
            state_dir,
            ranks,
            world=range(MACHINE_COUNT),
            launch_id=launch_id,
            expert_fn=self.run_expert,
            model_id="seed-0",
            tensors=True,
        )

    def run_expert(self, layer: int, expert: int, rows: torch.Tensor) -> torch.Tensor:
        gate_up_weight, down_weight = self.weights[expert]
        gate, up = (rows @ gate_up_weight.T).chunk(2, dim=-1)
        return (self.activation(gate) * up) @ down_weight.T

    def forward(
        self, x: torch.Tensor, topk_idx: torch.Tensor, topk_weights: torch.Tensor
    ) -> torch.Tensor:
        ranks = self.client.ranks
        parts = [tensor.tensor_split(len(ranks)) for tensor in (x, topk_idx, topk_weights)]
        result = self.client.exchange(dict(zip(ranks, zip(*parts, strict=True), strict=True)))
        return torch.cat([result[rank].output for rank in ranks])


def create_block() -> DeepseekV3MoE:
    """Returns the same random BF16 block in every process."""
    torch.manual_seed(0)
    block = DeepseekV3MoE(CONFIG)
    for parameter in block.parameters():
        torch.nn.init.normal_(parameter, std=CONFIG.hidden_size**-0.5)
    return block.to(torch.bfloat16).eval()


@torch.no_grad()
def run_worker(state_dir: Path, launch_id: str, worker: int) -> float:
    """Returns the relative error of the modified block on this worker's tokens."""
    torch.set_num_threads(1)
    original = create_block()
    modified = copy.deepcopy(original)
    ranks = range(worker, MACHINE_COUNT, WORKER_COUNT)
    modified.experts = RoutedExperts(modified.experts, state_dir, launch_id, ranks)

    torch.manual_seed(1 + worker)
    x = torch.randn(1, TOKENS_PER_WORKER, CONFIG.hidden_size, dtype=torch.bfloat16)
    with modified.experts.client:
        actual = modified(x).float()
    expected = original(x).float()
    return ((actual - expected).norm(dim=-1) / expected.norm(dim=-1)).max().item()


def main() -> None:
    with (
        hulmesh.LocalCluster(
            "2x2x2",
            experts=CONFIG.n_routed_experts,
            top_k=CONFIG.num_experts_per_tok,
            hidden=CONFIG.hidden_size,
            expert_mode="client",
        ) as cluster,
        ProcessPoolExecutor(WORKER_COUNT, multiprocessing.get_context("spawn")) as workers,
    ):
        run = functools.partial(run_worker, cluster.state_dir, secrets.token_hex(8))
        error = max(workers.map(run, range(WORKER_COUNT)))
    print(f"{WORKER_COUNT * TOKENS_PER_WORKER} tokens; largest relative error {error:.4f}")
    if not error <= MAX_RELATIVE_ERROR:
        raise SystemExit(f"the error exceeds {MAX_RELATIVE_ERROR:.4f}")


if __name__ == "__main__":
    main()
