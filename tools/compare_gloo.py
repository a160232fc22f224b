"""Times one MoE layer (256 experts, top-8, BF16) in 8 processes, on gloo and on Hulmesh.

Usage, with PyTorch: PYTHONPATH=build/python taskset -c 0-7 python tools/compare_gloo.py

Gloo has a direct connection between all ranks and stores nothing. Hulmesh runs 8 further processes
and etcd on the same cores, forwards along a 2x2x2 torus, and syncs two copies of every result.

  gloo_slots  all_to_all_single with one row per token and expert
  gloo_ranks  all_to_all_single with one row per token and rank
  exchange    Client.exchange with batched_expert_fn
  pipelined   Client.submit and get_outputs, with synchronize after every 58 layers and the last
  two_calls   Client.dispatch, submit_combine and get_outputs, with the computation of gloo_ranks

A figure is the time of consecutive layers over their number, on the slowest rank. The methods
alternate within each round, and each is checked against the layer without communication.
"""

import argparse
import functools
import json
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import torch
import torch.distributed as dist

import hulmesh

RANK_COUNT, EXPERT_COUNT, TOP_K, LAYER_COUNT = 8, 256, 8, 58
LOCAL_EXPERT_COUNT = EXPERT_COUNT // RANK_COUNT
METHODS = ["gloo_slots", "gloo_ranks", "exchange", "pipelined", "two_calls"]
INPUT_COUNT = 4
MAX_RELATIVE_ERROR = 0.01

Tensor = Any


class Experts:
    """SwiGLU experts, or identities if `intermediate_size` is 0. Creates weights at first use."""

    call_count = 0  # Of run_grouped, in this process.

    def __init__(self, hidden_size: int, intermediate_size: int) -> None:
        self.intermediate_size = intermediate_size
        generator = torch.Generator().manual_seed(0)
        shapes = [(2 * intermediate_size, hidden_size), (hidden_size, intermediate_size)]
        self._base = [
            (torch.randn(shape, generator=generator) * max(shape[1], 1) ** -0.5).bfloat16()
            for shape in shapes
        ]
        self.weights: dict[int, list[Tensor]] = {}

    def run_one(self, expert: int, rows: Tensor, is_kept: bool = True) -> Tensor:
        weights = self.weights.get(expert) or [each.roll(expert, 1) for each in self._base]
        if is_kept:
            self.weights[expert] = weights
        gate, up = (rows @ weights[0].T).chunk(2, dim=-1)
        return (torch.nn.functional.silu(gate) * up) @ weights[1].T

    def run_grouped(
        self, layer: int, experts: list[int], counts: list[int], rows: Tensor
    ) -> Tensor:
        Experts.call_count += 1
        if self.intermediate_size == 0:
            return rows
        groups = zip(experts, rows.split(counts), strict=True)
        return torch.cat([self.run_one(*group) for group in groups])

    def add_slots(self, x: Tensor, ids: Tensor, weights: Tensor, is_kept: bool = True) -> Tensor:
        """Returns each row's weighted sum over the slots that are not -1."""
        if self.intermediate_size == 0:
            return x * (weights * (ids >= 0)).sum(dim=1, keepdim=True).bfloat16()
        rows, slots = (ids >= 0).nonzero(as_tuple=True)
        sorted_experts, order = ids[rows, slots].sort()
        rows, slots = rows[order], slots[order]
        experts, counts = (each.tolist() for each in sorted_experts.unique(return_counts=True))
        sums = torch.zeros(x.shape)
        groups = zip(experts, rows.split(counts), weights[rows, slots].split(counts), strict=True)
        for expert, indexes, factors in groups:
            sums.index_add_(
                0, indexes, self.run_one(expert, x[indexes], is_kept) * factors[:, None]
            )
        return sums.bfloat16()


def send_rows(rows: Tensor, received_counts: list[int], sent_counts: list[int]) -> Tensor:
    received = rows.new_empty(sum(received_counts), rows.shape[1])
    dist.all_to_all_single(received, rows, received_counts, sent_counts)
    return received


def send_counts(counts: Tensor) -> Tensor:
    received = torch.empty_like(counts)
    dist.all_to_all_single(received, counts)
    return received


class GlooLayer:
    """The methods of one rank. Each takes rows, ids and weights, and returns the sums."""

    def __init__(self, rank: int, experts: Experts) -> None:
        self._rank = rank
        self._experts = experts

    def run_gloo_slots(self, x: Tensor, ids: Tensor, weights: Tensor) -> Tensor:
        order = ids.flatten().argsort()
        counts = torch.bincount(ids.flatten(), minlength=EXPERT_COUNT)
        expert_counts = send_counts(counts).view(RANK_COUNT, -1)
        sent, received = counts.view(RANK_COUNT, -1).sum(1).tolist(), expert_counts.sum(1).tolist()
        rows = send_rows(x[order // TOP_K], received, sent)
        if self._experts.intermediate_size > 0:
            local_ids = torch.arange(LOCAL_EXPERT_COUNT).repeat(RANK_COUNT)
            indexes = local_ids.repeat_interleave(expert_counts.flatten()).argsort()
            self._run_sorted_rows(rows, indexes, expert_counts.sum(0).tolist())
        outputs = send_rows(rows, sent, received)[order.argsort()].view(len(x), TOP_K, -1)
        return outputs.mul_(weights[..., None].bfloat16()).sum(dim=1)

    def _run_sorted_rows(self, rows: Tensor, indexes: Tensor, row_counts: list[int]) -> None:
        """Replaces `rows` with their outputs. `indexes` sorts them by local expert."""
        for expert, group in enumerate(indexes.split(row_counts), self._rank * LOCAL_EXPERT_COUNT):
            if len(group) > 0:
                rows[group] = self._experts.run_one(expert, rows[group])

    def run_gloo_ranks(self, x: Tensor, ids: Tensor, weights: Tensor) -> Tensor:
        is_in_rank = torch.zeros(RANK_COUNT, len(x), dtype=torch.bool)
        tokens = is_in_rank.scatter_(0, ids.T // LOCAL_EXPERT_COUNT, True).nonzero()[:, 1]
        counts = is_in_rank.sum(dim=1)
        sent, received = counts.tolist(), send_counts(counts).tolist()
        packed = torch.cat([x.view(torch.int32), ids.int(), weights.view(torch.int32)], dim=1)
        packed = send_rows(packed[tokens], received, sent)
        rows, row_ids = packed[:, : -2 * TOP_K], packed[:, -2 * TOP_K : -TOP_K].long()
        terms = self._experts.add_slots(
            rows.view(torch.bfloat16),
            row_ids.where(row_ids // LOCAL_EXPERT_COUNT == self._rank, -1),
            packed[:, -TOP_K:].view(torch.float32),
        )
        terms = send_rows(terms.contiguous(), sent, received)
        return torch.zeros(x.shape).index_add_(0, tokens, terms.float()).bfloat16()


class Layer(GlooLayer):
    """Adds Hulmesh's methods."""

    def __init__(self, rank: int, experts: Experts, client: hulmesh.Client) -> None:
        super().__init__(rank, experts)
        self._client = client

    def run_exchange(self, *batch: Tensor) -> Tensor:
        return self._client.exchange(self._map_batch(batch))[self._rank].output

    def run_pipelined(self, *batch: Tensor) -> Tensor:
        return (
            self._client.submit(self._map_batch(batch), copy=False).get_outputs()[self._rank].output
        )

    def run_two_calls(self, *batch: Tensor) -> Tensor:
        handle = self._client.dispatch(self._map_batch(batch), label=0)  # Constant weights.
        received = handle[self._rank]
        terms = self._experts.add_slots(received.x, received.topk_idx.long(), received.topk_weights)
        step = self._client.submit_combine({self._rank: terms}, handle)
        return step.get_outputs()[self._rank].output

    def _map_batch(self, batch: Any) -> dict[int, Any]:
        return {self._rank: batch}

    def run_layers(self, method: Callable[..., Tensor], inputs: list[Any], count: int) -> None:
        for index in range(count):
            method(*inputs[index % len(inputs)])
            if (index + 1) % LAYER_COUNT == 0 or index + 1 == count:
                self._client.synchronize()


def measure_cluster_cpu_seconds(state_dir: Path) -> float:
    ticks = 0
    for path in state_dir.glob("*/*/pid"):
        process_id = next(word for word in path.read_text().split() if word.isdigit())
        fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
        ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")


def measure_round(run: Callable[[], None], state_dir: Path) -> list[float]:
    """Returns milliseconds of wall time, of the ranks' CPU and of the cluster's, and the calls."""
    cluster_seconds, Experts.call_count = measure_cluster_cpu_seconds(state_dir), 0
    dist.barrier()
    cpu_start, wall_start = time.process_time(), time.perf_counter()
    run()
    wall = torch.tensor([1e3 * (time.perf_counter() - wall_start)])
    dist.all_reduce(wall, dist.ReduceOp.MAX)  # A rank serves its experts until the last has ended.
    sums = torch.tensor([1e3 * (time.process_time() - cpu_start), Experts.call_count])
    dist.all_reduce(sums)
    cluster_seconds = measure_cluster_cpu_seconds(state_dir) - cluster_seconds
    return [wall.item(), sums[0].item(), 1e3 * cluster_seconds, sums[1].item()]


def print_case(title: str, rounds: dict[str, list[list[float]]]) -> None:
    medians = {name: np.median(rows, axis=0).tolist() for name, rows in rounds.items()}
    gloo_times = [values[0] for name, values in medians.items() if name.startswith("gloo")]
    for name, (wall, rank_cpu, cluster_cpu, call_count) in medians.items():
        times = [row[0] for row in rounds[name]]
        speedup = f"{min(gloo_times) / wall:5.2f}x gloo" if gloo_times else ""
        print(
            f"{title} {name:10} {wall:7.2f} ms ({min(times):.2f}-{max(times):.2f}) {speedup}; "
            f"CPU ms: ranks {rank_cpu:.1f}, cluster {cluster_cpu:.1f}"
            + (f"; {call_count:.0f} batches" if call_count else ""),
            flush=True,
        )


def run_rank(rank: int, options: Any, hidden_size: int, store_path: str, state_dir: Path) -> None:
    torch.set_num_threads(1)
    torch.set_grad_enabled(False)
    os.environ.setdefault("GLOO_SOCKET_IFNAME", "lo")
    dist.init_process_group("gloo", f"file://{store_path}", rank=rank, world_size=RANK_COUNT)
    experts = Experts(hidden_size, options.intermediate)
    client = hulmesh.connect(
        state_dir,
        [rank],
        world=range(RANK_COUNT),
        launch_id=store_path,
        model_id="compare_gloo",
        batched_expert_fn=experts.run_grouped,
        tensors=True,
    )
    layer = Layer(rank, experts, client)
    methods = {name: getattr(layer, f"run_{name}") for name in options.methods}
    for token_count in options.tokens:
        torch.manual_seed(rank)
        inputs = []
        for _ in range(INPUT_COUNT):
            weights, ids = torch.rand(token_count, EXPERT_COUNT).topk(TOP_K)
            x = torch.randn(token_count, hidden_size).bfloat16()
            inputs.append((x, ids, weights / weights.sum(dim=1, keepdim=True)))
        count = options.layers or (174 if token_count < 8 else 58 if token_count < 128 else 10)
        expected = experts.add_slots(*inputs[0], is_kept=False).float()
        dist.barrier()
        for name, method in methods.items():
            error = (method(*inputs[0]) - expected).norm() / expected.norm()
            if not error < MAX_RELATIVE_ERROR:
                raise SystemExit(f"{name} has a relative error of {error}")
            layer.run_layers(method, inputs, max(count // 5, INPUT_COUNT))
        rounds: dict[str, list[list[float]]] = {name: [] for name in methods}
        for _ in range(options.rounds):
            for name, method in methods.items():
                run = functools.partial(layer.run_layers, method, inputs, count)
                rounds[name].append([each / count for each in measure_round(run, state_dir)])
        if rank == 0:
            print_case(f"hidden={hidden_size} tokens={token_count:<3}", rounds)
    dist.barrier()
    client.close()
    dist.destroy_process_group()


def start_cluster(**flags: Any) -> hulmesh.LocalCluster:
    return hulmesh.LocalCluster(
        "2x2x2",
        experts=EXPERT_COUNT,
        top_k=TOP_K,
        link_rate="unlimited",
        expert_mode="client",
        placement=[range(EXPERT_COUNT)],
        **flags,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--hidden", type=int, nargs="+", default=[2048, 7168])
    parser.add_argument("--tokens", type=int, nargs="+", default=[1, 32, 512], help="per rank")
    parser.add_argument("--intermediate", type=int, default=0, help="of SwiGLU; 0 is the identity")
    parser.add_argument("--methods", nargs="+", choices=METHODS, default=METHODS)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--layers", type=int, default=0, help="in a round; by default 10 to 174")
    parser.add_argument("--flags", type=json.loads, default={}, help='of up, as {"copies": 1}')
    options = parser.parse_args()
    for hidden_size in options.hidden:
        with (
            tempfile.TemporaryDirectory() as directory,
            start_cluster(hidden=hidden_size, **options.flags) as cluster,
        ):
            arguments = (options, hidden_size, f"{directory}/store", cluster.state_dir)
            torch.multiprocessing.spawn(run_rank, arguments, RANK_COUNT)


if __name__ == "__main__":
    main()
