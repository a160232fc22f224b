"""Times generate() of a random Qwen3-MoE model in 8 processes, on gloo and on Hulmesh.

Usage, with Transformers: PYTHONPATH=build/python taskset -c 0-7 python tools/compare_generate.py

Both use the same processes and weights. The methods of gloo are those of compare_gloo.py. A figure
is the time of a forward pass on the slowest rank, with one new token for each sequence.
"""

import argparse
import functools
import os
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
import transformers
from compare_gloo import EXPERT_COUNT, RANK_COUNT, TOP_K, Experts, GlooLayer, start_cluster

from hulmesh.transformers import parallelize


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
        experts[layer].weights[expert] = [weights["gate_up_proj"], weights["down_proj"]]
    layers = [GlooLayer(rank, each) for each in experts]

    def run_on_gloo(method: Any, x: Any, ids: Any, weights: Any) -> Any:
        return method(x, ids, weights.float())

    return {
        "gloo_slots": [functools.partial(run_on_gloo, each.run_gloo_slots) for each in layers],
        "gloo_ranks": [functools.partial(run_on_gloo, each.run_gloo_ranks) for each in layers],
        "hulmesh": [module.run_on_cluster for module in modules],
    }


def measure_pass_seconds(model: Any, functions: list[Any], prompts: Any, count: int) -> float:
    for layer, function in zip(model.model.layers, functions, strict=True):
        layer.mlp.experts.run_on_cluster = function
    dist.barrier()
    start = time.perf_counter()
    model.generate(prompts, max_new_tokens=count, min_new_tokens=count, do_sample=False)
    seconds = torch.tensor([time.perf_counter() - start])
    dist.all_reduce(seconds, dist.ReduceOp.MAX)
    return seconds.item() / count


def run_rank(rank: int, options: Any, directory: Path, state_dir: Path) -> None:
    torch.set_num_threads(1)
    torch.manual_seed(rank)
    transformers.logging.disable_progress_bar()
    os.environ.setdefault("GLOO_SOCKET_IFNAME", "lo")
    dist.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=RANK_COUNT)
    model = parallelize(directory, state_dir)
    methods = list_methods(rank, model, options)
    for sequence_count in options.sequences:
        prompts = torch.randint(model.config.vocab_size, (sequence_count, 1))
        count = 24 if sequence_count < 8 else 8 if sequence_count < 128 else 3
        times: dict[str, list[float]] = {name: [] for name in methods}
        for _ in range(1 + options.rounds):
            for name, functions in methods.items():
                times[name].append(1e3 * measure_pass_seconds(model, functions, prompts, count))
        # The first round is a warm-up.
        medians = {name: statistics.median(values[1:]) for name, values in times.items()}
        gloo_time = min(medians["gloo_slots"], medians["gloo_ranks"])
        for name, (_, *values) in times.items() if rank == 0 else ():
            print(
                f"sequences={sequence_count:<3} {name:10} {medians[name]:7.1f} ms "
                f"({min(values):.1f}-{max(values):.1f}) {gloo_time / medians[name]:.2f}x gloo",
                flush=True,
            )
    model.expert_parallelism.close()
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
        with start_cluster(hidden=options.hidden, layers=options.layers) as cluster:
            torch.multiprocessing.spawn(
                run_rank, (options, Path(name), cluster.state_dir), RANK_COUNT
            )


if __name__ == "__main__":
    main()
