"""A placement change waits for the open dispatch of a slow client, but not of a paused one."""

import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from python_support import (
    assert_results_equal,
    combine_slot_terms,
    compute_slot_terms,
    list_expert_sets,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)

PLACEMENTS = [[0, 1, 2, 3, -1, -1, -1, -1], [2, 3, 0, 1, -1, -1, -1, -1]]
WORKER_OPTIONS = {"expert_fn": run_scaling_expert, "load_fn": lambda *_: None}
DISPATCH_SCRIPT = f"""
import sys
sys.path = {sys.path!r}
import hulmesh
from python_support import combine_slot_terms, make_batches

rank, token_count = map(int, sys.argv[2:])
with hulmesh.connect(sys.argv[1], [rank], world=range(3), model_id="model") as client:
    combine_slot_terms(client, client.dispatch({{}}, label=0))
    handle = client.dispatch(make_batches(client, token_count), timeout=5, label=0)
    print("dispatched", flush=True)
    sys.stdin.read()
    try:
        combine_slot_terms(client, handle)
    except hulmesh.StepFailed as error:
        print(error.reason.name)
"""
PAUSING_WORKER_SCRIPT = f"""
import os, signal, sys
sys.path = {sys.path!r}
import hulmesh
from python_support import run_scaling_expert

def load_experts(rank, experts):
    if len(experts[0]) > 0:
        os.write(1, b"loading\\n")
        signal.raise_signal(signal.SIGSTOP)

with hulmesh.connect(
    sys.argv[1], [2, 3], expert_fn=run_scaling_expert, load_fn=load_experts, model_id="model"
):
    print("connected", flush=True)
    sys.stdin.read()
"""


@pytest.fixture
def cluster():
    with start_small_cluster(
        "2x2x1",
        experts=4,
        top_k=2,
        placement=PLACEMENTS[0],
        expert_mode="client",
        allow_faults=True,
    ) as cluster:
        yield cluster


def list_blocked_changes(cluster):
    problems = cluster.get_status()["problems"]
    return [problem["message"] for problem in problems if problem["kind"] == "blocked_placement"]


@pytest.mark.parametrize("has_combined", [False, True])
def test_dispatch_of_a_paused_client_fails_and_blocks_no_later_change(cluster, has_combined):
    """With `has_combined`, only the live client has tokens, and it waits in its combine."""
    ranks, peer_arguments = ([0, 2], ["1", "0"]) if has_combined else ([0, 1], ["2", "30"])
    command = [sys.executable, "-c", DISPATCH_SCRIPT, cluster.state_dir, *peer_arguments]
    with (
        ThreadPoolExecutor() as executor,
        cluster.connect(ranks, world=range(3), **WORKER_OPTIONS) as client,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as peer,
    ):
        try:
            combine_slot_terms(client, client.dispatch({}, label=0))
            handle = client.dispatch(
                make_batches(client, 30) if has_combined else {}, timeout=5, label=0
            )
            assert len(handle[0].x) > 0 and peer.stdout.readline() == "dispatched\n"
            peer.send_signal(signal.SIGSTOP)
            if has_combined:
                terms = {rank: compute_slot_terms(each) for rank, each in handle.items()}
                executor.submit(client.combine, terms, handle, timeout=100)
            client.apply_placement(PLACEMENTS[1])
            client.apply_placement(PLACEMENTS[0], timeout=20)
            assert cluster.get_status()["placement_version"] == 2
            peer.send_signal(signal.SIGCONT)
            assert peer.communicate(timeout=30)[0] == "TIMEOUT\n"
        finally:
            peer.kill()


@pytest.mark.parametrize("options", [WORKER_OPTIONS, {}], ids=["heartbeats", "no_heartbeats"])
def test_slow_dispatch_commits_and_status_names_its_ranks(cluster, options):
    cluster.inject_fault("pause", machine=3)
    wait_for_member_count(cluster, 3)
    with cluster.connect(**options) as client:
        batches = {0: make_batches(client, 30)[0]}
        combine_slot_terms(client, client.dispatch(batches))
        handle = client.dispatch(batches, timeout=5)
        client.apply_placement(PLACEMENTS[1])
        [message] = wait_until(lambda: list_blocked_changes(cluster))
        assert message.endswith("tokens of ranks 0, which any rank of their jobs can delay")
        assert_results_equal(
            combine_slot_terms(client, handle), batches, expert_fn=run_scaling_expert
        )
        wait_until(lambda: cluster.get_status()["placement_wait"] is None)


def test_status_names_the_worker_whose_load_blocks_a_change(cluster):
    may_load = threading.Event()

    def load_experts(rank, experts):
        if 2 in experts[0]:
            may_load.wait(60)

    with (
        cluster.connect([0], expert_fn=run_scaling_expert, load_fn=load_experts) as client,
        ThreadPoolExecutor() as executor,
    ):
        change = executor.submit(client.apply_placement, PLACEMENTS[1])
        [message] = wait_until(lambda: list_blocked_changes(cluster))
        may_load.set()
        assert message.endswith("for the workers of ranks 0")
        change.result()
        assert list_blocked_changes(cluster) == []


@pytest.mark.parametrize("has_open_handle", [False, True])  # PL81
def test_rebalancer_repairs_two_deaths_in_a_row(has_open_handle):
    flags = {"rebalance_slots": 32, "expert_mode": "client", "allow_faults": True}
    with (
        start_small_cluster(**flags) as cluster,
        cluster.connect(drop_fn=lambda *_: None, **WORKER_OPTIONS) as worker,
        cluster.connect([2]) as client,
    ):
        batches = make_batches(client, 100)
        client.exchange(batches)
        handle = worker.dispatch({0: batches[2]}, allow_refused=True)
        if not has_open_handle:
            combine_slot_terms(worker, handle)
        try:
            for machine in (7, 6):
                cluster.inject_fault("kill", machine=machine)
                wait_for_member_count(cluster, machine)
                wait_until(
                    lambda: not client.exchange(batches, allow_refused=True)[2].refused.any(),
                    timeout=60,
                )
            assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)
        finally:
            worker.close(wait=False)


@pytest.mark.xfail(reason="is fixed, but depends on the host's speed", run=False)
def test_repair_does_not_wait_for_a_worker_that_is_paused_in_its_load():
    flags = {"experts": 4, "top_k": 2, "rebalance_slots": 4, "expert_mode": "client"}
    with (
        start_small_cluster("2x2x1", placement=PLACEMENTS[0], **flags) as cluster,
        subprocess.Popen(
            [sys.executable, "-c", PAUSING_WORKER_SCRIPT, cluster.state_dir],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as worker,
    ):
        try:
            assert worker.stdout.readline() == "connected\n"
            with cluster.connect([0], **WORKER_OPTIONS) as client:
                batches = make_batches(client, 30)

                def has_refusals():
                    return client.exchange(batches, allow_refused=True)[0].refused.any()

                assert has_refusals() and worker.stdout.readline() == "loading\n"
                wait_until(lambda: not has_refusals(), timeout=8)
        finally:
            worker.kill()


def test_exclude_dead_does_not_wait_for_an_open_handle(run_hulmesh):  # PL81
    held_experts = [set() for _ in range(4)]
    options = {
        "expert_fn": run_scaling_expert,
        "load_fn": lambda rank, experts: held_experts[rank].update(experts[0]),
        "drop_fn": lambda rank, experts: held_experts[rank].difference_update(experts[0]),
    }
    flags = {"experts": 4, "top_k": 2, "layers": 1, "expert_mode": "client", "allow_faults": True}
    with (
        start_small_cluster("2x2x1", placement=PLACEMENTS[0], **flags) as cluster,
        cluster.connect(expert_slot_count=4, **options) as worker,
        cluster.connect([2]) as client,
    ):
        batches = {0: make_batches(worker, 30)[0]}
        handle = worker.dispatch(batches)
        worker.apply_placement([[1, 0, 2, 3]])
        cluster.inject_fault("kill", machine=3)
        wait_for_member_count(cluster, 3)
        run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        other_batches = make_batches(client, 30)
        results = client.exchange(other_batches)
        assert_results_equal(results, other_batches, expert_fn=run_scaling_expert)
        assert held_experts[0] >= {0, 1} and held_experts[1] >= {2, 3}
        assert_results_equal(
            combine_slot_terms(worker, handle), batches, expert_fn=run_scaling_expert
        )
        wait_until(lambda: held_experts[:3] == list_expert_sets(client)[:3])


def test_repair_does_not_wait_for_a_blocked_load(run_hulmesh):  # PL81
    is_armed, is_loading, may_load = threading.Event(), threading.Event(), threading.Event()

    def load_experts(rank, experts):
        if is_armed.is_set() and rank == 1:
            is_loading.set()
            may_load.wait(120)

    flags = {"experts": 3, "top_k": 1, "layers": 1, "expert_mode": "client", "allow_faults": True}
    options = {"expert_fn": run_scaling_expert, "load_fn": load_experts, "model_id": "model"}
    with (
        start_small_cluster(
            "4x1x1", placement=[0, -1, 1, 2], rebalance_slots=3, **flags
        ) as cluster,
        cluster.connect([0, 1], **options),
        cluster.connect([2], expert_fn=run_scaling_expert, model_id="model"),
        cluster.connect([3], expert_fn=run_scaling_expert, model_id="model") as worker,
        cluster.connect([0]) as client,
        ThreadPoolExecutor() as executor,
    ):
        is_armed.set()
        try:
            drain = executor.submit(
                run_hulmesh, "drain", "--state-dir", cluster.state_dir, "--machines=2"
            )
            assert is_loading.wait(60)
            worker.close()
            batches = make_batches(client, 30)
            wait_until(lambda: not client.exchange(batches, allow_refused=True)[0].refused.any())
            assert not drain.done()
        finally:
            may_load.set()
        drain.result()


def test_repair_names_the_experts_of_an_open_handle_to_placement_fn(run_hulmesh):  # PL1060
    latest_experts = {}
    options = {
        "expert_fn": run_scaling_expert,
        "placement_fn": lambda rank, experts: latest_experts.update({rank: set(experts[0])}),
    }
    flags = {"experts": 4, "top_k": 2, "layers": 1, "expert_mode": "client", "allow_faults": True}
    with (
        start_small_cluster("2x2x1", placement=[0, 1, 2, 3], **flags) as cluster,
        cluster.connect(**options) as worker,
    ):
        handle = worker.dispatch({0: make_batches(worker, 30)[0]}, allow_refused=True)
        worker.apply_placement([[1, 0, 2, 3]])
        cluster.inject_fault("kill", machine=3)
        wait_for_member_count(cluster, 3)
        run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        combine_slot_terms(worker, handle)
        assert latest_experts[0] >= {0, 1} and latest_experts[1] >= {0, 1}
