"""Experts that the client hosts: the streaming expert_fn, and dispatch with combine."""

import multiprocessing
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import hulmesh
from hulmesh import reference
from hulmesh.reference import convert_bf16_to_float, round_to_bf16
from python_support import (
    assert_refuses_only,
    assert_results_equal,
    combine_slot_terms,
    define_cluster_fixture,
    list_hosted_experts,
    make_batch,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
)

cluster = define_cluster_fixture("module", expert_mode="client")


def test_expert_function_gives_the_reference_result(cluster):
    with cluster.connect(expert_fn=run_scaling_expert, expert_concurrency=2) as client:
        for layer in (0, 1):
            batches = make_batches(client, 500, layer)
            assert_results_equal(
                client.exchange(batches, layer), batches, layer, run_scaling_expert
            )


@pytest.mark.parametrize("concurrency", [1, 4, 8])
def test_blocked_expert_calls_reach_the_concurrency_and_never_exceed_it(cluster, concurrency):
    barrier = threading.Barrier(concurrency, timeout=30)
    free_calls = threading.Semaphore(concurrency)
    first_calls = {}

    def run_expert(layer, expert, rows):
        assert free_calls.acquire(blocking=False)
        # A hedge after a machine's stall repeats a row, and its call must not join the barrier.
        call = object()
        if call in [first_calls.setdefault(row.tobytes(), call) for row in rows]:
            barrier.wait()
        free_calls.release()
        return run_scaling_expert(layer, expert, rows)

    with cluster.connect(expert_fn=run_expert, expert_concurrency=concurrency) as client:
        experts = [list_hosted_experts(client, rank)[0] for rank in client.ranks]
        for seed in range(20):
            # One token for one expert of each rank makes exactly 8 calls with a new row.
            x, topk_idx, topk_weights = make_batch(client.settings, 8, seed)
            topk_idx[:] = -1
            topk_idx[:, 0] = experts
            batches = {0: (x, topk_idx, topk_weights)}
            assert_results_equal(client.exchange(batches), batches, 0, run_scaling_expert)


def test_expert_function_gets_fp8_rows_as_dispatched():
    with (
        start_small_cluster(expert_mode="client", dispatch_dtype="fp8", hidden=131) as cluster,
        cluster.connect(expert_fn=reference.run_builtin_expert) as client,
    ):
        batches = make_batches(client, 20)
        assert_results_equal(client.exchange(batches), batches)


@pytest.mark.parametrize(
    ("run_broken_expert", "message"),
    [
        (lambda rows: 1 / 0, "ZeroDivisionError"),
        (lambda rows: rows[:, :3], r"expected \[\d+, 64\]"),
        (convert_bf16_to_float, "has dtype float32"),
    ],
)
def test_failing_expert_refuses_its_tokens_and_reaches_the_worker(
    cluster, run_broken_expert, message
):
    def run_expert(layer, expert, rows):
        return run_broken_expert(rows) if expert == 5 else run_scaling_expert(layer, expert, rows)

    with cluster.connect(expert_fn=run_expert) as worker, cluster.connect([0]) as client:
        x, ids, weights = batch = make_batch(client.settings, 60)
        with pytest.raises(hulmesh.TokensRefused, match="refused") as refusal:
            client.exchange({0: batch})
        result = refusal.value.result[0]
        np.testing.assert_array_equal(result.refused, (ids == 5).any(axis=1))
        assert result.refused_experts[ids == 5].all()
        with pytest.raises(hulmesh.ExpertFailed, match=f"(?s)expert 5 of layer 0 .*{message}"):
            worker.serve(timeout=30)

        batches = {0: (x, np.where(ids == 5, 6, ids), weights)}
        assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)


def serve_until_first_request(state_dir, rank, is_connected):
    client = hulmesh.connect(
        state_dir, [rank], model_id="model", expert_fn=lambda *arguments: os._exit(1)
    )
    is_connected.set()
    client.serve()


def test_tokens_of_a_worker_that_dies_are_refused(cluster):
    context = multiprocessing.get_context("spawn")
    is_connected = context.Event()
    worker = context.Process(
        target=serve_until_first_request, args=(cluster.state_dir, 7, is_connected), daemon=True
    )
    worker.start()
    assert is_connected.wait(60)
    with cluster.connect(range(7), expert_fn=run_scaling_expert) as client:
        batch = make_batch(client.settings, 60)
        result = client.exchange({0: batch}, allow_refused=True)
        assert_refuses_only(result[0], batch, list_hosted_experts(client, 7), run_scaling_expert)
    worker.join()


def test_close_ends_serve(cluster):
    with ThreadPoolExecutor(1) as pool, cluster.connect([0], expert_fn=print) as worker:
        serving = pool.submit(worker.serve)
        worker.serve(timeout=0.2)
        assert not serving.done()
        worker.close()
        serving.result(timeout=30)


def test_placement_is_installed_only_if_the_workers_accept_it():
    prepared = {}

    def prepare_experts(rank, experts):
        if rank == 0 and 15 in experts[0]:
            raise MemoryError("no space for expert 15")
        prepared[rank] = experts

    with (
        start_small_cluster(expert_mode="client") as cluster,
        cluster.connect(expert_fn=run_scaling_expert, placement_fn=prepare_experts) as client,
    ):
        placement = [[expert for rank in range(8) for expert in (rank, rank + 8)]]
        client.apply_placement(placement)
        assert prepared == {rank: [[rank, rank + 8]] for rank in range(8)}
        with pytest.raises(hulmesh.Error, match="no space for expert 15"):
            client.apply_placement([range(15, -1, -1)])
        with pytest.raises(hulmesh.InvalidArgument):
            client.apply_placement([range(8)])
        assert client.get_placement() == placement
        batches = make_batches(client, 10)
        assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)


def test_dispatch_delivers_each_token_once_per_host_in_order(cluster):
    with cluster.connect() as client:
        batches = make_batches(client, 30) | {3: make_batch(client.settings, 0)}
        handle = client.dispatch(batches, layer=1)
        x, ids, weights = (np.concatenate(arrays) for arrays in zip(*batches.values(), strict=True))
        origins = [
            (rank, token) for rank, batch in batches.items() for token in range(len(batch[0]))
        ]
        for rank, received in handle.items():
            is_local = np.isin(ids, list_hosted_experts(client, rank))
            rows = is_local.any(axis=1)
            np.testing.assert_array_equal(received.x, x[rows])
            np.testing.assert_array_equal(received.topk_idx, np.where(is_local, ids, -1)[rows])
            np.testing.assert_array_equal(received.topk_weights, (is_local * weights)[rows])
            np.testing.assert_array_equal(
                np.stack([received.source_ranks, received.token_indexes], 1),
                np.array(origins)[rows],
            )
        assert_results_equal(combine_slot_terms(client, handle, 1), batches, 1, run_scaling_expert)


def test_combine_accepts_one_term_per_row(cluster):
    with cluster.connect() as client:
        batch = make_batch(client.settings, 20000)  # More than a source's window of tokens.
        handle = client.dispatch({0: batch})
        terms = {
            rank: round_to_bf16(np.ones(received.x.shape)) for rank, received in handle.items()
        }
        output = convert_bf16_to_float(client.combine(terms, handle)[0].output)
        host_counts = sum(
            np.isin(batch[1], list_hosted_experts(client, rank)).any(axis=1) for rank in range(8)
        )
        assert (output == host_counts[:, None]).all()


def test_two_clients_dispatch_to_each_other_and_survive_a_rejection(cluster):
    def run_steps(ranks):
        with cluster.connect(ranks, world=range(8), model_id="model") as client:
            batches = make_batches(client, 25)
            with pytest.raises(
                hulmesh.InvalidArgument if 0 in ranks else hulmesh.StepFailed,
                match="rank 0: expected a tuple",
            ):
                client.dispatch({0: None} if 0 in ranks else batches, label=0)
            for tokens in (batches, {}):
                result = combine_slot_terms(client, client.dispatch(tokens, label=0))
                assert_results_equal(result, tokens, expert_fn=run_scaling_expert)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(run_steps, [range(0, 8, 2), range(1, 8, 2)]))


def test_misused_handle_is_an_error(cluster):
    with cluster.connect() as client, cluster.connect() as other:
        batches = make_batches(client, 8)
        handle = client.dispatch(batches)
        with pytest.raises(hulmesh.InvalidArgument, match="another client"):
            combine_slot_terms(other, handle)
        with pytest.raises(hulmesh.InvalidArgument, match="rank 0: terms has 0 rows"):
            client.combine({}, handle)
        assert_results_equal(combine_slot_terms(client, handle), batches, 0, run_scaling_expert)

        later_handle = client.dispatch(batches)
        with pytest.raises(hulmesh.InvalidArgument, match="already been combined"):
            combine_slot_terms(client, handle)
        del later_handle  # Refuses its tokens, so that the next step can start.
        result = combine_slot_terms(client, client.dispatch(batches))
        assert_results_equal(result, batches, 0, run_scaling_expert)


def test_expert_function_may_keep_its_rows_and_reuse_its_output(cluster):
    kept_rows = []
    output = np.empty((1 << 16, 64), np.uint16)

    def run_expert(layer, expert, rows):
        kept_rows.append((rows, rows.copy()))
        output[: len(rows)] = run_scaling_expert(layer, expert, rows)
        return output[: len(rows)]

    with cluster.connect(expert_fn=run_expert) as client:
        batches = make_batches(client, 4000)
        assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)
    assert all(np.array_equal(rows, copy) for rows, copy in kept_rows)


@pytest.mark.parametrize("is_fp8", [False, True])
def test_batched_function_gets_rows_grouped_by_expert(cluster, is_fp8):
    def run_experts(layer, experts, row_counts, rows):
        assert experts == sorted(set(experts)) and min(row_counts) > 0
        ends = np.cumsum(row_counts)
        parts = [slice(end - count, end) for end, count in zip(ends, row_counts, strict=True)]
        groups = [(rows[0][part], rows[1][part]) if is_fp8 else rows[part] for part in parts]
        pairs = zip(experts, groups, strict=True)
        return np.concatenate([reference.run_builtin_expert(layer, *pair) for pair in pairs])

    with cluster.connect(batched_expert_fn=run_experts) as client:
        batches = make_batches(client, 300)
        if is_fp8:
            batches = {r: (reference.quantize_fp8(x), *rest) for r, (x, *rest) in batches.items()}
        assert_results_equal(client.exchange(batches, 1), batches, 1)


def test_dispatch_beyond_a_window_of_open_handles_is_an_error():
    with (
        start_small_cluster(expert_mode="client", window=1) as cluster,
        cluster.connect() as client,
    ):
        batches = make_batches(client, 8)
        handle = client.dispatch(batches)
        with pytest.raises(hulmesh.InvalidArgument, match="window=1 is full"):
            client.dispatch(batches)
        assert_results_equal(combine_slot_terms(client, handle), batches, 0, run_scaling_expert)
