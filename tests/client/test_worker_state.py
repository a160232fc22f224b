"""The router, the status and the placement agree on whether a worker serves."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from client_process import ClientProcess
from faulty_workers import (
    FAULTY_RANK,
    LOAD_OPTIONS,
    cause_hidden_fault,
    exchange_and_check,
    raise_update_error,
    start_workers,
    wait_for_absent_workers,
)
from python_support import (
    assert_refuses_only,
    assert_results_equal,
    combine_slot_terms,
    list_expert_sets,
    make_batches,
    run_negating_expert,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)


@pytest.mark.parametrize("fault", ["block", "raise", "update"])
def test_faulty_worker_is_no_host_until_it_recovers(fault):
    with start_workers(replicas=2) as (cluster, worker, expert), cluster.connect() as client:
        cause_hidden_fault(cluster.get_status, worker, expert, client, fault)
        expert.recover()
        if fault == "update":
            worker.set_model_id("v1", lambda: None)
        wait_until(lambda: exchange_and_check(client) or not cluster.get_status()["absent_workers"])


@pytest.mark.parametrize("fault", ["block", "raise", "update"])
def test_drain_leaves_no_expert_on_only_a_faulty_worker(fault, run_hulmesh):
    with start_workers(replicas=2) as (cluster, worker, expert), cluster.connect() as client:
        cause_hidden_fault(cluster.get_status, worker, expert, client, fault)
        experts = list_expert_sets(client)
        machine = next(each for each in (2, 1, 0) if experts[each] & experts[FAULTY_RANK])
        run_hulmesh("drain", "--state-dir", cluster.state_dir, f"--machines={machine}")
        assert len(set().union(*list_expert_sets(client)[:FAULTY_RANK])) == 16
        exchange_and_check(client)


def test_blocked_worker_delays_no_change_that_gives_it_no_expert(run_hulmesh):
    with start_workers(replicas=2) as (cluster, worker, expert), cluster.connect() as client:
        cause_hidden_fault(cluster.get_status, worker, expert, client, "block")
        run_hulmesh("drain", "--state-dir", cluster.state_dir, f"--machines={FAULTY_RANK}")
        client.apply_placement([*range(16)] * 2 + [-1] * 32, timeout=30)
        exchange_and_check(client)


@pytest.mark.parametrize("durable", [True, False])
@pytest.mark.parametrize("fault", ["block", "raise"])
def test_rebalancer_replaces_a_faulty_only_replica(fault, durable):
    with (
        start_workers(rebalance_slots=20) as (cluster, _, expert),
        cluster.connect([0], durable=durable) as client,
    ):
        expert.fault = fault

        def is_served():
            with contextlib.suppress(hulmesh.StepFailed, hulmesh.OutcomeUnknown):
                result = client.exchange(make_batches(client, 16), timeout=2, allow_refused=True)
                return not result[0].refused.any()
            with contextlib.suppress(hulmesh.StepFailed):
                client.synchronize()
            return False

        wait_until(is_served)
        exchange_and_check(client)


@pytest.mark.parametrize("data_threads", [1, 2])
def test_non_durable_timeout_names_the_worker_and_the_next_step_avoids_it(data_threads):
    with (
        start_workers(replicas=2, data_threads=data_threads) as (cluster, _, expert),
        cluster.connect([1, FAULTY_RANK], durable=False) as client,
    ):
        expert.fault = "block"
        batches = make_batches(client, 3000)
        with pytest.raises(hulmesh.StepFailed, match=r"workers of ranks \[3\] have not replied"):
            client.exchange(batches, timeout=8)
        assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)
        assert cluster.get_status()["absent_workers"] == [FAULTY_RANK]


@pytest.mark.parametrize("durable", [True, False])
def test_worker_that_blocks_a_cancelled_step_is_avoided(durable):
    with (
        start_workers(replicas=2) as (cluster, _, expert),
        cluster.connect(durable=durable) as client,
    ):
        expert.fault = "block"
        step = client.submit(make_batches(client, 16))
        assert expert.is_entered.wait(60)
        step.cancel()
        wait_for_absent_workers(cluster, [FAULTY_RANK])
        with contextlib.suppress(hulmesh.StepFailed):
            client.synchronize()
        exchange_and_check(client)


def test_client_whose_update_has_raised_supplies_no_term_of_a_two_call_step():
    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        cluster.connect([0], world=[0, 1], model_id="v1") as client,
        cluster.connect([1], world=[0, 1], model_id="v1") as peer,
        ThreadPoolExecutor() as executor,
    ):
        batches = make_batches(client, 100)

        def run_step():
            peer_step = executor.submit(
                lambda: combine_slot_terms(peer, peer.dispatch({}, label=0))
            )
            result = combine_slot_terms(
                client, client.dispatch(batches, allow_refused=True, label=0)
            )
            peer_step.result()
            return result

        with pytest.raises(FileNotFoundError):
            peer.set_model_id("v2", raise_update_error)
        experts = sorted(list_expert_sets(client)[1])
        assert_refuses_only(run_step()[0], batches[0], experts, run_scaling_expert)
        wait_until(lambda: cluster.get_status()["unhosted_experts"] == experts)
        peer.set_model_id("v1", lambda: None)
        assert_results_equal(run_step(), batches, expert_fn=run_scaling_expert)
        wait_until(lambda: not cluster.get_status()["unhosted_experts"])


@pytest.mark.parametrize("is_dead_at_start", [False, True])
def test_restarted_job_gets_refusals_while_a_replacement_loads(is_dead_at_start):
    may_load = threading.Event()
    options = {"model_id": "v1", "expert_fn": run_scaling_expert}
    with (
        start_small_cluster("2x2x1", expert_mode="client", allow_faults=True) as cluster,
        cluster.connect([0, 1, 2], **options),
        cluster.connect([0], world=[0, 1]) as client,
        cluster.connect([1], world=[0, 1]) as peer,
        contextlib.ExitStack() as cleanup,
    ):
        batches = make_batches(client, 50)

        def run_step():
            step = peer.submit({})
            result = client.exchange(batches, allow_refused=True, timeout=30)
            step.result()
            return result

        if not is_dead_at_start:
            with cluster.connect([FAULTY_RANK], **options):
                run_step()
        cluster.inject_fault("kill", machine=FAULTY_RANK)
        wait_for_member_count(cluster, 3)
        peer.reject_step("the job starts again")
        with pytest.raises(hulmesh.StepFailed):
            client.exchange(batches, allow_refused=True)
        with contextlib.suppress(hulmesh.StepFailed):
            peer.synchronize()
        run_step()
        cluster.inject_fault("restart", machine=FAULTY_RANK)
        wait_for_member_count(cluster, 4)
        loading = LOAD_OPTIONS | {"load_fn": lambda *_: may_load.wait(120)}
        cleanup.enter_context(cluster.connect([FAULTY_RANK], timeout=3, **options, **loading))
        cleanup.callback(may_load.set)
        experts = sorted(list_expert_sets(client)[FAULTY_RANK])
        assert_refuses_only(run_step()[0], batches[0], experts, run_scaling_expert)


def test_drain_waits_for_the_worker_that_a_stuck_step_waits_for(run_hulmesh):
    with start_workers(replicas=2) as (cluster, _, expert), cluster.connect() as client:
        expert.fault = "block"
        step = client.submit(make_batches(client, 16), timeout=100)
        wait_until(lambda: any(job["awaited"] for job in cluster.get_status()["jobs"]))
        command = ("drain", "--state-dir", cluster.state_dir, "--machines=2", "--timeout=3")
        assert "workers of machines [3]" in run_hulmesh(*command, check=False).stderr
        assert cluster.get_status()["drained_machines"] == []
        expert.recover()
        step.result()


def test_failed_load_of_the_placement_in_use_is_repeated():
    errors = [OSError("the file system is busy")]

    def load_experts(rank, experts):
        if errors:
            raise errors.pop()

    options = LOAD_OPTIONS | {"load_fn": load_experts, "expert_fn": run_scaling_expert}
    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        cluster.connect(**options) as client,
    ):
        wait_until(lambda: not errors)
        wait_for_absent_workers(cluster, [])
        exchange_and_check(client)


def test_dead_replica_gives_refusals_beside_another_model():
    flags = {"experts": 2, "top_k": 1, "placement": [0, 1, 0, 1], "allow_faults": True}
    with (
        start_small_cluster("4x1x1", expert_mode="client", **flags) as cluster,
        cluster.connect([0, 1], model_id="first", expert_fn=run_scaling_expert),
        cluster.connect([2, 3], model_id="second", expert_fn=run_negating_expert),
        cluster.connect([0], model_id="first") as client,
    ):
        exchange_and_check(client)
        cluster.inject_fault("kill", machine=1)
        batches = make_batches(client, 20)
        result = client.exchange(batches, allow_refused=True)
        assert_refuses_only(result[0], batches[0], [1], run_scaling_expert)
        wait_until(lambda: cluster.get_status()["unhosted_experts"] == [1])


@pytest.mark.parametrize("data_threads", [1, 2])
def test_long_call_leaves_experts_hosted_until_its_step_is_cancelled(data_threads):  # OP573
    with (
        start_workers(data_threads=data_threads) as (cluster, _, expert),
        cluster.connect() as client,
    ):
        for _ in range(20):
            exchange_and_check(client)
        expert.fault = "block"
        step = client.submit(make_batches(client, 16), timeout=100)
        wait_for_absent_workers(cluster, [FAULTY_RANK])
        assert cluster.get_status()["unhosted_experts"] == []
        step.cancel()
        experts = sorted(list_expert_sets(client)[FAULTY_RANK])
        wait_until(lambda: cluster.get_status()["unhosted_experts"] == experts)


def make_worker_fail(cluster, client, expert):
    expert.fault = "raise"

    def is_listed():
        client.exchange(make_batches(client, 64), allow_refused=True)
        return cluster.get_status()["absent_workers"] == [FAULTY_RANK]

    wait_until(is_listed)


@pytest.mark.parametrize("has_recovered", [True, False])
def test_failing_worker_without_experts_gets_a_probation(has_recovered):  # PL571
    with start_workers(rebalance_slots=24) as (cluster, _, expert), cluster.connect() as client:
        make_worker_fail(cluster, client, expert)
        client.apply_placement([*range(16), -1, -1, -1, -1, -1, -1, -1, -1], timeout=30)
        expert.is_entered.clear()
        if has_recovered:
            expert.recover()

        def has_had_probation():
            exchange_and_check(client)
            experts = list_expert_sets(client)
            if has_recovered:
                return experts[FAULTY_RANK] and not cluster.get_status()["absent_workers"]
            assert len(set().union(*experts[:FAULTY_RANK])) == 16
            return expert.is_entered.is_set()

        wait_until(has_had_probation)


def test_no_command_relies_on_a_worker_on_probation(run_hulmesh):  # PL803, PL804
    with start_workers() as (cluster, _, expert), cluster.connect() as client:
        make_worker_fail(cluster, client, expert)
        initial_rows = client.get_placement()
        flags = ("--state-dir", cluster.state_dir)
        run_hulmesh("drain", *flags, f"--machines={FAULTY_RANK}")
        run_hulmesh("undrain", *flags, f"--machines={FAULTY_RANK}", "--keep-placement")
        time.sleep(11)  # The probation begins after 10 s.
        assert cluster.get_status()["absent_workers"] == [FAULTY_RANK]
        run_hulmesh("place", *flags, "--workload=uniform", "--sweeps=1", "--apply")
        run_hulmesh("drain", *flags, "--machines=2")
        with pytest.raises(hulmesh.Error, match="raising in each expert call"):
            client.apply_placement(initial_rows)
        assert not list_expert_sets(client)[FAULTY_RANK]
        exchange_and_check(client)


def test_undrain_gives_a_failing_worker_only_further_replicas(run_hulmesh):
    with start_workers() as (cluster, _, expert), cluster.connect() as client:
        make_worker_fail(cluster, client, expert)
        experts = list_expert_sets(client)[FAULTY_RANK]
        for command in ("drain", "undrain"):
            run_hulmesh(command, "--state-dir", cluster.state_dir, f"--machines={FAULTY_RANK}")
        assert list_expert_sets(client)[FAULTY_RANK] == experts
        exchange_and_check(client)
        expert.recover()
        wait_until(lambda: exchange_and_check(client) or not cluster.get_status()["absent_workers"])


def run_empty_dispatch(client):
    combine_slot_terms(client, client.dispatch({}, label=0))


def test_job_of_a_crashed_launch_needs_no_workers():  # OP575
    with (
        start_small_cluster("3x1x1", expert_mode="client", allow_faults=True) as cluster,
        ThreadPoolExecutor() as executor,
        contextlib.ExitStack() as cleanup,
    ):

        def run_step(client):
            combine_slot_terms(client, client.dispatch(make_batches(client, 8), label=0))

        options = {"world": [0, 1, 2], "model_id": "v1"}
        with ClientProcess(cluster, [1], launch_id="first", **options) as process:
            with cluster.connect([0, 2], launch_id="first", **options) as client:
                process.start_call(run_empty_dispatch)
                run_step(client)
                process.wait_for_call()
                process.pause()
                cluster.inject_fault("kill", machine=1)
                wait_for_member_count(cluster, 2)
            process.kill()
        cluster.inject_fault("restart", machine=1)
        wait_for_member_count(cluster, 3)
        clients = [
            cleanup.enter_context(cluster.connect(ranks, launch_id="second", **options))
            for ranks in ([0, 2], [1])
        ]
        list(executor.map(run_step, clients))
        status = cluster.get_status()
        assert [job["lost_ranks"] for job in status["jobs"]] == [[0, 1, 2], []]
        assert status["unhosted_experts"] == []
