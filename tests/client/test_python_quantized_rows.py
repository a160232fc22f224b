"""Rows with one-byte scales reach the experts unchanged, and malformed pairs are refused."""

import numpy as np
import pytest

import hulmesh
from hulmesh import reference
from python_support import (
    assert_results_equal,
    define_cluster_fixture,
    make_batches,
    start_small_cluster,
)

HIDDEN_SIZE = 288
cluster = define_cluster_fixture(
    "module", hidden=HIDDEN_SIZE, expert_mode="client", dispatch_dtype="fp4", link_rate="1Gbit"
)


def make_quantized_batches(client, dtype, token_count=20):
    values_per_byte, block_size = reference.BLOCK_LAYOUTS[dtype]
    random = np.random.default_rng(1)
    batches = {}
    for rank, (_, *slots) in make_batches(client, token_count).items():
        values = random.integers(
            0x40, 0x7F, (token_count, HIDDEN_SIZE // values_per_byte), np.uint8
        )
        scales = random.integers(0x70, 0x7F, (token_count, HIDDEN_SIZE // block_size), np.uint8)
        batches[rank] = ((values, scales), *slots)
    return batches


@pytest.mark.parametrize("dtype", reference.BLOCK_LAYOUTS)
def test_builtin_experts_give_the_reference_result(dtype):
    with start_small_cluster(hidden=HIDDEN_SIZE) as cluster, cluster.connect() as client:
        batches = make_quantized_batches(client, dtype)
        assert_results_equal(client.exchange(batches), batches)


def test_expert_function_gets_each_dtype_in_concurrent_steps(cluster):
    with cluster.connect(expert_fn=reference.run_builtin_expert) as client:
        assert client.settings.dispatch_dtype == "mxfp4"
        assert (client.settings.row_bytes, client.settings.scale_count) == (153, 9)
        steps = [make_quantized_batches(client, dtype) for dtype in reference.BLOCK_LAYOUTS]
        steps.append(make_batches(client, 20))
        for pending, batches in [(client.submit(batches), batches) for batches in steps]:
            assert_results_equal(pending.result(), batches)


@pytest.mark.parametrize("dtype", reference.BLOCK_LAYOUTS)
def test_dispatch_returns_the_bytes_of_the_sources(cluster, dtype):
    with cluster.connect() as client:
        batches = make_quantized_batches(client, dtype)
        for received in client.dispatch(batches).values():
            sources = list(zip(received.source_ranks, received.token_indexes, strict=True))
            assert sources
            for part in (0, 1):
                expected = [batches[rank][0][part][token] for rank, token in sources]
                np.testing.assert_array_equal(received.x[part], expected)


@pytest.mark.parametrize(
    ("change_pair", "message"),
    [
        (lambda values, scales: (values, scales[:, :5]), "expected a scale for each 32 bytes"),
        (lambda values, scales: (values[:, :32], scales[:, :2]), "64 mxfp4 values a row"),
        (lambda values, scales: (values, scales.astype("float32")), "FP4.*scales are float32"),
        (lambda values, scales: (values, scales.view(np.int8)), "x scales has dtype int8"),
        (lambda values, scales: (values, scales.repeat(2, axis=1)), "rank 1 has nvfp4 rows"),
    ],
)
def test_malformed_or_mixed_pairs_are_invalid(cluster, change_pair, message):
    with cluster.connect() as client:
        batches = make_quantized_batches(client, "mxfp4")
        batches[1] = (change_pair(*batches[1][0]), *batches[1][1:])
        with pytest.raises(hulmesh.InvalidArgument, match=message):
            client.exchange(batches)
