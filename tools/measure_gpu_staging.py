"""Times the copies between a GPU and the host that each call with tensors on a GPU needs.

Usage, with PyTorch: PYTHONPATH=build/python python tools/measure_gpu_staging.py

The first two columns time the copies of a batch and of its result alone, through pinned memory,
and then without it. The last two time a pipelined layer of one process on a 2x2x2 cluster, whose
identity experts also run on the tensors' device.
"""

import functools
import itertools
import statistics
import time
from collections.abc import Callable
from typing import Any

import torch
from compare_gloo import EXPERT_COUNT, TOP_K, start_cluster

from hulmesh._devices import copy_to_device, copy_to_host

REPEAT_COUNT = 60


def measure_milliseconds(function: Callable[..., object], *arguments: object) -> float:
    times = []
    for _ in range(REPEAT_COUNT):
        start = time.perf_counter()
        function(*arguments)
        torch.cuda.synchronize()
        times.append(1e3 * (time.perf_counter() - start))
    return statistics.median(times)


def run_layer(client: Any, batch: Any) -> Any:
    return client.submit({0: batch}, copy=False).get_outputs()[0].output


def measure_layer(cluster: Any, batch: Any, device: str) -> float:
    with cluster.connect(batched_expert_fn=lambda *call: call[-1], device=device) as client:
        return measure_milliseconds(run_layer, client, [each.to(device) for each in batch])


def copy_pageable(batch: Any) -> Any:
    return [each.cpu() for each in batch]


def main() -> None:
    torch.set_grad_enabled(False)
    gpu = torch.device("cuda", 0)
    print("hidden tokens | ms: to host, to GPU | pageable: to host, to GPU | layer: CPU, GPU")
    for hidden_size, token_count in itertools.product((2048, 7168), (1, 32, 512)):
        weights, ids = torch.rand(token_count, EXPERT_COUNT).topk(TOP_K)
        batch = (torch.randn(token_count, hidden_size).bfloat16(), ids, weights)
        gpu_batch = copy_to_device(batch, gpu)
        times = [
            measure_milliseconds(copy_to_host, gpu_batch),
            measure_milliseconds(copy_to_device, batch[0], gpu),
            measure_milliseconds(copy_pageable, gpu_batch),
            measure_milliseconds(batch[0].to, gpu),
        ]
        with start_cluster(hidden=hidden_size) as cluster:
            times += map(functools.partial(measure_layer, cluster, batch), ("cpu", "cuda"))
        print(f"{hidden_size:6} {token_count:6} |", *(f"{each:8.3f}" for each in times), flush=True)


if __name__ == "__main__":
    main()
