"""Unusual and invalid inputs give the right result or a clear error, and never a hang."""

import pickle
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import hulmesh
from hulmesh.reference import convert_bf16_to_float, round_to_bf16
from python_support import (
    RECORDED_TIMEOUT_SECONDS,
    assert_results_equal,
    compute_expected,
    define_cluster_fixture,
    make_batch,
    make_batches,
    start_small_cluster,
)

cluster = define_cluster_fixture("module", window=2)


@pytest.fixture
def client(cluster):
    with cluster.connect(timeout=30) as client:
        yield client


def test_results_equal_the_reference_in_consecutive_steps(client):
    steps = []
    for layer in (0, 1, 0):
        batches = make_batches(client, 33, seed=len(steps))
        result = client.exchange(batches, layer)
        assert_results_equal(result, batches, layer)
        assert list(result) == client.ranks and result.lost_ranks == []
        steps.append(result.step)
    assert np.diff(steps).tolist() == [1, 1]


def test_one_token_in_the_cluster_and_ranks_with_none(client):
    batches = {0: make_batch(client.settings, 0), 5: make_batch(client.settings, 1)}
    result = client.exchange(batches)
    assert_results_equal(result, batches)
    assert result[0].output.shape == result[3].output.shape == (0, 64)
    assert result[3].refused_experts.shape == (0, 4)
    assert len(client.exchange({})) == 8


def test_unused_slot_is_skipped_whatever_its_weight(client):
    x, ids, weights = make_batch(client.settings, 5)
    ids[np.arange(4), np.arange(4)] = -1
    ids[4] = -1
    expected = compute_expected((x, ids, np.where(ids < 0, np.float32(0), weights)))
    weights[ids < 0] = [np.nan, np.inf, -3, 1e30] * 2
    output = client.exchange({1: (x, ids, weights)})[1].output
    np.testing.assert_array_equal(output, expected)
    assert not output[4].any()


def test_repeated_expert_counts_once_per_slot(client):
    x = make_batch(client.settings, 1)[0]
    weights = np.ones((1, 4), np.float32)
    result = client.exchange({0: (x, [[3, -1, -1, -1]], weights), 1: (x, [[3, 3, 3, 3]], weights)})
    np.testing.assert_array_equal(
        convert_bf16_to_float(result[1].output), 4 * convert_bf16_to_float(result[0].output)
    )


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_value_stays_in_its_token(client, value):
    x, ids, weights = make_batch(client.settings, 6)
    finite = compute_expected((x, ids, weights))
    x[2, 7] = round_to_bf16([value])[0]
    weights[4, 1] = value
    result = client.exchange({0: (x, ids, weights)})
    assert_results_equal(result, {0: (x, ids, weights)})
    np.testing.assert_array_equal(result[0].output[[0, 1, 3, 5]], finite[[0, 1, 3, 5]])


def replace_id(ids, value, dtype=np.int64):
    ids = ids.astype(dtype)
    ids[2, 1] = value
    return ids


@pytest.mark.parametrize(
    ("corrupt", "message"),
    [
        (lambda x, i, w: (x, replace_id(i, 16), w), "rank 1, token 2, slot 1: expert id 16 "),
        (lambda x, i, w: (x, replace_id(i, -2), w), "token 2, slot 1: expert id -2 "),
        (lambda x, i, w: (x, replace_id(i, 2**32 + 1), w), "expert id 4294967297 "),
        (lambda x, i, w: (x, replace_id(i, 255, np.uint8), w), "expert id 255 "),
        (lambda x, i, w: (x, replace_id(i, 2**64 - 1, np.uint64), w), "token 2, slot 1"),
        (lambda x, i, w: (x[:, :32], i, w), r"rank 1: x has shape \[4, 32\].*\[tokens, 64\]"),
        (lambda x, i, w: (x, i[:3], w), r"rank 1: topk_idx has shape \[3, 4\].*\[4, 4\]"),
        (lambda x, i, w: (x, i, w[:, :2]), r"rank 1: topk_weights has shape \[4, 2\]"),
        (lambda x, i, w: (convert_bf16_to_float(x), i, w), "rank 1: x has dtype float32"),
        (lambda x, i, w: (x, w, i), "rank 1: topk_idx has dtype float32"),
        (lambda x, i, w: ((x, w), i, w), "rank 1: x values has dtype uint16"),
        (lambda x, i, w: (x, i), "rank 1: expected a tuple"),
    ],
)
def test_invalid_batch_fails_the_step_for_the_peer_and_the_next_step_works(
    cluster, corrupt, message
):
    with (
        cluster.connect([0], world=[0, 1]) as peer,
        cluster.connect([1], world=[0, 1]) as client,
    ):
        batch = make_batch(client.settings, 4)
        peer_step = peer.submit({0: batch})
        with pytest.raises(hulmesh.InvalidArgument, match=message):
            client.exchange({1: corrupt(*batch)})
        with pytest.raises(hulmesh.StepFailed, match=message):
            peer_step.result()

        peer_step = peer.submit({0: batch}, layer=1)
        assert_results_equal(client.exchange({1: batch}, layer=1), {1: batch}, layer=1)
        assert_results_equal(peer_step.result(), {0: batch}, layer=1)


def test_invalid_layer_rank_and_timeout_are_named(cluster):
    with cluster.connect([2]) as client:
        batch = make_batch(client.settings, 1)
        with pytest.raises(hulmesh.InvalidArgument, match=r"layer=2 .*layer_count=2"):
            client.exchange({2: batch}, layer=2)
        with pytest.raises(hulmesh.InvalidArgument, match="rank 3 is not one of"):
            client.exchange({3: batch})
        with pytest.raises(hulmesh.InvalidArgument, match="timeout=-1"):
            client.exchange({2: batch}, timeout=-1)
        assert_results_equal(client.exchange({2: batch}), {2: batch})
    with pytest.raises(hulmesh.Error, match="closed"):
        client.exchange({2: batch})


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"ranks": [8]}, r"rank 8, outside \[0, machine_count=8\)"),
        ({"ranks": [1, 1]}, "rank 1 twice"),
        ({"ranks": [1], "world": [0, 2]}, r"ranks \[1\] are not in world"),
        ({"ranks": [1], "expert_fn": print}, "--expert-mode client"),
    ],
)
def test_invalid_connection_is_rejected(cluster, options, message):
    with pytest.raises(hulmesh.InvalidArgument, match=message):
        hulmesh.connect(cluster.state_dir, **options)


def test_ranks_that_disagree_on_the_layer_fail_the_step(cluster):
    with cluster.connect([0], world=[0, 1]) as first, cluster.connect([1], world=[0, 1]) as second:
        for step in [first.submit({}, layer=0), second.submit({}, layer=1)]:
            with pytest.raises(hulmesh.StepFailed, match="layer"):
                step.result()


def test_absent_rank_is_named_at_the_timeout(cluster):
    with (
        cluster.connect([0], world=[0, 6]) as client,
        pytest.raises(hulmesh.StepFailed, match=r"ranks \[6\] have not"),
    ):
        client.exchange({}, timeout=RECORDED_TIMEOUT_SECONDS)


def test_non_contiguous_arrays_and_all_id_types_give_the_same_bits(client):
    x, ids, weights = make_batch(client.settings, 10)
    expected = compute_expected((x, ids, weights))[::2]
    for dtype in (np.int8, np.uint8, np.int16, np.uint16, np.int32, np.uint64, ">i4"):
        batch = (np.asfortranarray(x[::2]), ids.astype(dtype)[::2], weights.astype(float)[::2])
        np.testing.assert_array_equal(client.exchange({0: batch})[0].output, expected)


@pytest.mark.parametrize(
    "flags",
    [
        {"hidden": 2880, "dispatch_dtype": "fp8"},
        {"hidden": 131, "dispatch_dtype": "fp8"},
        {"hidden": 77, "experts": 896, "top_k": 16},
    ],
    ids=str,
)
def test_uncommon_model_shapes_work(flags):
    with start_small_cluster("3x2x1", **flags) as cluster, cluster.connect() as client:
        batches = make_batches(client, 40) | {2: make_batch(client.settings, 0)}
        assert_results_equal(client.exchange(batches), batches)


def test_large_batch_works_and_one_above_the_limit_is_refused(client):
    batch = make_batch(client.settings, 65536)
    assert_results_equal(client.exchange({7: batch}, timeout=120), {7: batch})
    limit = client.settings.max_token_count
    oversized = tuple(np.resize(array, (limit + 1, array.shape[1])) for array in batch)
    with pytest.raises(hulmesh.InvalidArgument, match=f"token_count={limit + 1} .* {limit} "):
        client.exchange({7: oversized})


def test_steps_beyond_the_window_wait_their_turn_and_keep_their_inputs(client):
    inputs = [make_batches(client, 20, seed) for seed in range(7)]
    steps = []
    for seed in range(7):
        batches = make_batches(client, 20, seed)
        steps.append(client.submit(batches))
        batches[0][0][:] = 0
    results = [step.result() for step in reversed(steps)][::-1]
    assert np.diff([result.step for result in results]).tolist() == [1] * 6
    for result, batches in zip(results, inputs, strict=True):
        assert_results_equal(result, batches)
    assert steps[0].done() and steps[0].result() is results[0]


def test_threads_share_a_client_without_mixing_results(client):
    def run_steps(seed):
        for index in range(10):
            batches = make_batches(client, 3, 100 * seed + index)
            assert_results_equal(client.exchange(batches), batches)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(run_steps, range(4)))


@pytest.mark.parametrize("policy", ["static_tree", "ecmp", "dimension_order"])
def test_token_has_the_same_bits_in_another_batch_rank_and_policy(client, policy):
    batch = make_batch(client.settings, 50)
    expected = client.exchange({0: batch})[0].output
    with (
        start_small_cluster("3x2x2", policy=policy, replicas=2) as other,
        other.connect() as second,
    ):
        result = second.exchange({9: tuple(array[40:10:-1] for array in batch)})
    np.testing.assert_array_equal(result[9].output, expected[40:10:-1])


def test_results_can_be_fetched_until_they_are_released(cluster, client):
    batches = make_batches(client, 9) | {4: make_batch(client.settings, 0)}
    step = client.submit(batches)
    result = pickle.loads(pickle.dumps(step.result()))
    with hulmesh.connect(cluster.state_dir) as observer:
        assert observer.get_outcome(step.ticket) == hulmesh.StepOutcome(
            result.step, True, "", client.ranks
        )
        for rank in client.ranks:
            np.testing.assert_array_equal(
                observer.fetch(result.step, rank).output, result[rank].output
            )
        with pytest.raises(hulmesh.InvalidArgument, match="no outcome yet"):
            observer.fetch(result.step + 1000, 0)
        observer.release(result.step)
        with pytest.raises(hulmesh.ResultExpired):
            observer.fetch(result.step, 5)


def test_local_cluster_reports_an_invalid_flag():
    with pytest.raises(hulmesh.Error, match=r"top.k"):
        hulmesh.LocalCluster(top_k=0)


def test_local_cluster_accepts_a_topology():
    with hulmesh.LocalCluster(topology="mesh:3x1x1") as cluster, cluster.connect() as client:
        assert client.ranks == [0, 1, 2]


def test_step_number_is_not_a_ticket(client):
    with pytest.raises(hulmesh.InvalidArgument, match="ticket=3"):
        client.get_outcome(3)


def test_bf16_weights_of_ml_dtypes_are_converted(client):
    ml_dtypes = pytest.importorskip("ml_dtypes")
    x, ids, weights = make_batch(client.settings, 5)
    weights = weights.astype(ml_dtypes.bfloat16)
    result = client.exchange({0: (x.view(ml_dtypes.bfloat16), ids, weights)})
    assert_results_equal(result, {0: (x, ids, weights.astype(np.float32))})


@pytest.mark.parametrize("default_dtype", ["bf16", "fp8"])
def test_each_call_has_its_own_dtype(default_dtype):
    with start_small_cluster(dispatch_dtype=default_dtype) as cluster, cluster.connect() as client:
        _, ids, weights = make_batch(client.settings, 9)
        x = round_to_bf16(np.random.default_rng(0).standard_normal((9, 64)))
        bf16_batch, fp8_batch = (x, ids, weights), (hulmesh.reference.quantize_fp8(x), ids, weights)
        inputs = [{0: bf16_batch}, {0: fp8_batch, 1: tuple(each[:0] for each in bf16_batch)}] * 2
        for step, batches in [(client.submit(batches), batches) for batches in inputs]:
            assert_results_equal(step.result(), batches)
        with pytest.raises(
            hulmesh.InvalidArgument, match="rank 1 has fp8 rows, but another has bf16"
        ):
            client.exchange({0: bf16_batch, 1: fp8_batch})


def test_ranks_that_disagree_on_the_label_fail_the_step(cluster):
    with cluster.connect([0], world=[0, 1]) as first, cluster.connect([1], world=[0, 1]) as second:
        for step in [first.submit({}, label=9), second.submit({}, label=7)]:
            with pytest.raises(hulmesh.StepFailed, match="label") as failure:
                step.result()
            assert failure.value.reason == hulmesh.FailureReason.MISMATCH
            assert pickle.loads(pickle.dumps(failure.value)).minimum_label == 7


def test_rejection_and_its_consequence_have_the_labels_of_their_own_calls(cluster):
    with cluster.connect([0], world=[0, 1]) as first, cluster.connect([1], world=[0, 1]) as second:
        steps = [first.submit({}, label=label) for label in (9, 8)]
        second.reject_step("no batch", label=7)
        for step, label in zip(steps, (7, 8), strict=True):
            with pytest.raises(hulmesh.StepFailed, match="no batch") as failure:
                step.result()
            assert failure.value.minimum_label == label


def test_padding_rows_are_zeros_and_are_not_stored():
    with start_small_cluster("2x2x1", hidden=4096) as cluster, cluster.connect([0]) as client:
        x, ids, weights = make_batch(client.settings, 4000)
        ids[1:] = -1
        result = client.exchange({0: (x, ids, weights)})
        for output in (result[0].output, client.fetch(result.step, 0).output):
            np.testing.assert_array_equal(
                output[:1], compute_expected((x[:1], ids[:1], weights[:1]))
            )
            assert output.shape == x.shape and not output[1:].any()
        paths = [path for path in cluster.state_dir.glob("machines/*/data/**/*") if path.is_file()]
        assert 0 < sum(np.count_nonzero(np.fromfile(path, np.uint8)) for path in paths) < 100_000
