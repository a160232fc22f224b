"""Which calls pair up when clients start, die, pause, return and are replaced."""

import contextlib
import os
import signal
import time

import pytest

import hulmesh
from client_process import ClientProcess
from hulmesh import FailureReason
from hulmesh._cluster_directory import run_program
from python_support import (
    RECORDED_TIMEOUT_SECONDS,
    assert_results_equal,
    define_cluster_fixture,
    make_batches,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)

cluster = define_cluster_fixture("function", torus="2x2x1", replicas=2, layers=8, allow_faults=True)
WORLD = [0, 1]


def submit_call(client, layer):
    client.submit(make_batches(client, 3), layer)


def exchange_and_check(client, layer=0):
    batches = make_batches(client, 3, layer)
    result = client.exchange(batches, layer)
    assert_results_equal(result, batches, layer)
    return result.step, result.lost_ranks


def run_step(client, processes, layer=0):
    """Returns the lost ranks of a step that all callers take together."""
    for process in processes:
        process.start_call(exchange_and_check, layer)
    outcome = exchange_and_check(client, layer)
    assert [process.wait_for_call() for process in processes] == [outcome] * len(processes)
    return outcome[1]


def assert_step_fails(client, processes, reason):
    for process in processes:
        process.start_call(exchange_and_check)
    for wait in [lambda: exchange_and_check(client), *(each.wait_for_call for each in processes)]:
        with pytest.raises(hulmesh.StepFailed) as failure:
            wait()
        assert failure.value.reason == reason


@pytest.mark.parametrize("open_call_count", [1, 3])
def test_restarted_job_never_pairs_with_calls_of_the_dead_one(cluster, open_call_count):
    with (
        ClientProcess(cluster, [0], world=WORLD, timeout=3600) as first,
        ClientProcess(cluster, [1], world=WORLD, timeout=3600) as second,
    ):
        first.start_call(exchange_and_check)
        assert second.call(exchange_and_check) == first.wait_for_call()
        for layer in range(open_call_count):
            first.call(submit_call, 1 + layer)
    with (
        cluster.connect([0], world=WORLD) as client,
        ClientProcess(cluster, [1], world=WORLD) as peer,
    ):
        assert [run_step(client, [peer], layer) for layer in range(4)] == [[]] * 4


def test_rank_that_has_not_connected_is_awaited(cluster):
    with cluster.connect([0], world=WORLD) as client:
        step = client.submit({})
        with pytest.raises(hulmesh.OutcomeUnknown):
            step.result(timeout=1.5)
        with cluster.connect([1], world=WORLD) as peer:
            assert peer.exchange({}).step == step.result().step
        assert step.result().lost_ranks == []


@pytest.mark.parametrize("ending", ["kill", "close"])
def test_rank_is_lost_with_its_client_and_one_failed_step_announces_the_next(cluster, ending):
    with cluster.connect([0], world=WORLD) as client:
        with ClientProcess(cluster, [1], world=WORLD) as peer:
            assert run_step(client, [peer]) == []
            peer.kill() if ending == "kill" else peer.call("close")
            assert [run_step(client, [], layer) for layer in (1, 2, 3)] == [[1]] * 3
        with ClientProcess(cluster, [1], world=WORLD) as peer:
            assert_step_fails(client, [peer], FailureReason.JOIN)
            assert [run_step(client, [peer], layer) for layer in (0, 1)] == [[], []]


def test_ranks_restart_one_by_one(cluster):
    world = [0, 1, 2, 3]
    with cluster.connect([0], world=world) as client, contextlib.ExitStack() as cleanup:

        def start_peer(rank):
            return cleanup.enter_context(ClientProcess(cluster, [rank], world=world))

        peers = [start_peer(rank) for rank in world[1:]]
        for index, rank in enumerate(world[1:]):
            assert run_step(client, peers, 1) == []
            peers[index].kill()
            peers[index] = start_peer(rank)
            assert_step_fails(client, peers, FailureReason.JOIN)
        assert run_step(client, peers) == []


def test_second_client_of_a_rank_is_rejected_and_names_the_owner(cluster):
    with (
        cluster.connect([0], world=WORLD) as client,
        ClientProcess(cluster, [1], world=WORLD) as peer,
    ):
        with pytest.raises(hulmesh.Error, match=rf"\b{peer.pid}\b"):
            cluster.connect([1], world=WORLD)
        assert run_step(client, [peer]) == []


def test_idle_job_continues_after_many_other_jobs(cluster):
    with (
        cluster.connect([0], world=WORLD) as client,
        ClientProcess(cluster, [1], world=WORLD) as peer,
    ):
        run_step(client, [peer])
        for _ in range(300):
            with cluster.connect([1]) as other:
                other.exchange({})
        assert run_step(client, [peer], 1) == []


def test_job_continues_after_down_and_up(cluster):
    with (
        cluster.connect([0], world=WORLD) as client,
        ClientProcess(cluster, [1], world=WORLD) as peer,
    ):
        run_step(client, [peer])
        for command in ("down", "up"):
            run_program(command, state_dir=cluster.state_dir)
        assert run_step(client, [peer], 1) == []


def test_machine_that_returns_without_its_client_stops_no_other_rank(cluster):
    with cluster.connect([0], world=WORLD) as client:
        with ClientProcess(cluster, [1], world=WORLD) as peer:
            run_step(client, [peer])
            cluster.inject_fault("kill", machine=1)
        assert run_step(client, []) == [1]
        cluster.inject_fault("restart", machine=1)
        wait_for_member_count(cluster, 4)
        assert [run_step(client, []) for _ in range(3)] == [[1]] * 3


def test_returning_client_rejoins_without_repeating_the_calls_that_it_missed(cluster):
    with (
        cluster.connect([0], world=WORLD) as client,
        ClientProcess(cluster, [1], world=WORLD) as peer,
    ):
        run_step(client, [peer])
        cluster.inject_fault("kill", machine=1)
        assert [run_step(client, []) for _ in range(200)] == [[1]] * 200
        cluster.inject_fault("restart", machine=1)

        def is_join_announced():
            try:
                assert run_step(client, []) == [1]
            except hulmesh.StepFailed as failure:
                return failure.reason == FailureReason.JOIN

        wait_until(is_join_announced)
        with pytest.raises(hulmesh.StepFailed):
            peer.call(exchange_and_check)
        assert run_step(client, [peer], 5) == []


def test_paused_client_is_named_at_the_timeout_and_then_lost(cluster):
    with (
        cluster.connect([0], world=WORLD) as client,
        ClientProcess(cluster, [1], world=WORLD) as peer,
    ):
        run_step(client, [peer])
        peer.pause()
        with pytest.raises(hulmesh.StepFailed, match=r"\[1\]") as failure:
            client.exchange({}, timeout=RECORDED_TIMEOUT_SECONDS)
        assert failure.value.reason == FailureReason.TIMEOUT
        assert run_step(client, []) == [1]


def test_replaced_client_is_rejected_for_good(cluster):
    with (
        cluster.connect([0], world=WORLD) as client,
        ClientProcess(cluster, [1], world=WORLD) as stale,
    ):
        run_step(client, [stale])
        stale.pause()
        cluster.inject_fault("restart", machine=1)
        wait_for_member_count(cluster, 4)
        assert run_step(client, []) == [1]
        with ClientProcess(cluster, [1], world=WORLD) as replacement:
            assert_step_fails(client, [replacement], FailureReason.JOIN)
            assert run_step(client, [replacement]) == []
        stale.resume()

        def is_rejected():
            # Until the client has reconnected, it only finds the outcomes of the calls it missed.
            with pytest.raises(
                (hulmesh.RankLost, hulmesh.StepFailed, hulmesh.ClientRejected)
            ) as error:
                stale.call(exchange_and_check)
            return error.type is hulmesh.ClientRejected

        wait_until(is_rejected)
        for _ in range(3):
            with pytest.raises(hulmesh.ClientRejected):
                stale.call(exchange_and_check)
            assert run_step(client, []) == [1]


def test_client_of_a_removed_cluster_is_rejected_by_its_successor():
    with start_small_cluster("2x1x1") as cluster, cluster.connect() as client:
        step = client.exchange(make_batches(client, 3)).step
        run_program("down", state_dir=cluster.state_dir, remove=True)
        with (
            start_small_cluster("2x1x1", state_dir=cluster.state_dir) as successor,
            successor.connect() as other,
        ):
            assert other.exchange(make_batches(other, 3, seed=1)).step == step
            for call in (lambda: client.fetch(step, 0), lambda: client.exchange({})):
                with pytest.raises(hulmesh.ClientRejected, match="cluster"):
                    call()


def fork_idle_child(client):

    if (child_id := os.fork()) == 0:
        time.sleep(120)
        os._exit(0)
    return child_id


@pytest.mark.parametrize("ending", ["kill", "close"])
def test_forked_child_does_not_keep_its_parent_connected(cluster, ending):

    with (
        cluster.connect([0], world=WORLD) as client,
        ClientProcess(cluster, [1], world=WORLD) as peer,
    ):
        run_step(client, [peer])
        child_id = peer.call(fork_idle_child)
        try:
            peer.kill() if ending == "kill" else peer.call("close")
            assert run_step(client, []) == [1]
            cluster.connect([1], world=WORLD).close()
        finally:
            os.kill(child_id, signal.SIGKILL)
