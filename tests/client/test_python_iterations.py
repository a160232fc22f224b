"""An iteration commits on all ranks or on none, and only calls of equal indexes pair."""

import contextlib
import functools
import pickle
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

import hulmesh
from client_process import ClientProcess
from hulmesh import FailureReason
from python_support import (
    assert_results_equal,
    define_cluster_fixture,
    make_batches,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)

cluster = define_cluster_fixture("module", torus="2x2x1")
WORLD = [0, 1, 2]


@pytest.fixture
def clients(cluster, request):
    with contextlib.ExitStack() as cleanup:
        options = {"world": WORLD, "group_name": request.node.name[-60:]}
        clients = [cluster.connect([rank], **options) for rank in WORLD]
        for client in clients:
            cleanup.callback(client.close, wait=False)
        run_ranks(clients, lambda rank, client: client.exchange({}))
        yield clients


def run_ranks(clients, run_rank):
    with ThreadPoolExecutor(len(clients)) as pool:
        return list(pool.map(run_rank, range(len(clients)), clients))


def commit_iteration(client, index, **options):
    with client.run_iteration(index, **options):
        pending = client.submit({})
    assert pending.done()
    return pending.result().step


def assert_iteration_commits(clients, index, **options):
    steps = run_ranks(clients, lambda rank, client: commit_iteration(client, index, **options))
    assert len(set(steps)) == 1


@pytest.mark.parametrize("has_barrier", [False, True])
@pytest.mark.parametrize("repeats", [False, True])
def test_exceptions_fail_exactly_their_attempts_on_all_ranks(clients, repeats, has_barrier):
    """An exception precedes the first call, follows the last one, or is in between (CN63)."""
    generator, barrier = random.Random(0), threading.Barrier(len(WORLD), timeout=120)
    attempts, call_count = range(40), 3
    faults = {
        (rank, attempt): generator.randrange(call_count + 1)
        for rank in WORLD
        for attempt in attempts
        if generator.random() < 0.2
    }

    def run_rank(rank, client):
        steps, index = {}, 0
        for attempt in attempts:
            batches, fault = make_batches(client, 2, attempt), faults.get((rank, attempt))
            expected_error = (hulmesh.IterationFailed, *[MemoryError] * (fault is not None))
            with contextlib.suppress(*expected_error):
                with client.run_iteration(index if repeats else attempt):
                    pending = []
                    for _ in range(call_count if fault is None else fault):
                        pending.append(client.submit(batches))
                        assert_results_equal(pending[-1].get_outputs(), batches)
                    if fault is not None:
                        raise MemoryError
                steps[attempt] = [each.result().step for each in pending]
                index += 1
            if has_barrier:
                barrier.wait()
        return steps

    results = run_ranks(clients, run_rank)
    assert results[0] == results[1] == results[2]
    assert set(results[0]) == set(attempts) - {attempt for _, attempt in faults}


def test_error_names_the_exception_of_the_other_rank(clients):
    def run_rank(rank, client):
        expected = MemoryError if rank == 1 else hulmesh.IterationFailed
        with pytest.raises(expected, match="no memory") as caught, client.run_iteration(7):
            if rank == 1:
                raise MemoryError("no memory")
        return caught.value

    error = run_ranks(clients, run_rank)[0]
    assert error.__cause__.reason == FailureReason.REJECTED
    assert pickle.loads(pickle.dumps(error)).next_index == 7


def test_ranks_that_are_behind_learn_the_highest_index(clients):  # CN63
    def run_rank(rank, client):
        index = [3, 0, 9][rank]
        while True:
            try:
                return commit_iteration(client, index), index
            except hulmesh.IterationFailed as error:
                assert error.next_index > index
                assert f"enters iteration {error.next_index}" in str(error)
                index = error.next_index

    results = run_ranks(clients, run_rank)
    assert results == [(results[0][0], 9)] * len(WORLD)


@pytest.mark.parametrize("late_call", ["entry", 0, 1, "commit"])
@pytest.mark.parametrize("repeats", [False, True])
def test_pipelined_job_with_a_barrier_resumes_after_a_late_rank(clients, repeats, late_call):
    """CN95."""
    barrier, has_peer_failed = threading.Barrier(len(WORLD), timeout=120), threading.Event()

    def run_rank(rank, client):
        def wait_if_late(call):
            if (rank, call) == (0, late_call):
                assert has_peer_failed.wait(120)

        steps = {}
        for attempt in range(4):
            timeout = 2 if attempt < 2 else 60
            wait_if_late("entry")
            with contextlib.suppress(hulmesh.IterationFailed):
                with client.run_iteration(len(steps) if repeats else attempt, timeout=timeout):
                    for call in range(3):
                        wait_if_late(call)
                        step = client.submit({}, timeout=timeout)
                        step.get_outputs()
                    wait_if_late("commit")
                steps[attempt] = step.result().step
            has_peer_failed.set()
            barrier.wait()
        return steps

    results = run_ranks(clients, run_rank)
    assert results[0] == results[1] == results[2]
    assert 0 not in results[0] and {2, 3} <= set(results[0])


@pytest.mark.parametrize(
    "location", [("return", "exchange"), ("return", "__enter__"), ("call", "__exit__")]
)
def test_interrupt_outside_of_all_handlers_fails_the_iteration(clients, location):  # JB62
    def interrupt(frame, event, argument):
        is_in_package = frame.f_globals["__name__"].startswith("hulmesh")
        if is_in_package and (event, frame.f_code.co_name) == location:
            raise KeyboardInterrupt

    def run_rank(rank, client):
        with pytest.raises(KeyboardInterrupt if rank == 0 else hulmesh.IterationFailed):
            sys.setprofile(interrupt if rank == 0 else None)
            with client.run_iteration(0):
                client.exchange({})
                client.exchange({})
        return commit_iteration(client, 0)

    assert len(set(run_ranks(clients, run_rank))) == 1


def test_open_dispatch_of_a_failed_block_does_not_delay_the_other_ranks():
    with hulmesh.LocalCluster("2x1x1", experts=2, top_k=1, hidden=64, expert_mode="client") as own:
        pair = [
            own.connect([rank], world=[0, 1], timeout=3600, model_id="model") for rank in (0, 1)
        ]

        def run_rank(rank, client):
            expected = MemoryError if rank == 0 else hulmesh.IterationFailed
            with pytest.raises(expected), client.run_iteration(0):
                handle = client.dispatch(make_batches(client, 8))
                if rank == 0:
                    raise MemoryError
                client.combine({rank: handle[rank].x}, handle)

        run_ranks(pair, run_rank)
        assert_iteration_commits(pair, 1)


def test_lost_rank_fails_the_iteration_unless_it_is_allowed(clients):
    def run_rank(rank, client):
        expected = hulmesh.Error if rank == 2 else hulmesh.IterationFailed
        with pytest.raises(expected) as caught, client.run_iteration(0):
            if rank == 2:
                client.close()
        return str(caught.value)

    assert "ranks [2] were lost" in run_ranks(clients, run_rank)[0]
    with pytest.raises(hulmesh.IterationFailed, match=r"ranks \[2\] were lost"):
        run_ranks(clients[:2], lambda rank, client: commit_iteration(client, 0))
    assert_iteration_commits(clients[:2], 0, allow_lost_ranks=True)


def test_ranks_that_disagree_on_lost_ranks_have_one_outcome(clients):  # JB525
    def run_rank(rank, client):
        with pytest.raises(hulmesh.Error), client.run_iteration(0, allow_lost_ranks=rank == 0):
            if rank == 2:
                client.close()

    run_ranks(clients, run_rank)
    assert_iteration_commits(clients[:2], 0, allow_lost_ranks=True)


def test_failure_of_another_client_in_the_block_reaches_the_peers(clients):  # JB528
    def run_rank(rank, client):
        with pytest.raises(hulmesh.IterationFailed) as caught, client.run_iteration(0):
            if rank == 0:
                raise hulmesh.StepFailed("a step of another job", 1, FailureReason.TIMEOUT)
        return str(caught.value)

    assert all("a step of another job" in each for each in run_ranks(clients, run_rank))
    assert_iteration_commits(clients, 0)


def test_lost_client_does_not_commit_with_the_other_ranks():  # CN130
    """The client of a dead machine gets the outcomes of its peers' steps through another one."""
    with start_small_cluster("2x2x1", allow_faults=True) as own:
        own_clients = [own.connect([rank], world=WORLD) for rank in WORLD]
        assert_iteration_commits(own_clients, 0)
        own.inject_fault("kill", machine=2)
        wait_for_member_count(own, 3)
        assert_iteration_commits(own_clients[:2], 1, allow_lost_ranks=True)
        with (
            pytest.raises(hulmesh.IterationFailed, match=r"ranks \[2\] of this client were lost"),
            own_clients[2].run_iteration(1, allow_lost_ranks=True),
        ):
            own_clients[2].exchange({})


def try_iteration(client, index):
    """Returns None if the iteration commits, and else its `next_index`."""
    try:
        commit_iteration(client, index, allow_lost_ranks=True, timeout=4)
    except hulmesh.IterationFailed as error:
        return error.next_index
    return None


@pytest.mark.parametrize("is_peer_restarted", [False, True])
def test_returning_rank_does_not_commit_an_iteration_again(cluster, request, is_peer_restarted):
    """JB402. The peer's successor starts a new job, which the returning rank enters."""

    def repeat_iteration(try_index, index):
        attempts = (try_index(index) for _ in range(20))
        return next(each for each in attempts if each != index)

    options = {"world": [0, 1], "group_name": request.node.name}
    with ClientProcess(cluster, [1], **options) as paused:
        with cluster.connect([0], **options) as peer:
            paused.start_call(commit_iteration, 0)
            assert commit_iteration(peer, 0) == paused.wait_for_call()
            paused.pause()
            assert repeat_iteration(functools.partial(try_iteration, peer), 1) is None
        if is_peer_restarted:
            cluster.connect([0], **options).close()
        paused.resume()
        assert repeat_iteration(functools.partial(paused.call, try_iteration), 1) == 2
        assert repeat_iteration(functools.partial(paused.call, try_iteration), 2) is None


@pytest.mark.parametrize("is_peer_restarted", [False, True])
def test_only_all_ranks_together_repeat_the_iterations_of_a_lost_peer(is_peer_restarted):  # JB572
    with start_small_cluster("2x2x1", allow_faults=True) as own:
        with ClientProcess(own, [1], world=[0, 1]) as peer:
            with own.connect([0], world=[0, 1]) as client:
                peer.start_call(commit_iteration, 4)
                assert commit_iteration(client, 4) == peer.wait_for_call()
                peer.pause()
                own.inject_fault("kill", machine=1)
                wait_for_member_count(own, 3)
            peer.kill()
        with own.connect([0], world=[0, 1]) as client:
            if not is_peer_restarted:
                assert try_iteration(client, 0) == 5
                assert try_iteration(client, 5) is None
                return
            with pytest.raises(hulmesh.IterationFailed) as caught:
                commit_iteration(client, 2)
            assert caught.value.next_index == 2
        own.inject_fault("restart", machine=1)
        wait_for_member_count(own, 4)
        with own.connect([0], world=[0, 1]) as client, own.connect([1], world=[0, 1]) as peer:
            assert_iteration_commits([client, peer], 2, allow_lost_ranks=True)


def test_committed_index_is_rejected_until_all_clients_have_restarted(cluster):
    for _ in range(2):
        with (
            cluster.connect([0], world=[0, 1]) as client,
            cluster.connect([1], world=[0, 1]) as peer,
        ):
            assert_iteration_commits([client, peer], 3)
            with pytest.raises(hulmesh.InvalidArgument, match="index=3 is not above 3"):
                client.run_iteration(3)


@pytest.mark.parametrize("label", [0, 2**63, 2**63 + 2**59, 2**64 - 1])
def test_label_is_never_taken_for_an_iteration(clients, label):  # JB404
    def run_rank(rank, client):
        if rank > 0:
            with pytest.raises(hulmesh.StepFailed):
                client.exchange({}, label=label + 1 - rank if label else 0)
            with contextlib.suppress(hulmesh.StepFailed):
                client.synchronize()
        return commit_iteration(client, 0)

    assert len(set(run_ranks(clients, run_rank))) == 1


@pytest.mark.parametrize("allow_lost_ranks", [False, True])
def test_iteration_knows_the_ranks_that_its_steps_have_lost(allow_lost_ranks):  # JB403, JB418
    """The two machines of one client restart in turn."""

    def inject_next_fault():
        kind, machine = next(faults)
        own.inject_fault(kind, machine=machine)
        expected = [machine] if kind == "kill" else []
        wait_until(lambda: own.get_status()["jobs"][0]["lost_ranks"] == expected)

    def run_rank(rank, client):
        with contextlib.suppress(hulmesh.IterationFailed):
            with client.run_iteration(0, allow_lost_ranks=allow_lost_ranks):
                for machine in (3, 2):
                    barrier.wait()
                    assert machine in client.exchange({}).lost_ranks
                    barrier.wait()
                if not allow_lost_ranks:
                    client.synchronize()
            return True
        return False

    faults = iter([(kind, machine) for machine in (3, 2) for kind in ("kill", "restart")])
    barrier = threading.Barrier(2, inject_next_fault, 120)
    with start_small_cluster("2x2x1", allow_faults=True) as own:
        pair = [own.connect(ranks, world=range(4)) for ranks in ([0, 1], [2, 3])]
        assert run_ranks(pair, run_rank) == [allow_lost_ranks] * 2
        assert_iteration_commits(pair, 1)


def test_restarted_process_learns_the_index_of_its_job(cluster):
    with cluster.connect([0], world=[0, 1]) as client:
        with cluster.connect([1], world=[0, 1]) as peer:
            assert_iteration_commits([client, peer], 4)

        def run_rank(rank, client):
            index = [5, 0][rank]
            for _ in range(5):
                try:
                    return commit_iteration(client, index), index
                except hulmesh.IterationFailed as error:
                    index = error.next_index

        with cluster.connect([1], world=[0, 1]) as peer:
            first, second = run_ranks([client, peer], run_rank)
        assert first == second and first[1] == 5


@pytest.mark.parametrize("model_ids", [("v1", "v2"), ("v9", "v10")])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_rank_with_an_old_model_learns_the_index_of_its_job(is_restarted, model_ids):  # JB95
    old_id, new_id = model_ids

    def connect(rank):
        options = {"world": [0, 1], "expert_fn": lambda layer, expert, rows: rows}
        return cleanup.enter_context(cluster.connect([rank], model_id=old_id, **options))

    def fail_iteration(client, index, batches):
        with pytest.raises(hulmesh.IterationFailed) as caught, client.run_iteration(index):
            client.exchange(batches)
        return caught.value

    def run_rank(rank, client):
        if rank == 1:
            error = fail_iteration(client, 1, {})
            # The peer's entry step can announce the join before this rank has entered.
            if is_restarted and error.__cause__.reason == FailureReason.JOIN:
                error = fail_iteration(client, 1, {})
            assert error.next_index == 5
        error = fail_iteration(client, 5, make_batches(client, 2, rank))
        assert error.__cause__.reason == FailureReason.MODEL_MISMATCH

    with contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(start_small_cluster(torus="2x1x1", expert_mode="client"))
        clients = [connect(0), connect(1)]
        assert_iteration_commits(clients, 0)
        clients[0].set_model_id(new_id)
        if is_restarted:
            clients[1].close()
            clients[1] = connect(1)
        run_ranks(clients, run_rank)
        clients[1].set_model_id(new_id)
        assert_iteration_commits(clients, 5)


@pytest.mark.parametrize("is_rejected", [False, True])
def test_commit_that_outlasts_its_timeout_has_the_outcome_of_the_other_ranks(clients, is_rejected):
    native, tickets = clients[0]._native, []

    def take_step_and_time_out(*arguments):
        with contextlib.suppress(hulmesh.StepFailed):
            native.take_iteration_step(*arguments)
        ticket = tickets[0]._replace(call_index=tickets[0].call_index + 1)
        raise hulmesh.OutcomeUnknown("timeout", ticket)

    def run_rank(rank, client):
        with contextlib.suppress(hulmesh.IterationFailed, MemoryError):
            with client.run_iteration(0):
                ticket = client.submit({}).ticket
                client.synchronize()
                if rank == 0:
                    tickets.append(ticket)
                    client._native = mock.Mock(
                        wraps=native, take_iteration_step=take_step_and_time_out
                    )
                if rank == 1 and is_rejected:
                    raise MemoryError
            return True
        return False

    assert run_ranks(clients, run_rank) == [not is_rejected] * len(WORLD)
    clients[0]._native = native
    assert_iteration_commits(clients, 1)


def test_unreported_failure_before_the_scope_is_raised(clients):
    def run_rank(rank, client):
        client.submit({}, label=rank)
        with pytest.raises(hulmesh.IterationFailed) as caught:
            commit_iteration(client, 0)
        assert caught.value.__cause__.reason == FailureReason.MISMATCH

    run_ranks(clients, run_rank)
    assert_iteration_commits(clients, 0)


@pytest.mark.parametrize("index", [-1, 2**60, 1.0, None])
def test_invalid_index_is_rejected(cluster, index):
    with cluster.connect([0]) as client:
        with pytest.raises(hulmesh.InvalidArgument, match="index="):
            client.run_iteration(index)
        commit_iteration(client, 2**60 - 1)
