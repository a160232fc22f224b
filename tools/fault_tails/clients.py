"""The client processes: workers, and jobs that time their passes and check every output row."""

import ctypes
import dataclasses
import json
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

import hulmesh
from hulmesh import reference

from .scenario import HIDDEN_SIZE, HOT_EXPERT, TOP_K, Job

WORKER_CALL_SECONDS = 1e-3
WORKER_ROW_SECONDS = 1e-4
HOT_EXPERT_WEIGHT = 4  # Relative to each other expert.
MAX_DISTINCT_TOKEN_COUNT = 1024  # Of one step.


@dataclasses.dataclass
class PassRecord:
    """One step for each layer, each submitted on the previous outputs, and then a `synchronize`."""

    start_time: float
    end_time: float
    max_step_seconds: float  # The `synchronize` counts as a step.
    max_step_end_time: float
    has_failed: bool
    verified_count: int = 0
    refused_count: int = 0
    lost_count: int = 0
    wrong_count: int = 0


def run_worker(nodes: hulmesh.LocalCluster, ranks: list[int], slowdown: ctypes.c_double) -> None:
    """Serves identity experts that sleep for each call and each row."""

    def run_experts(layer: int, experts: Any, row_counts: Any, rows: Any) -> Any:
        time.sleep(slowdown.value * (WORKER_CALL_SECONDS + WORKER_ROW_SECONDS * len(rows)))
        return rows

    nodes.connect(
        ranks, model_id="identity", batched_expert_fn=run_experts, expert_concurrency=len(ranks)
    ).serve()


def make_step(job: Job, layer: int, is_identity: bool) -> tuple[dict[int, Any], dict[int, Any]]:
    """Returns each rank's batch, and its expected output."""
    generator = np.random.default_rng(layer)
    token_count = min(len(job.ranks) * job.token_count, MAX_DISTINCT_TOKEN_COUNT)
    scores = generator.gumbel(size=(token_count, len(job.experts)))
    scores += np.log([HOT_EXPERT_WEIGHT if expert == HOT_EXPERT else 1 for expert in job.experts])
    tokens = (
        reference.round_to_bf16(generator.standard_normal((token_count, HIDDEN_SIZE))),
        np.argsort(-scores)[:, :TOP_K] + job.experts.start,
        generator.random((token_count, TOP_K), np.float32),
    )
    options: dict[str, Any] = {"expert_fn": lambda layer, expert, rows: rows} if is_identity else {}
    expected_rows = reference.run_exchange(*tokens, layer, **options)
    batches, expected_outputs = {}, {}
    for rank in job.ranks:
        indexes = generator.choice(token_count, job.token_count, replace=False)
        batches[rank] = tuple(array[indexes] for array in tokens)
        expected_outputs[rank] = expected_rows[indexes]
    return batches, expected_outputs


def submit_two_call_step(
    client: hulmesh.Client, batches: dict[int, Any], layer: int
) -> hulmesh.PendingStep:
    """Applies identity experts between the dispatch and the combine."""
    handle = client.dispatch(batches, layer, allow_refused=True)
    terms = {}
    for rank, received in handle.items():
        rows, slots = np.nonzero(received.topk_idx >= 0)
        values = reference.convert_bf16_to_float(np.asarray(received.x)[rows])
        terms[rank] = reference.round_to_bf16(received.topk_weights[rows, slots, None] * values)
    return client.submit_combine(terms, handle)


def run_pass(client: hulmesh.Client, job: Job, steps: list[tuple[Any, Any]]) -> PassRecord:
    times, results = [time.monotonic()], []
    try:
        for layer, (batches, _) in enumerate(steps):
            step = (
                submit_two_call_step(client, batches, layer)
                if job.is_two_call
                else client.submit(batches, layer, allow_refused=True)
            )
            results.append(step.get_outputs())
            times.append(time.monotonic())
        has_failed = bool(client.synchronize())
    except hulmesh.Error as error:
        print(f"job={job.name}: {error!r}", file=sys.stderr)
        has_failed = True
    times.append(time.monotonic())
    max_step_seconds, max_step_end_time = max(zip(np.diff(times).tolist(), times[1:], strict=True))
    record = PassRecord(times[0], times[-1], max_step_seconds, max_step_end_time, has_failed)
    for result, (_, expected_outputs) in zip(results, steps, strict=False):
        for rank in job.ranks:
            if rank in result.lost_ranks:
                record.lost_count += job.token_count
                continue
            is_equal = (result[rank].output == expected_outputs[rank]).all(axis=1)
            is_refused = result[rank].refused
            record.verified_count += int((is_equal & ~is_refused).sum())
            record.refused_count += int(is_refused.sum())
            record.wrong_count += int((~is_equal & ~is_refused).sum())
    return record


def run_job(
    nodes: hulmesh.LocalCluster,
    job: Job,
    has_workers: bool,
    is_stopping: ctypes.c_bool,
    output_path: Path,
) -> None:
    """Runs passes until `is_stopping`, and writes one line of JSON for each."""
    steps = [
        make_step(job, layer, has_workers or job.is_two_call) for layer in range(job.layer_count)
    ]
    with (
        nodes.connect(job.ranks) as client,
        open(output_path, "w", buffering=1) as file,
    ):
        while not is_stopping.value:
            print(json.dumps(dataclasses.asdict(run_pass(client, job, steps))), file=file)


def read_passes(path: Path) -> list[PassRecord]:
    complete_lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [PassRecord(**json.loads(line)) for line in complete_lines]
