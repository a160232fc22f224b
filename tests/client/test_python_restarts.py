"""Whatever can make one rank restart fails a step for all, and a job resumes after any failure."""

import contextlib
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from unittest import mock

import numpy as np
import pytest

import hulmesh
from client_process import ClientProcess
from hulmesh import FailureReason
from python_support import define_cluster_fixture, make_batches, wait_for_member_count, wait_until

cluster = define_cluster_fixture("function", torus="2x2x1", allow_faults=True)
WORLD = [0, 1]


@pytest.fixture
def clients(cluster):
    """The clients of ranks 0 and 1, after their first step."""
    with cluster.connect([0], world=WORLD) as client, cluster.connect([1], world=WORLD) as peer:
        assert_step_commits(client, peer)
        yield client, peer


def assert_step_commits(*clients):
    results = [step.result() for step in [client.submit({}) for client in clients]]
    assert [(each.step, each.lost_ranks) for each in results] == [(results[0].step, [])] * 2


def assert_step_fails(clients, reason, message):
    for step in [client.submit({}) for client in clients]:
        with pytest.raises(hulmesh.StepFailed, match=message) as failure:
            step.result()
        assert failure.value.reason == reason


def exchange_until_step_commits(client, **options):
    for _ in range(5):
        with contextlib.suppress(hulmesh.StepFailed, hulmesh.OutcomeUnknown):
            client.synchronize(**options)
        with contextlib.suppress(hulmesh.StepFailed, hulmesh.OutcomeUnknown):
            return client.exchange({}, **options)
    pytest.fail("the job has not resumed")


@pytest.mark.parametrize("is_resolved", [False, True])
@pytest.mark.parametrize("cause", ["cancel", "synchronize"])
def test_unresolved_outcome_of_a_committed_step_fails_the_next_step(clients, cause, is_resolved):
    client, peer = clients
    step = client.submit({})
    step.get_outputs()
    with pytest.raises(hulmesh.OutcomeUnknown) as unknown:
        if cause == "cancel":
            step.cancel()
            step.result()
        else:
            client.synchronize(timeout=0)
    number = peer.exchange({}).step
    if is_resolved:
        assert client.get_outcome(unknown.value).step == number
    else:
        assert_step_fails(clients, FailureReason.REJECTED, "rank 0 has not resolved")
    assert_step_commits(client, peer)


def test_paused_peer_is_lost_although_the_caller_has_synchronized(cluster):
    with (
        cluster.connect([0], world=WORLD) as client,
        ClientProcess(cluster, [1], world=WORLD) as peer,
    ):
        peer.start_call("exchange", {})
        assert client.exchange({}).step == peer.wait_for_call().step
        peer.pause()
        client.reject_step("out of memory")
        assert exchange_until_step_commits(client, timeout=3).lost_ranks == [1]


@pytest.mark.parametrize("synchronizes_again", [False, True])
def test_job_with_a_barrier_resumes_after_a_rank_sees_a_failure_one_pass_late(
    clients, synchronizes_again
):
    barrier = threading.Barrier(2, timeout=60)

    def run_passes(client):
        steps = {}
        for index in range(7):
            with contextlib.suppress(hulmesh.StepFailed, hulmesh.OutcomeUnknown):
                if (index, client.ranks) != (0, [1]):
                    steps[index] = client.exchange({}, timeout=3).step
            with contextlib.suppress(hulmesh.StepFailed):
                client.synchronize()
            barrier.wait()
            if synchronizes_again:
                client.synchronize()
        return steps

    with ThreadPoolExecutor(2) as pool:
        first, second = pool.map(run_passes, clients)
    assert first == second
    assert 6 in first


@pytest.mark.parametrize("second_layer", [0, 1])
def test_ranks_that_continue_stay_paired_after_repeated_timeouts(clients, second_layer):
    """The failed calls are those of a job with a barrier that restarts a pass of two calls."""

    def assert_call_fails(caller, step):
        with pytest.raises((hulmesh.StepFailed, hulmesh.OutcomeUnknown)):
            step.result()
        assert not caller.get_outcome(step).is_committed

    client, peer = clients
    peer.submit({}, timeout=2)
    assert_call_fails(peer, peer.submit({}, second_layer))
    assert_call_fails(client, client.submit({}))
    for _ in range(2):
        peer_step = peer.submit({}, timeout=2)
        assert_call_fails(client, client.submit({}))
        assert_call_fails(peer, peer_step)
    fifth_step = peer.submit({})
    assert_call_fails(client, client.submit({}))
    assert client.exchange({}).step == fifth_step.result().step


def test_synchronize_of_a_joiner_does_not_wait_for_its_rejection(cluster, clients):
    cluster.inject_fault("kill", machine=1)
    assert clients[0].exchange({}).lost_ranks == [1]
    cluster.inject_fault("restart", machine=1)
    wait_until(lambda: cluster.get_status()["jobs"][0]["joining_ranks"])
    clients[1].get_placement()  # Its reply follows the one that makes the client a joiner.
    clients[1].reject_step("the backward pass failed")
    assert clients[1].synchronize(timeout=20) == []
    assert_step_fails(clients, FailureReason.JOIN, "join")
    assert_step_commits(*clients)


def test_client_of_a_dead_machine_joins_the_job_of_its_restarted_peer(cluster, clients):
    cluster.inject_fault("kill", machine=1)
    wait_for_member_count(cluster, 3)
    clients[0].close()
    with cluster.connect([0], world=WORLD) as restarted:
        cluster.inject_fault("restart", machine=1)
        wait_until(lambda: all(not job["lost_ranks"] for job in cluster.get_status()["jobs"]))
        assert_step_fails([restarted, clients[1]], FailureReason.JOIN, "common point")
        assert_step_commits(restarted, clients[1])


def test_return_of_the_only_machine_of_a_client_fails_one_step(cluster, clients):
    cluster.inject_fault("kill", machine=1)
    assert clients[0].exchange({}).lost_ranks == [1]
    cluster.inject_fault("restart", machine=1)
    wait_until(lambda: cluster.get_status()["jobs"][0]["joining_ranks"])
    assert_step_fails(clients, FailureReason.JOIN, "join")
    assert_step_commits(*clients)


def test_call_after_cancel_never_pairs_with_the_restarted_pass_of_the_peer(clients):
    client, peer = clients
    # Nothing runs while the job is suspended, so the cancellation is certain to fail its step.
    peer.reject_step("out of memory")
    with pytest.raises(hulmesh.StepFailed):
        client.exchange({})
    client.submit(make_batches(client, 3)).cancel()
    later = client.submit({})
    with pytest.raises(hulmesh.StepFailed, match="cancelled"):
        peer.exchange({})
    peer.synchronize()
    restarted = peer.submit({})
    with pytest.raises(hulmesh.StepFailed, match="cancelled"):
        later.result()
    client.synchronize()
    assert client.exchange({}).step == restarted.result().step


@pytest.mark.parametrize("is_resolved", [False, True])
def test_outcome_unknown_does_not_count_as_seeing_the_failure(clients, is_resolved):
    client, peer = clients
    peer.reject_step("out of memory")
    with pytest.raises(hulmesh.StepFailed):
        client.exchange({})
    step = client.submit(make_batches(client, 3))
    step.cancel()
    with pytest.raises(hulmesh.OutcomeUnknown) as unknown:
        step.result()
    with pytest.raises(hulmesh.StepFailed, match="cancelled"):
        peer.exchange({})
    peer.synchronize()
    restarted = peer.submit({})
    if is_resolved:
        assert not client.get_outcome(unknown.value).is_committed
    else:
        with pytest.raises(hulmesh.StepFailed, match="cancelled"):
            client.exchange({})
    assert client.exchange({}).step == restarted.result().step


@pytest.mark.parametrize("wait", ["result", "get_outputs", "get_outcome"])
@pytest.mark.parametrize("resolution", [None, "repeat", "get_outcome", "synchronize"])
def test_call_after_the_timeout_of_a_wait_fails_unless_that_is_resolved(clients, wait, resolution):
    client, peer = clients
    # A suspended job gives no outputs before the peer's call.
    peer.reject_step("out of memory")
    with pytest.raises(hulmesh.StepFailed):
        client.exchange({})
    step = client.submit(make_batches(client, 3))
    wait_for_step = (
        partial(client.get_outcome, step) if wait == "get_outcome" else getattr(step, wait)
    )
    with pytest.raises(hulmesh.OutcomeUnknown) as unknown:
        wait_for_step(timeout=0.01)
    peer_step = peer.submit({})
    if resolution == "repeat":
        wait_for_step()
    elif resolution == "get_outcome":
        assert client.get_outcome(unknown.value).step == peer_step.result().step
    else:
        if resolution == "synchronize":
            client.synchronize()
        assert_step_fails(clients, FailureReason.REJECTED, "rank 0 has not resolved")
    assert_step_commits(client, peer)


@pytest.mark.parametrize("wait", ["result", "get_outputs", "get_outcome", "synchronize"])
def test_call_after_an_interrupted_wait_fails(clients, wait):
    client, peer = clients
    peer.reject_step("out of memory")
    with pytest.raises(hulmesh.StepFailed):
        client.exchange({})
    step = client.submit(make_batches(client, 3))
    wait_for_step = {
        "get_outcome": partial(client.get_outcome, step),
        "synchronize": client.synchronize,
    }.get(wait) or getattr(step, wait)

    def interrupt_wait(number, frame):
        # Outside of the native wait, no code of the client would see the exception.
        if frame.f_code.co_name in (wait, "<lambda>") and next(signal_counts) >= 2:
            signal.setitimer(signal.ITIMER_REAL, 0)
            raise KeyboardInterrupt

    signal_counts = itertools.count()
    previous_handler = signal.signal(signal.SIGALRM, interrupt_wait)
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
        with pytest.raises(KeyboardInterrupt):
            wait_for_step(timeout=60)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)
    peer.exchange({})
    client.synchronize()
    assert_step_fails(clients, FailureReason.REJECTED, "rank 0 has not resolved")
    assert_step_commits(client, peer)


@pytest.mark.parametrize("wait", ["result", "synchronize"])
def test_call_after_an_interrupt_just_before_the_end_of_a_wait_fails(clients, wait):
    client, peer = clients
    step = client.submit({})
    wait_for_step = step.result if wait == "result" else client.synchronize
    is_waiting = threading.Event()
    signal_counts = itertools.count()

    def detect_wait(number, frame):
        if frame.f_code.co_name in (wait, "<lambda>") and next(signal_counts) >= 2:
            signal.setitimer(signal.ITIMER_REAL, 0)
            is_waiting.set()

    def interrupt_and_complete_step():
        assert is_waiting.wait(60)
        time.sleep(0.01)  # Lets the current interrupt check return.
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        peer.exchange({})

    handlers = {signal.SIGALRM: detect_wait, signal.SIGUSR1: signal.default_int_handler}
    previous_handlers = {number: signal.signal(number, each) for number, each in handlers.items()}
    try:
        with ThreadPoolExecutor() as executor:
            peer_step = executor.submit(interrupt_and_complete_step)
            signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
            with pytest.raises(KeyboardInterrupt):
                wait_for_step(timeout=60)
            peer_step.result()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        for number, handler in previous_handlers.items():
            signal.signal(number, handler)
    client.synchronize()
    assert_step_fails(clients, FailureReason.REJECTED, "rank 0 has not resolved")
    assert_step_commits(client, peer)


@pytest.fixture(params=[KeyboardInterrupt, MemoryError, RuntimeError])
def interrupt_constructor(request):
    @contextlib.contextmanager
    def inject_exception(result_type):
        with (
            mock.patch.object(result_type, "__init__", side_effect=request.param),
            pytest.raises(request.param),
        ):
            yield

    return inject_exception


@pytest.mark.parametrize("wait", ["result", "get_outputs"])
def test_interrupt_in_the_conversion_of_a_result_fails_the_next_step_unless_resolved(
    clients, wait, interrupt_constructor
):
    client, peer = clients
    for resolve_step in (
        None,
        hulmesh.PendingStep.result,
        hulmesh.PendingStep.get_outputs,
        client.get_outcome,
    ):
        step = client.submit(make_batches(client, 3))
        number = peer.exchange({}).step
        with interrupt_constructor(hulmesh.StepResult):
            getattr(step, wait)()
        client.synchronize()
        if resolve_step:
            resolve_step(step)
        else:
            assert_step_fails(clients, FailureReason.REJECTED, "rank 0 has not resolved")
        assert_step_commits(client, peer)
        assert step.result().step == number


@pytest.mark.parametrize(
    ("method", "result_type"), [("exchange", hulmesh.StepResult), ("submit", hulmesh.PendingStep)]
)
def test_interrupt_after_the_native_call_fails_the_next_step(
    clients, method, result_type, interrupt_constructor
):
    client, peer = clients
    peer_step = peer.submit({})
    with interrupt_constructor(result_type):
        getattr(client, method)({})
    peer_step.result()
    client.synchronize()
    assert_step_fails(clients, FailureReason.REJECTED, "rank 0 has not resolved")
    assert_step_commits(client, peer)


def test_memory_error_after_the_native_call_fails_the_next_step(clients, monkeypatch):
    def raise_memory_error(*arguments):
        raise MemoryError

    client, peer = clients
    peer_step = peer.submit({})
    with monkeypatch.context() as patch, pytest.raises(MemoryError):
        patch.setattr(hulmesh.StepResult, "__init__", raise_memory_error)
        client.exchange({})
    peer_step.result()
    client.synchronize()
    assert_step_fails(clients, FailureReason.REJECTED, "rank 0 has not resolved")


def test_rejection_after_an_interrupt_fails_only_one_step(clients, interrupt_constructor):
    client, peer = clients
    peer_step = peer.submit({})
    with interrupt_constructor(hulmesh.StepResult):
        client.exchange({})
    peer_step.result()
    client.reject_step("out of memory")
    with pytest.raises(hulmesh.StepFailed) as failure:
        peer.exchange({})
    assert failure.value.reason == FailureReason.REJECTED
    assert_step_commits(client, peer)


def make_step_with_unanswered_query(client, peer, gets_outputs):
    # If the caller is preempted, the node answers even within timeout=0, which resolves the step.
    for _ in range(10):
        step = client.submit({})
        peer.exchange({})
        client.synchronize()
        if gets_outputs:
            step.get_outputs()
        try:
            client.get_outcome(step.ticket, timeout=0)
        except hulmesh.OutcomeUnknown:
            return step
    pytest.fail("no query with timeout=0 has timed out")


@pytest.mark.parametrize("resolving_wait", [None, "result", "get_outputs"])
def test_early_outputs_do_not_resolve_a_later_timeout_of_a_query(clients, resolving_wait):
    client, peer = clients
    step = make_step_with_unanswered_query(client, peer, gets_outputs=True)
    if resolving_wait:
        getattr(step, resolving_wait)()
    else:
        assert_step_fails(clients, FailureReason.REJECTED, "rank 0 has not resolved")
    assert_step_commits(client, peer)


@pytest.mark.parametrize("is_resolved", [False, True])
def test_call_after_the_timeout_of_a_query_for_a_finished_step_fails(clients, is_resolved):
    client, peer = clients
    step = make_step_with_unanswered_query(client, peer, gets_outputs=False)
    if is_resolved:
        step.result()
    else:
        assert_step_fails(clients, FailureReason.REJECTED, "rank 0 has not resolved")
    assert_step_commits(client, peer)


@pytest.mark.parametrize("name", ["allow_refused", "copy"])
def test_flag_without_a_truth_value_fails_the_step_of_the_peer(clients, name):
    client, peer = clients
    with pytest.raises(hulmesh.InvalidArgument, match=name):
        client.submit({}, **{name: np.ones(4, bool)})
    with pytest.raises(hulmesh.StepFailed, match=name):
        peer.exchange({})
    assert_step_commits(client, peer)


def test_rejection_with_a_lone_surrogate_fails_the_step_of_the_peer(clients):
    client, peer = clients
    client.reject_step("cannot load batch_\udce9.npy")
    with pytest.raises(hulmesh.StepFailed, match=r"batch_\\udce9"):
        peer.exchange({})
    assert_step_commits(client, peer)


@pytest.mark.parametrize("options", [{"label": -1}, {"timeout": "soon"}])
def test_rejection_with_an_invalid_option_fails_the_step_of_the_peer(clients, options):
    client, peer = clients
    with pytest.raises(hulmesh.InvalidArgument, match=next(iter(options))):
        client.reject_step("out of memory", **options)
    with pytest.raises(hulmesh.StepFailed, match="out of memory"):
        peer.exchange({})
    assert_step_commits(client, peer)


def test_joiner_replaces_a_job_whose_other_clients_are_paused(cluster):
    with ClientProcess(cluster, [1], world=WORLD) as peer:
        with cluster.connect([0], world=WORLD) as client:
            peer.start_call("exchange", {})
            assert client.exchange({}).step == peer.wait_for_call().step
        peer.pause()
        with cluster.connect([0], world=WORLD) as client:
            assert exchange_until_step_commits(client, timeout=2).lost_ranks == [1]


def test_timeout_of_a_joiner_fails_no_step_of_an_idle_peer(cluster, clients):
    clients[0].close()
    with cluster.connect([0], world=WORLD) as joiner:
        step_count = cluster.get_status()["decided_step_count"]
        with pytest.raises(hulmesh.OutcomeUnknown):
            joiner.exchange({}, timeout=1)
        assert cluster.get_status()["decided_step_count"] == step_count


@pytest.mark.parametrize("has_resumed", [False, True])
def test_lost_step_is_not_raised_after_the_job_has_resumed_from_a_failure(
    cluster, clients, has_resumed
):
    client, peer = clients
    client.submit({}).get_outputs()
    cluster.inject_fault("kill", machine=0)
    wait_for_member_count(cluster, 3)
    for _ in range(2):
        assert peer.exchange({}).lost_ranks == [0]
    cluster.inject_fault("restart", machine=0)
    for each in (peer, client):
        with pytest.raises(hulmesh.StepFailed) as failure:
            while True:
                with contextlib.suppress(hulmesh.RankLost):
                    assert each.exchange({}).lost_ranks == [0]
        assert failure.value.reason == FailureReason.JOIN
    if has_resumed:
        assert_step_commits(client, peer)
    else:
        with pytest.raises(hulmesh.RankLost):
            client.synchronize()
    assert client.synchronize() == [0]


@pytest.mark.parametrize(
    ("fault", "message"),
    [("kill", r"cannot resume .*disconnected ranks: \[1\]"), ("pause", "machines are paused")],
)
def test_synchronize_names_the_dead_machine_that_prevents_resuming(
    cluster, clients, fault, message
):
    client, peer = clients
    client.submit({}, layer=0)
    peer.submit({}, layer=1)
    for each in clients:
        with pytest.raises(hulmesh.StepFailed, match="layer=1"):
            each.synchronize()
    cluster.inject_fault(fault, machine=1)
    wait_for_member_count(cluster, 3)
    assert client.exchange({}).lost_ranks == [1]
    with pytest.raises(hulmesh.OutcomeUnknown):
        peer.exchange({}, timeout=0.5)
    with pytest.raises(hulmesh.StepFailed, match=message):
        peer.synchronize()
