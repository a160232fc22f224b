"""`down --if-safe` stops a host only on positive evidence about what remains."""

import json

from hosts_support import run_in_parallel
from python_support import wait_until

FOUR_HOSTS = {"a": "z=0 etcd", "b": "z=1 etcd", "c": "z=2 etcd", "d": "z=3"}


def test_safe_stop_waits_until_the_copies_are_counted(create_hosts):
    hosts = create_hosts("--link-latency=100ms", **FOUR_HOSTS)
    hosts.start_all()
    hosts.run_step()
    hosts.run("a", "drain", "--host=d")
    epoch = hosts.get_status()["epoch"]
    hosts.run("d", "fault", "restart", "--machine=3")
    # The epoch that admits the machine has begun, and the counts need several more hops.
    wait_until(lambda: hosts.get_status("d").get("epoch", 0) > epoch)
    assert "stopped 1 processes" in hosts.run("d", "down", "--if-safe").stdout


def test_stalled_member_does_not_make_the_last_one_safe_to_stop(create_hosts):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="etcd")
    hosts.start_all()
    hosts.run("a", "fault", "kill", "--etcd-member=0")
    hosts.run("b", "fault", "pause", "--etcd-member=1")
    hosts.assert_refused("c", "because etcd loses its quorum", "down", "--if-safe")
    hosts.run("b", "fault", "resume", "--etcd-member=1")
    hosts.run_step()


def test_host_that_connects_the_others_is_not_safe_to_stop(create_hosts, tmp_path):
    placement_path = tmp_path / "placement.json"
    placement_path.write_text(
        json.dumps({"physical_to_logical_map": [[0, 1, 2, 3, *[-1] * 4, 4, 5, 6, 7, *[-1] * 4]]})
    )
    options = {"a": "z=0 etcd", "b": "z=1", "c": "z=2", "d": "z=3"}
    hosts = create_hosts(f"--placement={placement_path}", **options)
    hosts.start_all()
    hosts.run("b", "down", "--if-safe")
    wait_until(lambda: hosts.get_status().get("member_count") == 3)
    hosts.assert_refused("d", "connected only through this host", "down", "--if-safe")
    hosts.run_step()


def test_last_host_of_experts_is_not_safe_to_stop_before_workers_connect(create_hosts):
    hosts = create_hosts("--expert-mode=client", **FOUR_HOSTS)
    run_in_parallel(hosts.start, "abcd")
    hosts.assert_refused("d", "experts 6, 7 lose their last host", "down", "--if-safe")


def test_stopped_host_is_not_safe_to_remove(create_hosts):
    hosts = create_hosts("--copies=1", **FOUR_HOSTS)
    hosts.start_all()
    result = hosts.run_step("d")
    hosts.run("d", "down")
    hosts.run("d", "down", "--if-safe")
    hosts.assert_refused("d", "a result's only copy", "down", "--if-safe", "--remove")
    hosts.run("d", "up")
    hosts.assert_stored(*result)
