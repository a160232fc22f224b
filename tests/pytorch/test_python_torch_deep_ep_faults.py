"""DeepEP's calls return their complete result or raise, after faults and unusual arguments."""

import itertools
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from emulated_gpu import provide_gpu
from python_support import start_small_cluster, wait_for_member_count, wait_until
from torch_support import run_thread_ranks, spawn_ranks, torch

HIDDEN_SIZE = 128


def start_cluster(rank_count):
    """Machine r has expert r."""
    flags = {"experts": rank_count, "top_k": rank_count, "hidden": HIDDEN_SIZE}
    flags |= {"placement": [range(rank_count)], "expert_mode": "client", "allow_faults": True}
    return start_small_cluster(f"{rank_count}x1x1", **flags)


def run_buffers(cluster, rank_count, check_rank, timeout=60):
    from hulmesh import deep_ep

    def run_rank(rank, comm):
        buffer = deep_ep.Buffer(None, comm=comm, state_dir=cluster.state_dir, timeout=timeout)
        try:
            return check_rank(rank, buffer)
        finally:
            buffer.destroy()

    return run_thread_ranks(rank_count, run_rank)


def make_rows(value, row_count=1):
    return torch.full((row_count, HIDDEN_SIZE), value, dtype=torch.bfloat16)


def dispatch_rows(buffer, x, ids=None):
    """By default, sends each row to all ranks. Returns the received rows, weights and handle."""
    if ids is None:
        ids = torch.arange(buffer.group_size).repeat(len(x), 1)
    counts = buffer.get_dispatch_layout(ids, buffer.group_size)[2]
    rows, _, weights, _, handle, _ = buffer.dispatch(
        x, num_tokens_per_expert=counts, topk_idx=ids, topk_weights=torch.ones(ids.shape)
    )
    return rows, weights, handle


def run_layer(buffer, layer):
    """Returns the sum of all ranks' experts, each of which gives `layer`."""
    rows, _, handle = dispatch_rows(buffer, make_rows(1))
    return buffer.combine(rows * layer, handle)[0][0, 0].item()


@pytest.mark.parametrize("has_indexes", [False, True])
def test_ranks_that_restart_after_a_join_pair_the_same_layers(has_indexes):
    def check_rank(rank, buffer):
        assert run_layer(buffer, 1) == 3
        buffer.group.Barrier()
        if rank == 2:
            cluster.inject_fault("kill", machine=2)
        buffer.group.Barrier()
        for layer in range(2, 5) if rank != 2 else ():
            if has_indexes:
                buffer.begin_layer(layer)
            is_refused = has_indexes or layer == 2
            with pytest.raises(hulmesh.TokensRefused if is_refused else hulmesh.InvalidArgument):
                run_layer(buffer, layer)
        buffer.group.Barrier()
        if rank == 2:
            cluster.inject_fault("restart", machine=2)
            wait_for_member_count(cluster, 3)
        buffer.group.Barrier()
        sums = None  # Since the latest join.
        indexes = itertools.count(2 if rank == 2 else 5)
        while sums is None or len(sums) < 6:
            if has_indexes:
                buffer.begin_layer(next(indexes))
            try:
                value = run_layer(buffer, len(sums or ()) + 1)
            except hulmesh.Error as error:
                value = error
            if getattr(value, "reason", None) == hulmesh.FailureReason.JOIN:
                sums, indexes = [], itertools.count()
            elif sums is not None:
                sums.append(value)
        return sums

    with start_cluster(3) as cluster:
        assert run_buffers(cluster, 3, check_rank) == [[3, 6, 9, 12, 15, 18]] * 3


def dispatch_shaped_rows(buffer, layer):
    """Sends a row to ranks 0 and 1, with a `top_k` of 3 in odd layers and of 2 in even ones."""
    return dispatch_rows(buffer, make_rows(1), torch.tensor([[0, 1, -1][: 2 + layer % 2]]))


def run_shaped_layer(buffer, layer):
    rows, _, handle = dispatch_shaped_rows(buffer, layer)
    return buffer.combine(rows * layer, handle)[0][0, 0].item()


def kill_third_machine(state_dir):
    os.kill(int((state_dir / "machines/2/pid").read_text().split()[0]), signal.SIGKILL)


def restart_until_joining(run_hulmesh, state_dir):
    def has_joining_rank():
        status = json.loads(run_hulmesh("status", "--state-dir", state_dir, "--json").stdout)
        return status["jobs"][0]["joining_ranks"]

    run_hulmesh("up", "--state-dir", state_dir)
    wait_until(has_joining_rank)


@pytest.mark.parametrize("has_timeout", [False, True])
def test_ranks_select_the_same_clusters_after_a_join(run_hulmesh, has_timeout):
    from hulmesh import deep_ep

    def run_rank(rank, comm):
        buffer = deep_ep.Buffer(None, comm=comm, timeout=10 if has_timeout else 30)
        assert [run_shaped_layer(buffer, layer) for layer in (1, 2)] == [2, 4]
        state_dir = buffer._steps._clusters._path / f"3-3-{HIDDEN_SIZE}"
        comm.Barrier()
        if rank == 2:
            kill_third_machine(state_dir)
        comm.Barrier()
        if rank != 2:  # Their counts get ahead by an odd number.
            assert run_shaped_layer(buffer, 1) == 2
        if rank != 2 and has_timeout:  # On the other cluster, which does not lose rank 2.
            with pytest.raises(hulmesh.StepFailed, match=r"ranks \[2\] have not submitted"):
                run_shaped_layer(buffer, 2)
        comm.Barrier()
        if rank == 2:
            restart_until_joining(run_hulmesh, state_dir)
        comm.Barrier()
        sums, join_count = [], 0
        if has_timeout:
            buffer.begin_layer(0)
        try:
            while len(sums) < 4:
                try:
                    sums.append(run_shaped_layer(buffer, len(sums) + 1))
                except hulmesh.StepFailed as failure:
                    assert failure.reason == hulmesh.FailureReason.JOIN and join_count < 5
                    sums, join_count = [], join_count + 1
        finally:
            buffer.destroy()
        return sums

    assert run_thread_ranks(3, run_rank) == [[2, 4, 6, 8]] * 3


def test_handles_and_a_dead_machine_on_another_cluster_outlast_a_join(run_hulmesh):
    from hulmesh import deep_ep

    def run_rank(rank, comm):
        buffer = deep_ep.Buffer(None, comm=comm, timeout=60)
        assert [run_shaped_layer(buffer, layer) for layer in (1, 2)] == [2, 4]
        rows, _, handle = dispatch_shaped_rows(buffer, 3)
        path = buffer._steps._clusters._path
        comm.Barrier()
        for top_k in (2, 3) if rank == 2 else ():
            kill_third_machine(path / f"3-{top_k}-{HIDDEN_SIZE}")
        comm.Barrier()
        if rank != 2:
            assert run_shaped_layer(buffer, 1) == 2
        comm.Barrier()
        if rank == 2:
            restart_until_joining(run_hulmesh, path / f"3-3-{HIDDEN_SIZE}")
        comm.Barrier()
        with pytest.raises(hulmesh.StepFailed) as failure:
            run_shaped_layer(buffer, 1)
        assert failure.value.reason == hulmesh.FailureReason.JOIN
        assert torch.equal(buffer.combine(rows * 3, handle)[0], make_rows(6))
        if rank == 2:
            with pytest.raises(hulmesh.RankLost, match="machine 2"):
                run_shaped_layer(buffer, 2)
        else:
            assert run_shaped_layer(buffer, 2) == 4
        buffer.begin_layer(5)
        assert run_shaped_layer(buffer, 5) == 10
        buffer.destroy()

    run_thread_ranks(3, run_rank)


@pytest.mark.parametrize("is_reentrant", [False, True])
@pytest.mark.parametrize("skips_layers", [False, True])
def test_recomputations_pair_only_within_one_layer(skips_layers, is_reentrant):  # CN594
    from torch.utils.checkpoint import checkpoint

    from hulmesh import deep_ep

    def run_layer(buffer, x, factor):
        rows, _, handle = dispatch_rows(buffer, x, torch.tensor([[1 - buffer.rank, -1]]))
        return buffer.combine(rows * factor, handle)[0]

    def run_rank(rank, comm):
        buffer = deep_ep.Buffer(None, comm=comm, state_dir=cluster.state_dir)
        x = inputs = torch.ones(1, HIDDEN_SIZE, dtype=torch.bfloat16, requires_grad=True)
        for layer, factor in enumerate((2, 3, 5, 7)):
            buffer.begin_layer(layer)
            output = checkpoint(run_layer, buffer, x, factor, use_reentrant=is_reentrant)
            if not skips_layers or layer != 1 + rank:
                x = output
        try:
            if skips_layers:
                with pytest.raises((hulmesh.StepFailed, hulmesh.TokensRefused)):
                    x.sum().backward()
            else:
                x.sum().backward()
                assert inputs.grad[0, 0] == x[0, 0] == 210
        finally:
            buffer.destroy()

    with start_cluster(2) as cluster:
        run_thread_ranks(2, run_rank)


def test_recomputations_within_an_enclosing_backward_pass_pair_only_within_one_layer():  # CN1079
    from torch.utils.checkpoint import checkpoint

    from hulmesh import deep_ep

    class KeptGraph(torch.autograd.Function):
        @staticmethod
        def forward(context, x, outputs):
            context.output = outputs[0]
            return x.clone()

        @staticmethod
        def backward(context, gradient):
            context.output.backward(gradient)
            return None, None

    def run_layer(buffer, x):
        rows, _, handle = dispatch_rows(buffer, x, torch.tensor([[1 - buffer.rank, -1]]))
        return buffer.combine(rows, handle)[0]

    def run_rank(rank, comm):
        buffer = deep_ep.Buffer(None, comm=comm, state_dir=cluster.state_dir)
        x, outputs = torch.ones(1, HIDDEN_SIZE, dtype=torch.bfloat16, requires_grad=True), []
        for layer in range(2):
            buffer.begin_layer(layer)
            outputs.append(checkpoint(run_layer, buffer, x, use_reentrant=True))
        try:
            with pytest.raises((hulmesh.StepFailed, hulmesh.TokensRefused)):
                KeptGraph.apply(x, outputs[rank:]).sum().backward()
        finally:
            buffer.destroy()

    with start_cluster(2) as cluster:
        run_thread_ranks(2, run_rank)


def test_nested_recomputations_pair_on_another_thread():  # CN1166
    """Autograd runs the nodes of a GPU on a thread that numbers its own nodes."""
    from torch.utils.checkpoint import checkpoint

    from hulmesh import deep_ep

    def run_layer(buffer, x):
        rows, _, handle = dispatch_rows(buffer, x, torch.tensor([[1 - buffer.rank, -1]]))
        return buffer.combine(rows * 2, handle)[0]

    def run_checkpoint(buffer, x):
        return checkpoint(run_layer, buffer, x, use_reentrant=True)

    def run_rank(rank, comm):
        buffer = deep_ep.Buffer(None, comm=comm, state_dir=cluster.state_dir)
        x = inputs = torch.ones(1, HIDDEN_SIZE, dtype=torch.bfloat16, requires_grad=True)
        for layer in range(3):
            buffer.begin_layer(layer)
            for _ in range(1 + 20 * rank):  # As for more active experts.
                x = x * 1
            x = checkpoint(run_checkpoint, buffer, x, use_reentrant=True)
        try:
            with ThreadPoolExecutor() as pool:
                pool.submit(x.sum().backward).result()
        finally:
            buffer.destroy()
        assert inputs.grad[0, 0] == 8

    with start_cluster(2) as cluster:
        run_thread_ranks(2, run_rank)


@pytest.mark.parametrize("has_indexes", [False, True])
@pytest.mark.parametrize("second_call", ["backward", "handle", "micro_batch"])
def test_rank_that_leaves_a_layer_at_its_own_error_pairs_no_other_layers(second_call, has_indexes):
    def run_long_layer(buffer, layer):
        # Only rank 0 needs the dead rank, and only in layer 2.
        ids = torch.tensor([[1 - buffer.rank, 2 if (buffer.rank, layer) == (0, 2) else -1, -1]])
        x = make_rows(1).requires_grad_(second_call == "backward")
        rows, _, handle = dispatch_rows(buffer, x, ids)
        outputs = [buffer.combine(rows * layer, handle)[0]]
        if second_call == "backward":
            outputs[0].sum().backward()
            return {outputs[0][0, 0].item(), x.grad[0, 0].item()}
        if second_call == "handle":
            rows = buffer.dispatch(x, handle)[0]
        else:
            rows, _, handle = dispatch_rows(buffer, x, ids)
        outputs.append(buffer.combine(rows * layer, handle)[0])
        return {each[0, 0].item() for each in outputs}

    def check_rank(rank, buffer):
        assert run_layer(buffer, 1) == 3
        buffer.group.Barrier()
        if rank == 2:
            # `combine` returns before the commit, and `destroy` reports a rank that it has lost.
            wait_until(lambda: cluster.get_status()["decided_step_count"] == 1)
            cluster.inject_fault("kill", machine=2)
        buffer.group.Barrier()
        results = {}
        for layer in range(2, 6) if rank != 2 else ():
            if has_indexes:
                buffer.begin_layer(layer)
            try:
                results[layer] = run_long_layer(buffer, layer)
                assert results[layer] == {layer}
            except hulmesh.Error as error:
                results[layer] = error
        return results

    with start_cluster(3) as cluster:
        results = run_buffers(cluster, 3, check_rank)
    assert isinstance(results[0][2], hulmesh.TokensRefused)
    if not has_indexes:
        assert all("begin_layer" in str(results[0][layer]) for layer in (3, 4, 5))
        return
    for rank, layer in itertools.product((0, 1), (3, 4, 5)):
        if second_call == "backward":  # The gradients lack the dead rank's tokens.
            assert "ranks [2] were lost" in str(results[rank][layer])
        else:
            assert results[rank][layer] == {layer}


def test_combine_in_an_error_handler_permits_no_dispatch():  # CN760
    def check_rank(rank, buffer):
        rows, _, handle = dispatch_rows(buffer, make_rows(1))
        if rank == 0:
            with pytest.raises(hulmesh.InvalidArgument, match="rows"):
                buffer.combine(rows[:1], handle)
        buffer.combine(rows, handle)
        with pytest.raises(hulmesh.StepFailed if rank else hulmesh.InvalidArgument):
            run_layer(buffer, 2 - rank)
        buffer.begin_layer(0)
        assert run_layer(buffer, 3) == 6

    with start_cluster(2) as cluster:
        run_buffers(cluster, 2, check_rank)


def test_invalid_dispatch_in_a_backward_pass_raises_on_all_ranks():  # CN594
    def check_rank(rank, buffer):
        def dispatch_in_hook(gradient):
            with pytest.raises(hulmesh.StepFailed if rank else hulmesh.InvalidArgument) as error:
                if rank == 0:
                    buffer.dispatch(make_rows(1))
                dispatch_rows(buffer, make_rows(1))
            assert rank == 0 or error.value.reason == hulmesh.FailureReason.REJECTED

        assert run_layer(buffer, 1) == 2
        buffer.begin_layer(0)
        output = torch.ones((), requires_grad=True) * 2
        output.register_hook(dispatch_in_hook)
        output.backward()
        assert run_layer(buffer, 3) == 6

    with start_cluster(2) as cluster:
        run_buffers(cluster, 2, check_rank)


def test_omitted_backward_pass_shifts_no_layer():
    def check_rank(rank, buffer):
        rows, _, handle = dispatch_rows(buffer, make_rows(1).requires_grad_())
        output = buffer.combine(rows, handle)[0]
        if rank == 0:
            with pytest.raises(hulmesh.StepFailed, match="do not restart"):
                output.sum().backward()
        buffer.begin_layer(0)
        assert [run_layer(buffer, layer) for layer in (1, 2)] == [2, 4]

    with start_cluster(2) as cluster:
        run_buffers(cluster, 2, check_rank)


def test_layer_indexes_ascend_and_bound_their_dispatches():
    def check_rank(rank, buffer):
        buffer.begin_layer(7)
        for index in (7, -1, 2**32):
            with pytest.raises(hulmesh.InvalidArgument, match=r"in \[8, "):
                buffer.begin_layer(index)
        for _ in range(1022):
            buffer._steps.position.count_dispatch()
        assert run_layer(buffer, 1) == 1
        with pytest.raises(hulmesh.InvalidArgument, match="more than 1023 dispatches"):
            run_layer(buffer, 1)
        buffer.begin_layer(2**32 - 1)
        assert run_layer(buffer, 2) == 2

    with start_cluster(1) as cluster:
        run_buffers(cluster, 1, check_rank)


def test_skipped_combine_that_times_out_on_one_of_two_clusters_shifts_no_layer():
    from hulmesh import deep_ep

    def run_rank(rank, comm):
        buffer = deep_ep.Buffer(None, comm=comm, timeout=15)
        assert run_shaped_layer(buffer, 2) == 4
        rows, _, handle = dispatch_shaped_rows(buffer, 1)
        buffer.combine(rows, handle)
        if rank == 0:
            with pytest.raises(hulmesh.StepFailed, match=r"ranks \[1\] have not submitted"):
                buffer.combine(rows, handle)
        comm.Barrier()
        buffer.begin_layer(2)
        sums = [run_shaped_layer(buffer, layer) for layer in range(2, 6)]
        buffer.destroy()
        return sums

    assert run_thread_ranks(2, run_rank) == [[4, 6, 8, 10]] * 2


def test_argument_error_before_the_step_shifts_no_layer():
    def check_rank(rank, buffer):
        ids = torch.tensor([[0, 1]])
        pair = (make_rows(1).to(torch.float8_e4m3fn), torch.ones(1, 1))
        for layer, x in enumerate([pair, None, make_rows(1).to("meta")], 1):
            with pytest.raises(hulmesh.InvalidArgument if rank == 1 else hulmesh.StepFailed):
                buffer.low_latency_dispatch(x if rank == 1 else make_rows(1), ids, 1, 2)
            assert run_layer(buffer, layer) == 2 * layer

    with start_cluster(2) as cluster:
        run_buffers(cluster, 2, check_rank, timeout=20)


def test_idle_rank_may_have_one_dimensional_ids():
    def check_rank(rank, buffer):
        batch = (make_rows(1, 0), torch.tensor([])) if rank == 1 else (make_rows(3),)
        rows, _, handle = dispatch_rows(buffer, *batch)
        assert torch.equal(buffer.combine(rows, handle)[0], make_rows(6, 1 - rank))

    with start_cluster(2) as cluster:
        run_buffers(cluster, 2, check_rank, timeout=20)


def test_reordered_dispatches_with_handles_mix_no_rows():
    def check_rank(rank, buffer):
        handles = {}
        for value in (1, 2):
            rows, _, handles[value] = dispatch_rows(buffer, make_rows(value))
            buffer.combine(rows, handles[value])
        first, second = (1, 2) if rank == 0 else (2, 1)
        with pytest.raises(hulmesh.StepFailed, match="do not restart"):
            buffer.dispatch(make_rows(first), handles[first])
        with pytest.raises(hulmesh.InvalidArgument, match="begin_layer"):
            buffer.dispatch(make_rows(second), handles[second])
        buffer.begin_layer(3)
        assert run_layer(buffer, 3) == 6

    with start_cluster(2) as cluster:
        run_buffers(cluster, 2, check_rank)


def test_reordered_backward_passes_of_a_client_raise():
    def check_rank(rank, comm):
        with cluster.connect([rank], world=range(2), model_id="model") as client:
            losses = []
            for value in (1, 2):
                batch = (make_rows(1).requires_grad_(), torch.tensor([[0, 1]]), torch.ones(1, 2))
                handle = client.dispatch({rank: batch}, label=value)
                output = client.combine({rank: handle[rank].x}, handle)[rank].output
                losses.append(value * output.sum())
            with pytest.raises(hulmesh.StepFailed) as failure:
                losses[rank].backward()
            assert failure.value.reason == hulmesh.FailureReason.MISMATCH

    with start_cluster(2) as cluster:
        run_thread_ranks(2, check_rank)


@pytest.mark.parametrize("device", ["cpu", "cuda"])
def test_refusal_in_the_step_of_the_weights_has_the_sums_of_the_rows(device, monkeypatch):
    def check_rank(rank, buffer):
        ids = torch.tensor([[0, 1, -1], [0, 1, 2]])
        rows, weights, handle = dispatch_rows(buffer, make_rows(5, 2), ids)
        if rank == 2:  # It takes only the first step.
            buffer.combine(rows, handle)
            return
        with pytest.raises(hulmesh.TokensRefused) as refusal:
            buffer.combine(rows.to(device), handle, weights.to(device))
        result = refusal.value.result[rank]
        assert result.output.device.type == result.refused.device.type == device
        assert result.refused.tolist() == [False, True]
        assert (result.output[0] == 10).all() and result.output[1].isnan().all()

    if device == "cuda":
        provide_gpu(monkeypatch.setattr)
    with start_cluster(3) as cluster:
        run_buffers(cluster, 3, check_rank)


def test_combined_weights_are_exact_in_the_whole_range_of_float32():
    def check_rank(rank, buffer):
        bits = torch.randint(-(2**31), 2**31, (4000, 1), generator=torch.Generator().manual_seed(0))
        extremes = torch.tensor([1e-34, 1e-45, torch.finfo().max, -torch.inf, torch.nan])
        low_nan = torch.tensor([[0x7F800001]])
        weights = torch.cat(
            [torch.cat([bits, low_nan]).int().view(torch.float32), extremes[:, None]]
        )
        rows, _, handle = dispatch_rows(buffer, make_rows(1, len(weights)))
        combined = buffer.combine(rows, handle, weights)[1]
        torch.testing.assert_close(combined, weights, rtol=0, atol=0, equal_nan=True)

    with start_cluster(1) as cluster:
        run_buffers(cluster, 1, check_rank)


def test_destroy_raises_the_failure_of_the_last_combine():
    def check_rank(rank, buffer):
        rows, _, handle = dispatch_rows(buffer, make_rows(1), torch.tensor([[rank, -1]]))
        if rank == 0:
            assert (buffer.combine(rows, handle)[0] == 1).all()
            cluster.inject_fault("kill", machine=1)
            with pytest.raises(hulmesh.StepFailed, match="1 of 2 machines is left"):
                buffer.destroy()
        buffer.group.Barrier()

    with start_cluster(2) as cluster:
        run_buffers(cluster, 2, check_rank, timeout=20)


def test_destroy_raises_the_failure_of_a_later_step_that_was_combined_first():
    def check_rank(rank, buffer):
        ids = torch.tensor([[rank, -1]])
        calls = [dispatch_rows(buffer, make_rows(1), ids) for _ in range(2)]
        for rows, _, handle in calls[::-1] if rank == 0 else calls[:1]:
            assert (buffer.combine(rows, handle)[0] == 1).all()
        if rank == 0:
            with pytest.raises(hulmesh.StepFailed, match="timeout"):
                buffer.destroy()
        buffer.group.Barrier()

    with start_cluster(2) as cluster:
        run_buffers(cluster, 2, check_rank, timeout=10)


def check_death_before_first_dispatch(rank):
    from hulmesh import deep_ep

    buffer = deep_ep.Buffer(torch.distributed.group.WORLD, timeout=60)
    torch.distributed.barrier()
    if rank == 2:
        time.sleep(3)  # The others may already wait for it.
        os._exit(0)
    for top_k in (2, 3):  # Each shape has its own cluster.
        rows, _, handle = dispatch_rows(buffer, make_rows(1), torch.tensor([[0, 1, -1][:top_k]]))
        assert torch.equal(buffer.combine(rows, handle)[0], make_rows(2))
    buffer.destroy()


def test_rank_that_dies_before_its_first_dispatch_fails_no_call():
    spawn_ranks(3, check_death_before_first_dispatch)


def check_layouts_of_handles(rank):
    from hulmesh import deep_ep

    buffer = deep_ep.EPBuffer(torch.distributed.group.WORLD, num_max_tokens_per_rank=2)
    x, ids = torch.cat([make_rows(1), make_rows(2)]), torch.tensor([[1, -1], [0, 1]])
    expected = {False: [1, 2], True: [2, 1, 2]}
    for is_first_expanded in (False, True):
        rows, _, _, handle, _ = buffer.dispatch(x, ids, num_experts=2, do_expand=is_first_expanded)
        for do_expand in (False, True):
            repeated, local_ids, *_ = buffer.dispatch(x, handle=handle, do_expand=do_expand)
            assert repeated[:, 0].tolist() == expected[do_expand]
            assert local_ids is None if do_expand else torch.equal(local_ids, ids)
        assert buffer.combine(rows, handle)[0][:, 0].tolist() == [1, 2 + 2 * is_first_expanded]
    buffer.destroy()


def test_dispatch_with_a_handle_follows_do_expand():
    spawn_ranks(1, check_layouts_of_handles)


def check_expanded_refusal(rank):
    from hulmesh import deep_ep

    provide_gpu()
    buffer = deep_ep.EPBuffer(torch.distributed.group.WORLD, num_max_tokens_per_rank=2)
    x, ids = make_rows(rank + 1).to("cuda"), torch.tensor([[0, 1]])
    options = {"num_experts": 4, "expert_alignment": 3, "do_expand": True}
    rows, _, _, handle, _ = buffer.dispatch(x, ids, **options)
    buffer.combine(rows, handle)
    if rank == 0:
        with pytest.raises(hulmesh.TokensRefused) as refusal:
            buffer.dispatch(x, handle=handle, do_expand=True)
        result = refusal.value.result[0]
        assert result.output.is_cuda and result.output[:, 0].tolist() == [1, 0, 0] * 2
        assert result.refused.is_cuda and result.refused.tolist() == [False, True, False] * 2
    buffer.destroy()


def test_refusals_have_the_layout_and_device_of_the_call():
    spawn_ranks(2, check_expanded_refusal)


def test_backward_through_expanded_fp8_rows_raises():
    def check_rank(rank, buffer):
        x = make_rows(1).requires_grad_()
        values = buffer.low_latency_dispatch(x, torch.tensor([[0]]), 1, 1)[0][0]
        with pytest.raises(hulmesh.Error, match="its rows are FP8"):
            (x + values.float()).sum().backward()

    with start_cluster(1) as cluster:
        run_buffers(cluster, 1, check_rank)
