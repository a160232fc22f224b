"""Inputs, experts and expected results for the tests of the Python package."""

import contextlib
import itertools
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import hulmesh
from hulmesh import reference
from hulmesh.reference import convert_bf16_to_float, round_to_bf16

# For a call that must fail with a recorded timeout. The cluster has the last fifth, up to 2 s, to
# write that to etcd; with less, a loaded host can raise OutcomeUnknown.
RECORDED_TIMEOUT_SECONDS = 10


def add_model_id(options):
    """Makes the experts of a test one model, unless `options` has a `model_id`, such as None."""
    has_experts = any(options.get(name) is not None for name in ("expert_fn", "batched_expert_fn"))
    return {"model_id": "model"} | options if has_experts else options


class SmallCluster(hulmesh.LocalCluster):
    def connect(self, ranks=None, **options):
        return super().connect(ranks, **add_model_id(options))


def start_small_cluster(torus="2x2x2", **flags):
    defaults = {"experts": 16, "top_k": 4, "hidden": 64, "layers": 2, "link_rate": "unlimited"}
    return SmallCluster(torus, **(defaults | flags))


def define_cluster_fixture(scope, **flags):
    """Returns a fixture named `cluster`: a small cluster with `flags`, one for each `scope`."""

    @pytest.fixture(scope=scope, name="cluster")
    def run_cluster():
        with start_small_cluster(**flags) as cluster:
            yield cluster

    return run_cluster


def make_batch(settings, token_count, seed=0):
    random = np.random.default_rng(seed)
    shape = (token_count, settings.hidden_size)
    if settings.is_fp8:
        scales = random.uniform(0.001, 0.01, (token_count, settings.scale_count))
        x = (random.integers(0, 0x7F, shape, np.uint8), scales.astype(np.float32))
    else:
        x = round_to_bf16(random.standard_normal(shape))
    scores = random.random((token_count, settings.expert_count), np.float32)
    topk_idx = np.argsort(scores, axis=1)[:, : settings.top_k].copy()
    return x, topk_idx, random.random(topk_idx.shape, np.float32)


def make_batches(client, token_count, seed=0):
    return {rank: make_batch(client.settings, token_count, [seed, rank]) for rank in client.ranks}


def run_scaling_expert(layer, expert, rows):
    return round_to_bf16(convert_bf16_to_float(rows) * np.float32(1 + expert + 0.25 * layer))


def run_negating_expert(layer, expert, rows):
    """The expert of another model than run_scaling_expert's."""
    return rows ^ np.uint16(0x8000)


def compute_slot_terms(received, layer=0):
    rows, slots = np.nonzero(received.topk_idx >= 0)
    outputs = run_scaling_expert(layer, received.topk_idx[rows, slots, None], received.x[rows])
    return round_to_bf16(received.topk_weights[rows, slots, None] * convert_bf16_to_float(outputs))


def combine_slot_terms(client, handle, layer=0):
    terms = {rank: compute_slot_terms(received, layer) for rank, received in handle.items()}
    return client.combine(terms, handle)


def wait_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return value


def wait_for_member_count(cluster, member_count):
    wait_until(lambda: cluster.get_status()["member_count"] == member_count)


def exchange_until_no_rank_is_lost(client, batches):
    deadline = time.monotonic() + 60
    while (result := client.exchange(batches, allow_refused=True)).lost_ranks:
        assert time.monotonic() < deadline
    return result


def compute_expected(batch, layer=0, expert_fn=reference.run_builtin_expert):
    return reference.run_exchange(*batch, layer=layer, expert_fn=expert_fn)


def assert_results_equal(result, batches, layer=0, expert_fn=reference.run_builtin_expert):
    for rank, batch in batches.items():
        assert not result[rank].refused.any()
        np.testing.assert_array_equal(
            result[rank].output, compute_expected(batch, layer, expert_fn)
        )


def contains_row(directory, row):
    for path in directory.iterdir():
        with contextlib.suppress(FileNotFoundError):
            if row.tobytes() in path.read_bytes():
                return True
    return False


def commit_with_holders(state_directories, commit_step, *expected_holder_sets):
    """Returns a step, its data, and its result's holders, which are one of `expected_holder_sets`.

    `commit_step(seed)` returns a step, an uncompressed row of its result that depends on the seed,
    and any data. A hedged backup can select any member, so this releases and repeats a step whose
    result is in the logs of other machines.
    """
    seeds = itertools.count()

    def try_step():
        step, row, data = commit_step(next(seeds))
        paths = [path for root in state_directories for path in root.glob("machines/*/data")]
        holders = {int(path.parent.name) for path in paths if contains_row(path, row)}
        if holders in expected_holder_sets:
            return step, data, holders
        with hulmesh.connect(state_directories[0]) as client:
            client.release(step)
        print(f"released {step=}: {holders=} is not in {expected_holder_sets=}")
        return None

    return wait_until(try_step)


def commit_rank_with_holders(cluster, rank, token_count, *expected_holder_sets):
    """Like commit_with_holders for a step of one rank. The data is its output."""

    def commit_step(seed):
        with cluster.connect([rank]) as client:
            result = client.exchange(make_batches(client, token_count, seed))
        return result.step, result[rank].output[0], result[rank].output

    return commit_with_holders([cluster.state_dir], commit_step, *expected_holder_sets)


def list_hosted_experts(client, machine):
    slots = np.reshape(client.get_placement()[0], (client.settings.machine_count, -1))[machine]
    return slots[slots >= 0]


def list_expert_sets(client):
    # One query, since the rebalancer may change the placement between two.
    rows = np.reshape(client.get_placement()[0], (client.settings.machine_count, -1))
    return [set(row.tolist()) - {-1} for row in rows]


def assert_refuses_only(rank_result, batch, experts, expert_fn=reference.run_builtin_expert):
    refused_slots = np.isin(batch[1], experts)
    refused = refused_slots.any(axis=1)
    assert refused.any() and not refused.all()
    np.testing.assert_array_equal(rank_result.refused_experts, refused_slots)
    np.testing.assert_array_equal(rank_result.refused, refused)
    assert np.isnan(convert_bf16_to_float(rank_result.output[refused])).all()
    expected = compute_expected(batch, expert_fn=expert_fn)
    np.testing.assert_array_equal(rank_result.output[~refused], expected[~refused])


def run_script(script, *arguments, timeout=50, **options):
    package_parent = str(Path(hulmesh.__file__).parent.parent)
    prelude = f"import sys; sys.path.insert(0, {package_parent!r}); import hulmesh, os, signal\n"
    command = [sys.executable, "-c", prelude + script, *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=timeout, **options)


def connect_slot_worker(cluster, rank, worker):
    """Serves `rank` from `worker`'s slots. An expert that is not loaded raises."""

    def run_expert(layer, expert, rows):
        assert expert in worker.experts[rank]
        return run_scaling_expert(layer, expert, rows)

    return cluster.connect(
        [rank],
        expert_fn=run_expert,
        load_fn=worker.load_experts,
        drop_fn=worker.drop_experts,
        expert_slot_count=worker.slot_count,
    )
