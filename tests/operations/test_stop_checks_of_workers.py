"""`down --if-safe` counts only the workers that serve, and each running model by itself."""

import contextlib
import json

import pytest

import hulmesh
from faulty_workers import FaultyExpert, cause_hidden_fault
from hosts_support import run_in_parallel
from python_support import make_batches, run_scaling_expert, wait_until

LAST_HOST = "lose their last host"


def connect_worker(hosts, rank, model_id="v1", expert_fn=run_scaling_expert, **options):
    directory = hosts.directory / "abcd"[rank]
    return hulmesh.connect(directory, [rank], model_id=model_id, expert_fn=expert_fn, **options)


@pytest.mark.parametrize("fault", ["block", "raise", "update", "block_first_call"])
def test_faulty_worker_makes_its_other_replica_the_last_host(create_hosts, fault):
    hosts = create_hosts("--replicas=2", "--expert-mode=client")
    run_in_parallel(hosts.start, hosts.options)
    expert = FaultyExpert()
    with (
        connect_worker(hosts, 0, expert_fn=expert) as worker,
        connect_worker(hosts, 1),
        connect_worker(hosts, 2) as client,
        expert,
    ):
        hosts.wait_until_healthy()
        if fault == "block_first_call":
            expert.fault = "block"
            client.submit(make_batches(client, 64), timeout=100)
            wait_until(lambda: any(job["awaited"] for job in hosts.get_status()["jobs"]))
        else:
            cause_hidden_fault(hosts.get_status, worker, expert, client, fault)
        hosts.assert_refused("b", LAST_HOST, "down", "--if-safe")


@pytest.mark.parametrize("fault", ["block", "raise"])
def test_faulty_worker_can_be_the_last_host(create_hosts, fault):  # OP574
    hosts = create_hosts("--replicas=2", "--expert-mode=client")
    run_in_parallel(hosts.start, hosts.options)
    expert = FaultyExpert()
    with (
        connect_worker(hosts, 0, expert_fn=expert) as worker,
        connect_worker(hosts, 2) as client,
        expert,
    ):
        with connect_worker(hosts, 1):
            hosts.wait_until_healthy()
            cause_hidden_fault(hosts.get_status, worker, expert, client, fault)
        wait_until(lambda: hosts.get_status()["absent_workers"] == [0, 1])
        hosts.assert_refused("a", LAST_HOST, "down", "--if-safe")


def test_model_with_fewer_experts_keeps_its_last_hosts(create_hosts, tmp_path):
    slots = [*range(8), 0, 1, -1, -1, 2, 3, -1, -1]
    (tmp_path / "placement.json").write_text(json.dumps({"physical_to_logical_map": [slots]}))
    flags = ("--expert-mode=client", f"--placement={tmp_path}/placement.json")
    hosts = create_hosts(*flags, a="z=0 etcd", b="z=1 etcd", c="z=2 etcd", d="z=3")
    run_in_parallel(hosts.start, hosts.options)
    with contextlib.ExitStack() as stack:
        workers = [
            stack.enter_context(connect_worker(hosts, rank, model_id, durable=False))
            for rank, model_id in enumerate(["large", "large", "small", "small"])
        ]
        rows, expert_ids, weights = make_batches(workers[2], 64)[2]
        expert_ids[:] = [0, 3]
        workers[2].exchange({2: (rows, expert_ids, weights)})
        hosts.wait_until_healthy()
        hosts.assert_refused("d", f"experts 2, 3 {LAST_HOST}", "down", "--if-safe")
        workers[3].close()
        wait_until(lambda: hosts.get_status()["unhosted_experts"] == [2, 3])
