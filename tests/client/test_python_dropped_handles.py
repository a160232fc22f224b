"""No call waits for good behind a dispatch that is open, dropped or cancelled."""

import contextlib
import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

import hulmesh
from client_process import ClientProcess
from python_support import combine_slot_terms, define_cluster_fixture, make_batches, wait_until

cluster = define_cluster_fixture("module", torus="2x1x1", expert_mode="client")
WORLD = [0, 1]


@pytest.fixture
def options(request):
    return {"world": WORLD, "group_name": request.node.name, "model_id": "model"}


def dispatch_on_all(clients):
    with ThreadPoolExecutor(len(clients)) as pool:
        return list(
            pool.map(
                lambda each: each.dispatch(make_batches(each, 20), allow_refused=True, label=0),
                clients,
            )
        )


def take_empty_step(client):
    return client.combine({}, client.dispatch({}, label=0)).step


def hold_dispatch(client):
    client.held_handle = client.dispatch(make_batches(client, 20), label=0)


def test_peer_that_is_paused_before_its_combine_is_lost_behind_a_dropped_handle(cluster, options):
    with cluster.connect([0], **options) as client, ClientProcess(cluster, [1], **options) as peer:
        peer.start_call(hold_dispatch)
        handle = client.dispatch(make_batches(client, 20), label=0)
        peer.wait_for_call()
        peer.pause()
        handle.cancel()
        for _ in range(5):
            with contextlib.suppress(hulmesh.StepFailed, hulmesh.OutcomeUnknown):
                assert combine_slot_terms(
                    client, client.dispatch({}, timeout=3, label=0)
                ).lost_ranks == [1]
                return
        pytest.fail("the job has not resumed")


@pytest.mark.parametrize("poll_timeout", [0, 1.5])
def test_polls_fail_the_step_of_a_paused_peer(cluster, options, poll_timeout):
    def try_synchronize():
        with contextlib.suppress(hulmesh.OutcomeUnknown):
            client.synchronize(timeout=poll_timeout)
            return True
        return False

    with cluster.connect([0], **options) as client, ClientProcess(cluster, [1], **options) as peer:
        peer.start_call(take_empty_step)
        assert take_empty_step(client) == peer.wait_for_call()
        peer.start_call(hold_dispatch)
        client.dispatch(make_batches(client, 20), timeout=4, label=0).cancel()
        peer.wait_for_call()
        peer.pause()
        with pytest.raises(hulmesh.StepFailed, match=r"ranks \[1\] have not called combine"):
            wait_until(try_synchronize)
        assert client.combine({}, client.dispatch({}, label=0)).lost_ranks == [1]


def poll_synchronize(client):
    with pytest.raises(hulmesh.OutcomeUnknown):
        client.synchronize(timeout=0)


def assert_slow_peer_commits(cluster, options, wait_behind_dropped_handle):
    with cluster.connect([0], **options) as client, cluster.connect([1], **options) as peer:
        with ThreadPoolExecutor(1) as pool:
            peer_dispatch = pool.submit(
                peer.dispatch, make_batches(peer, 20), allow_refused=True, label=0
            )
            client.dispatch(make_batches(client, 20), timeout=4, label=0).cancel()
        wait_behind_dropped_handle(client)
        time.sleep(5)
        assert combine_slot_terms(peer, peer_dispatch.result()).lost_ranks == []
        assert client.synchronize() == []


def test_synchronize_that_has_timed_out_fails_no_step_of_a_slow_peer(cluster, options):
    assert_slow_peer_commits(cluster, options, poll_synchronize)


def test_interrupted_synchronize_fails_no_step_of_a_slow_peer(cluster, options):
    signal_counts = itertools.count()

    def interrupt_native_wait(number, frame):
        if frame.f_code.co_name == "<lambda>" and next(signal_counts) == 2:
            raise KeyboardInterrupt

    def interrupt_synchronize(client):
        previous_handler = signal.signal(signal.SIGALRM, interrupt_native_wait)
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
            with pytest.raises(KeyboardInterrupt):
                client.synchronize(timeout=5)
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
            signal.signal(signal.SIGALRM, previous_handler)

    assert_slow_peer_commits(cluster, options, interrupt_synchronize)


def test_repeated_polls_fail_no_step_of_a_slow_peer(cluster, options):
    def poll_twice(client):
        poll_synchronize(client)
        time.sleep(4)
        poll_synchronize(client)

    assert_slow_peer_commits(cluster, options, poll_twice)


@pytest.mark.parametrize("method", ["_move_to_devices", "_submit_combine"])
@pytest.mark.parametrize("exception_type", [KeyboardInterrupt, MemoryError])
def test_interrupt_that_drops_a_handle_fails_the_next_step(
    cluster, options, method, exception_type
):
    with cluster.connect([0], **options) as client, ClientProcess(cluster, [1], **options) as peer:
        peer.start_call(take_empty_step)
        with (
            mock.patch.object(hulmesh.DispatchHandle, method, side_effect=exception_type),
            pytest.raises(exception_type),
        ):
            take_empty_step(client)
        client.synchronize()
        peer.wait_for_call()
        peer.start_call(take_empty_step)
        with pytest.raises(hulmesh.StepFailed, match="rank 0 has not resolved"):
            take_empty_step(client)
        with pytest.raises(hulmesh.StepFailed, match="rank 0 has not resolved"):
            peer.wait_for_call()
        peer.start_call(take_empty_step)
        assert take_empty_step(client) == peer.wait_for_call()


def test_close_with_a_dropped_handle_fails_no_step(cluster, options):
    with cluster.connect([0], **options) as client, cluster.connect([1], **options) as peer:
        handle, peer_handle = dispatch_on_all([client, peer])
        handle.cancel()
        client.close()
        assert combine_slot_terms(peer, peer_handle).lost_ranks == [0]


def test_get_outcome_discards_the_earlier_handle_of_its_thread(cluster, options):
    with cluster.connect([0], **options) as client, ClientProcess(cluster, [1], **options) as peer:
        peer.start_call(hold_dispatch)
        handle = client.dispatch(make_batches(client, 20), label=0)
        peer.wait_for_call()
        with pytest.raises(hulmesh.OutcomeUnknown) as unknown:
            client.dispatch({}, timeout=0.1, label=0)
        peer.start_call("synchronize")
        assert not client.get_outcome(unknown.value, timeout=20).is_committed
        with pytest.raises(hulmesh.InvalidArgument, match="discarded"):
            combine_slot_terms(client, handle)
