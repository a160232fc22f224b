"""No step is acknowledged with all copies on one of several hosts, or in one of several racks."""

import os
import signal

import pytest

import hulmesh
from hosts_support import run_in_parallel
from python_support import (
    assert_refuses_only,
    assert_results_equal,
    make_batches,
    run_scaling_expert,
    wait_until,
)

TWO_HOSTS = {"a": "z=0-1 etcd", "b": "z=2-3 etcd", "c": "etcd"}
TWO_RACKS = {"a": "z=0 etcd rack=1", "c": "z=1 etcd rack=1", "b": "z=2-3 etcd rack=2"}


def signal_nodes(hosts, name, signal_number):
    for path in (hosts.directory / name).glob("machines/*/pid"):
        os.kill(int(path.read_text().split()[0]), signal_number)


def wait_for_members(hosts, member_count):
    wait_until(lambda: hosts.get_status().get("member_count") == member_count)


def test_step_waits_for_a_stalled_host(create_hosts):
    hosts = create_hosts("--replicas=4", torus="1x1x4", **TWO_HOSTS)
    hosts.start_all()
    with hulmesh.connect(hosts.directory / "a", [0]) as client:
        batches = make_batches(client, 5)
        client.exchange(batches)
        signal_nodes(hosts, "b", signal.SIGSTOP)
        try:
            wait_for_members(hosts, 2)
            step = client.submit(batches)
            wait_until(lambda: step.done() or "second host" in str(hosts.get_status()["jobs"]))
            assert not step.done()
        finally:
            signal_nodes(hosts, "b", signal.SIGCONT)
        result = step.result()
    assert_results_equal(result, batches)
    signal_nodes(hosts, "a", signal.SIGKILL)
    with hulmesh.connect(hosts.directory / "b") as client:
        assert_results_equal({0: client.fetch(result.step, 0)}, batches)


@pytest.mark.parametrize(("options", "domain"), [(TWO_HOSTS, "host"), (TWO_RACKS, "rack")])
def test_steps_fail_until_the_dead_domain_is_drained(create_hosts, options, domain):
    hosts = create_hosts("--replicas=4", torus="1x1x4", **options)
    hosts.start_all()
    hosts.assert_refused("b", "one rack or host remains", "down", "--if-safe")
    hosts.run("b", "down")
    wait_for_members(hosts, 2)
    with hulmesh.connect(hosts.directory / "a", [0]) as client:
        batches = make_batches(client, 5)
        with pytest.raises(hulmesh.StepFailed, match=f"second {domain}.*hulmesh drain") as failure:
            client.exchange(batches, timeout=4 if domain == "rack" else 60)
        assert failure.value.reason == hulmesh.FailureReason.TOO_FEW_MACHINES
        hosts.run("a", "drain", "--host=b")
        assert_results_equal(client.exchange(batches), batches)


def test_drain_leaves_no_single_host_beside_a_dead_one(create_hosts):
    options = {"a": "z=0-1 etcd", "b": "z=2 etcd", "c": "z=3 etcd"}
    hosts = create_hosts("--replicas=4", torus="1x1x4", **options)
    hosts.start_all()
    hosts.run("c", "down")
    wait_for_members(hosts, 3)
    hosts.assert_refused("a", "no durable step could commit", "drain", "--machines=2")
    hosts.assert_stored(*hosts.run_step("a"))


def test_dead_host_stays_drained_although_its_experts_cannot_move(create_hosts):
    hosts = create_hosts("--expert-mode=client", torus="1x1x4", **TWO_HOSTS)
    run_in_parallel(hosts.start, TWO_HOSTS)
    hosts.run("b", "down")
    wait_for_members(hosts, 2)
    with hulmesh.connect(hosts.directory / "a", [0, 1], expert_fn=run_scaling_expert) as client:
        wait_until(lambda: not hosts.get_status()["absent_workers"])
        hosts.assert_refused("a", "are drained, but not safe to stop", "drain", "--host=b")
        batches = make_batches(client, 50)
        experts = hosts.get_status()["unhosted_experts"]
        result = client.exchange(batches, allow_refused=True)
        assert_refuses_only(result[0], batches[0], experts, run_scaling_expert)


@pytest.mark.xfail(strict=True, raises=hulmesh.StepFailed, reason="ST820: P3 and P4 conflict")
def test_death_of_the_only_machine_of_the_second_host_fails_no_step(create_hosts):
    hosts = create_hosts("--replicas=3", torus="1x1x3", a="z=0-1 etcd", b="z=2")
    hosts.start_all()
    signal_nodes(hosts, "b", signal.SIGKILL)
    wait_for_members(hosts, 2)
    with hulmesh.connect(hosts.directory / "a", [0]) as client:
        client.exchange(make_batches(client, 5), timeout=60)
