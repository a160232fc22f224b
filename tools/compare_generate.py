"""Times generate() of a random Qwen3-MoE model in 8 processes, on gloo and on Hulmesh.

Usage, with Transformers: PYTHONPATH=build/python taskset -c 0-7 python tools/compare_generate.py

All methods use the same processes and weights. With plain, each process has the whole model. With
gloo_stock, they run Transformers' own expert parallelism, in which each has the sequences of all.
The other methods of gloo are those of compare_gloo.py, and gloo_group, which is gloo_slots with the
expert function of parallelize. Those of Hulmesh are parallelize with its defaults, with
lockstep=True and with durable=False. A figure is the time of a forward pass on the slowest rank,
with one new token for each sequence.
"""

import argparse
import functools
import os
import tempfile
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
import transformers
from compare_gloo import (
    EXPERT_COUNT,
    LOCAL_EXPERT_COUNT,
    RANK_COUNT,
    TOP_K,
    Experts,
    GlooLayer,
    measure_round,
    print_case,
    start_cluster,
)
from transformers.distributed import DistributedConfig

from hulmesh.transformers import parallelize


class GroupedGlooLayer(GlooLayer):
    def __init__(self, rank: int, experts: Experts, run_experts: Any) -> None:
        super().__init__(rank, experts)
        self._run_experts = run_experts

    def _run_sorted_rows(self, rows: Any, indexes: Any, row_counts: list[int]) -> None:
        first_expert = self._rank * LOCAL_EXPERT_COUNT
        experts = [first_expert + index for index, count in enumerate(row_counts) if count > 0]
        if experts:
            counts = [count for count in row_counts if count > 0]
            outputs = self._run_experts(experts, counts, rows.index_select(0, indexes))
            rows.index_copy_(0, indexes, outputs)


def save_model(directory: Path, options: Any) -> None:
    config = transformers.AutoConfig.for_model(
        "qwen3_moe",
        vocab_size=1024,
        hidden_size=options.hidden,
        moe_intermediate_size=options.intermediate,
        num_hidden_layers=options.layers,
        num_attention_heads=8,
        num_key_value_heads=2,
        num_experts=EXPERT_COUNT,
        num_experts_per_tok=TOP_K,
    )
    model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    model.save_pretrained(directory)


def list_methods(rank: int, model: Any, options: Any) -> dict[str, list[Any]]:
    """Returns the function of each method for each layer."""
    modules = [layer.mlp.experts for layer in model.model.layers]
    experts = [Experts(options.hidden, options.intermediate) for _ in modules]
    for (layer, expert), weights in model.expert_parallelism.get_expert_parameters().items():
        experts[layer].weights[expert] = [each.detach().clone() for each in weights.values()]
    layers = [GlooLayer(rank, each) for each in experts]
    grouped_layers = [
        GroupedGlooLayer(
            rank, each, functools.partial(model.expert_parallelism._experts.run_experts, layer)
        )
        for layer, each in enumerate(experts)
    ]

    def run_on_gloo(method: Any, x: Any, ids: Any, weights: Any) -> Any:
        return method(x, ids, weights.float())

    def run_on_cluster(lockstep: bool, method: Any, *batch: Any) -> Any:
        model.expert_parallelism.lockstep = lockstep
        return method(*batch)

    return {
        "gloo_slots": [functools.partial(run_on_gloo, each.run_gloo_slots) for each in layers],
        "gloo_ranks": [functools.partial(run_on_gloo, each.run_gloo_ranks) for each in layers],
        "gloo_group": [
            functools.partial(run_on_gloo, each.run_gloo_slots) for each in grouped_layers
        ],
        "default": [
            functools.partial(run_on_cluster, False, each.run_on_cluster) for each in modules
        ],
        "lockstep": [
            functools.partial(run_on_cluster, True, each.run_on_cluster) for each in modules
        ],
    }


def generate_tokens(model: Any, functions: list[Any], prompts: Any, count: int) -> None:
    for layer, function in zip(model.model.layers, functions, strict=False):
        layer.mlp.experts.run_on_cluster = function
    model.generate(prompts, max_new_tokens=count, min_new_tokens=count, do_sample=False)


def run_rank(rank: int, options: Any, directory: Path, state_dirs: list[Path]) -> None:
    torch.set_num_threads(1)
    transformers.logging.disable_progress_bar()
    os.environ.setdefault("GLOO_SOCKET_IFNAME", "lo")
    dist.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=RANK_COUNT)
    model = parallelize(directory, state_dirs[0])
    non_durable_model = parallelize(directory, state_dirs[1], durable=False)
    load_model = functools.partial(transformers.AutoModelForCausalLM.from_pretrained, directory)
    stock_config = DistributedConfig(tp_size=RANK_COUNT, enable_expert_parallel=True)
    methods: dict[str, tuple[Any, list[Any]]] = {
        "plain": (load_model(), []),
        "gloo_stock": (load_model(distributed_config=stock_config), []),
        **{name: (model, each) for name, each in list_methods(rank, model, options).items()},
        "no_durable": (non_durable_model, []),
    }
    for sequence_count in options.sequences:
        torch.manual_seed(sequence_count)
        all_prompts = torch.randint(model.config.vocab_size, (RANK_COUNT * sequence_count, 1))
        count = 24 if sequence_count < 8 else 8 if sequence_count < 128 else 3
        rounds: dict[str, list[list[float]]] = {name: [] for name in methods}
        for index in range(1 + options.rounds):
            for name, method in methods.items():
                prompts = all_prompts if name == "gloo_stock" else all_prompts[rank::RANK_COUNT]
                run = functools.partial(generate_tokens, *method, prompts, count)
                state_dir = state_dirs[name == "no_durable"]
                values = [each / count for each in measure_round(run, state_dir)]
                if index > 0:  # The first round is a warm-up.
                    rounds[name].append(values)
        if rank == 0:
            print_case(f"sequences={sequence_count:<3}", rounds)
    model.expert_parallelism.close()
    non_durable_model.expert_parallelism.close()
    dist.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--hidden", type=int, default=1024)
    parser.add_argument("--intermediate", type=int, default=128)
    parser.add_argument("--layers", type=int, default=6)
    parser.add_argument("--sequences", type=int, nargs="+", default=[1, 32, 512], help="per rank")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        save_model(Path(name), options)
        flags = {"hidden": options.hidden, "layers": options.layers}
        with start_cluster(**flags) as first, start_cluster(**flags) as second:
            state_dirs = [first.state_dir, second.state_dir]  # A rank has one worker.
            torch.multiprocessing.spawn(run_rank, (options, Path(name), state_dirs), RANK_COUNT)


if __name__ == "__main__":
    main()
