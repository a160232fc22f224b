"""A ticket names one client's call for good, and asking for its outcome harms no other call."""

import contextlib
import threading

import pytest

import hulmesh
from client_process import ClientProcess
from hulmesh import FailureReason
from python_support import (
    RECORDED_TIMEOUT_SECONDS,
    assert_refuses_only,
    define_cluster_fixture,
    list_hosted_experts,
    make_batch,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)

cluster = define_cluster_fixture("function", torus="2x2x1", allow_faults=True)
WORLD = [0, 1]


def submit_calls(client, call_count):
    return [client.submit(make_batches(client, 3)).ticket for _ in range(call_count)]


def run_complete_steps(client, step_count):
    while step_count > 0:
        with contextlib.suppress(hulmesh.StepFailed):
            step_count -= not client.exchange({}).lost_ranks


def kill_with_machine(cluster, process, machine):
    process.pause()
    cluster.inject_fault("kill", machine=machine)
    process.kill()
    wait_for_member_count(cluster, 3)
    cluster.inject_fault("restart", machine=machine)
    wait_for_member_count(cluster, 4)


def test_ticket_of_a_dead_process_never_resolves_to_a_step_of_its_successor(cluster):
    with cluster.connect([0], world=WORLD) as client:
        with ClientProcess(cluster, [1], world=WORLD) as first:
            committed, *tickets = first.call(submit_calls, 5)
            step = client.exchange({}).step
            kill_with_machine(cluster, first, 1)
        for _ in range(2):
            with ClientProcess(cluster, [1], world=WORLD) as successor:
                successor.start_call(run_complete_steps, 4)
                run_complete_steps(client, 4)
                successor.wait_for_call()
        outcomes = [client.get_outcome(ticket) for ticket in tickets]
        assert [(each.is_committed, each.step) for each in outcomes] == [(False, None)] * 4
    wait_until(lambda: not cluster.get_status()["jobs"])
    with cluster.connect([]) as observer:
        assert [observer.get_outcome(ticket) for ticket in tickets] == outcomes
        assert observer.get_outcome(committed).step == step
        for field_count in (2, 3):  # JB5
            with pytest.raises(hulmesh.InvalidArgument, match="keep all of its fields"):
                observer.get_outcome(tickets[-1][:field_count])


def test_ticket_of_another_cluster_resolves_to_no_outcome(cluster):  # JB502
    with start_small_cluster("2x1x1") as other, other.connect([0]) as client:
        (ticket,) = submit_calls(client, 1)
    with cluster.connect([0]) as client, cluster.connect([]) as observer:
        assert submit_calls(client, 1)[0][:2] == ticket[:2]
        for each in (client, observer):
            with pytest.raises(hulmesh.InvalidArgument, match="the ticket is of cluster"):
                each.get_outcome(ticket)
        assert client.synchronize() == []


def test_change_of_the_model_id_has_no_outcome_to_query(cluster):  # JB408
    with cluster.connect([0], model_id="v1") as client:
        for member in (0, 1):
            cluster.inject_fault("pause", etcd_member=member)
        with pytest.raises(hulmesh.OutcomeUnknown) as unknown:
            client.set_model_id("v2", timeout=0.5)
        for member in (0, 1):
            cluster.inject_fault("resume", etcd_member=member)
        with pytest.raises(hulmesh.InvalidArgument, match="repeat set_model_id"):
            client.get_outcome(unknown.value)


@contextlib.contextmanager
def connect_beside_blocked_worker(**options):
    """Yields a client, and the event for which its experts wait."""
    may_reply = threading.Event()

    def run_expert(layer, expert, rows):
        may_reply.wait()
        return rows

    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        cluster.connect(expert_fn=run_expert),
        cluster.connect([0], **options) as client,
    ):
        try:
            yield client, may_reply
        finally:
            may_reply.set()


def test_timeout_of_a_non_durable_synchronize_has_no_outcome_to_query():  # JB407
    with connect_beside_blocked_worker(durable=False) as (client, may_reply):
        step = client.submit(make_batches(client, 3))
        with pytest.raises(hulmesh.OutcomeUnknown) as unknown:
            client.synchronize(timeout=0.1)
        with pytest.raises(hulmesh.InvalidArgument, match="not durable"):
            client.get_outcome(unknown.value)
        may_reply.set()
        assert len(step.result()[0].output) == len(
            client.exchange(make_batches(client, 3))[0].output
        )


def test_cancellation_reports_no_failure_of_another_non_durable_step():  # JB500
    with connect_beside_blocked_worker(durable=False) as (client, _):
        steps = [client.submit(make_batches(client, 3)) for _ in range(2)]
        steps[0].cancel()
        with pytest.raises(hulmesh.StepFailed):
            client.synchronize()


def test_outcome_of_a_later_call_reports_no_earlier_failure_without_peers():  # JB501
    with connect_beside_blocked_worker() as (client, may_reply):
        client.submit(make_batches(client, 3), timeout=2)
        second = client.submit(make_batches(client, 3))
        second.cancel()
        assert not client.get_outcome(second).is_committed
        may_reply.set()
        client.exchange({})
        with pytest.raises(hulmesh.StepFailed):
            client.synchronize()


def test_call_that_its_ended_job_never_decided_has_failed(cluster):
    world = [2, 3]
    with cluster.connect([3], world=world) as client:
        with cluster.connect([2], world=world) as peer:
            for step in [client.submit({}), peer.submit({})]:
                step.result()
        cluster.inject_fault("pause", machine=3)
        (ticket,) = submit_calls(client, 1)
        client.close(wait=False)
    cluster.inject_fault("restart", machine=3)
    wait_until(lambda: cluster.get_status()["jobs"][0]["lost_ranks"] == world)
    # The restarted node cannot know that the client has left, so the world's next job ends it.
    with cluster.connect([2], world=world):
        wait_until(lambda: ticket.job not in [job["job"] for job in cluster.get_status()["jobs"]])
    with cluster.connect([]) as observer:
        outcome = observer.get_outcome(ticket)
    assert (outcome.is_committed, outcome.reason) == (False, FailureReason.ABANDONED)


def test_call_without_an_index_has_a_ticket_that_its_client_resolves(cluster):
    with cluster.connect([0], world=WORLD) as client, cluster.connect([1], world=WORLD) as peer:
        client.reject_step("out of memory")
        client.synchronize()
        step = client.submit({})
        tickets = []
        for wait in (step.result, step.get_outputs, client.synchronize):
            with pytest.raises(hulmesh.OutcomeUnknown) as unknown:
                wait(timeout=0.05)
            tickets.append(unknown.value.ticket)
        for ticket in (*tickets, step):
            with pytest.raises(hulmesh.OutcomeUnknown):
                client.get_outcome(ticket, timeout=0.05)
        with pytest.raises(hulmesh.InvalidArgument, match="its own client"):
            peer.get_outcome(tickets[0])
        with pytest.raises(hulmesh.StepFailed):
            peer.exchange({})
        number = peer.exchange({}).step
        assert [client.get_outcome(ticket).step for ticket in tickets] == [number] * 3
        assert step.result().step == number


def test_query_for_a_queued_step_fails_no_earlier_step():
    may_reply = threading.Event()

    def run_expert(layer, expert, rows):
        may_reply.wait()
        return run_scaling_expert(layer, expert, rows)

    with (
        start_small_cluster("2x1x1", expert_mode="client", window=1) as cluster,
        cluster.connect(expert_fn=run_expert) as client,
    ):
        steps = [client.submit(make_batches(client, 3)) for _ in range(30)]
        threading.Timer(0.2, may_reply.set).start()
        assert client.get_outcome(steps[-1]).is_committed
        assert client.synchronize() == []


def test_synchronize_raises_a_refusal_with_a_usable_result(cluster):
    cluster.inject_fault("kill", machine=3)
    with cluster.connect([0]) as client:
        batch = make_batch(client.settings, 40)
        client.submit({0: batch})
        with pytest.raises(hulmesh.TokensRefused) as refusal:
            client.synchronize()
        assert isinstance(refusal.value.result, hulmesh.StepResult)
        assert_refuses_only(refusal.value.result[0], batch, list_hosted_experts(client, 3))


def test_replaced_client_can_make_no_request(cluster):
    with (
        cluster.connect([0], world=WORLD) as client,
        ClientProcess(cluster, [1], world=WORLD) as old,
    ):
        old.call(submit_calls, 1)
        step = client.exchange({}).step
        old.pause()
        with pytest.raises(hulmesh.StepFailed):
            client.exchange({}, timeout=RECORDED_TIMEOUT_SECONDS)
        assert client.exchange({}).lost_ranks == [1]
        with cluster.connect([1], world=WORLD):
            old.resume()
            for call in [("exchange", {}), ("release", step), ("get_placement",)]:
                with pytest.raises(hulmesh.ClientRejected):
                    old.call(*call)
