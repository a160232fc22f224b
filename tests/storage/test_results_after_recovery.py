"""What the cluster says of results after a recovery from an etcd member that has missed entries."""

import os
import shutil
import signal
import time

import pytest

import hulmesh
from hosts_support import run_in_parallel
from python_support import wait_until


def kill_survivor(hosts):
    hosts.run_step()  # Its commit makes the earlier entries durable on the survivor.
    time.sleep(1)
    os.kill(int((hosts.directory / "b/etcd/1/pid").read_text().split()[0]), signal.SIGKILL)


def recover_from_survivor(hosts, first_stopped_hosts=""):
    time.sleep(3)  # The stores write their metadata within 2 s.
    for name in first_stopped_hosts:
        hosts.run(name, "down")
    hosts.stop_all()
    for name in "ac":
        shutil.rmtree(hosts.directory / name / "etcd")
    hosts.run("b", "recover", "--accept-loss")
    hosts.run("b", "up", "--no-wait")
    wait_until(lambda: hosts.get_status("b")["etcd_members"][1]["is_healthy"])
    run_in_parallel(lambda name: hosts.run(name, "up"), "ac")
    wait_until(lambda: hosts.get_status().get("lost_result_count") is not None)


@pytest.mark.parametrize("misses_return", [False, True])
def test_stopped_holders_of_a_missed_step_are_not_safe_to_stop(create_hosts, misses_return):
    options = {name: f"z={index} etcd" for index, name in enumerate("abc")}
    hosts = create_hosts("--replicas=5", **options, d="z=3", e="z=4")
    hosts.start_all()
    if misses_return:
        run_in_parallel(lambda name: hosts.run(name, "down"), "de")
        wait_until(lambda: hosts.get_status().get("member_count") == 3)
    kill_survivor(hosts)
    run_in_parallel(lambda name: hosts.run(name, "up"), "de")
    wait_until(lambda: hosts.get_status().get("member_count") == 5)
    stored = hosts.run_step_with_holders("d", {3, 4})
    # In this order, both holders stay connected to each running machine, so no repair starts.
    recover_from_survivor(hosts, first_stopped_hosts="abc")
    with hulmesh.connect(hosts.directory / "a") as client, pytest.raises(hulmesh.ResultUnreachable):
        client.fetch(stored[0], 3)
    hosts.assert_refused("a", "may have the last copy", "drain", "--host=d")
    run_in_parallel(lambda name: hosts.run(name, "up"), "de")
    hosts.assert_stored(*stored)


def test_result_whose_release_was_missed_is_not_lost(create_hosts):
    hosts = create_hosts()
    hosts.start_all()
    step, _ = hosts.run_step()
    kill_survivor(hosts)
    with hulmesh.connect(hosts.directory / "a") as client:
        client.release(step)
    recover_from_survivor(hosts)
    assert hosts.get_status()["lost_result_count"] == 0
    with hulmesh.connect(hosts.directory / "a") as client, pytest.raises(hulmesh.ResultExpired):
        client.fetch(step, 0)
