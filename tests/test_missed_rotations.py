"""Each stage of a rotation has a way to the cluster's current credentials."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from python_support import wait_until


def test_host_follows_the_cluster_after_a_rotation_to_other_credentials(
    create_hosts, run_hulmesh, tmp_path
):
    hosts = create_hosts("--replicas=2", a="z=0 etcd", b="z=1", c="z=2")
    hosts.start_all()
    for name in ("wrong_keys", "new_keys", "unused_keys"):
        run_hulmesh("credentials", "--output", tmp_path / name)
    hosts.run("c", "down")
    hosts.rotate("ab", "new_keys")

    def make_rotation(name):
        return "rotate", "--credentials", tmp_path / name, "--timeout=1"

    hosts.assert_refused("c", "unfinished after 1 s", *make_rotation("wrong_keys"))
    hosts.assert_refused("c", "is unfinished; run", *make_rotation("unused_keys"))
    hosts.rotate("c", "new_keys")
    hosts.run("c", "up")
    hosts.wait_until_healthy()
    hosts.run_step("c")


def test_repeated_rotation_starts_the_member_that_it_had_stopped(
    create_hosts, run_hulmesh, tmp_path
):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    run_hulmesh("credentials", "--output", tmp_path / "new_keys")
    # The restart fails between the stop of member 0 and its start, which cannot open the log.
    log_path = tmp_path / "a/etcd/0/etcd.log"
    log_path.unlink()
    log_path.mkdir()
    hosts.assert_refused("a", str(log_path), "rotate", "--credentials", tmp_path / "new_keys")
    log_path.rmdir()
    hosts.run("a", "rotate", "--credentials", tmp_path / "new_keys", "--timeout=60")
    assert hosts.list_accepting_members("new_keys") == [0, 1, 2]


def test_host_that_resumes_after_a_rotation_stays_out(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2", a="z=0 etcd", b="z=1", c="z=2")
    hosts.start_all()
    hosts.create_credentials("new_keys")
    hosts.run("c", "fault", "pause", "--machine=2")
    wait_until(lambda: hosts.get_status().get("member_count") == 2)
    hosts.rotate("ab", "new_keys")
    hosts.run("c", "fault", "resume", "--machine=2")
    wait_until(lambda: "their credentials differ" in (tmp_path / "c/cluster.log").read_text())
    time.sleep(2)  # An epoch would admit it by then.
    assert hosts.get_status()["dead_machines"] == [2]


@pytest.fixture
def hosts(create_hosts):
    hosts = create_hosts("--torus=1x1x5", "--replicas=5", a="z=0-2 etcd", b="z=3", c="z=4")
    hosts.start_all()
    hosts.create_credentials("new_keys")
    return hosts


def inject_neighbor_faults(hosts, kind):
    for name, machine in (("b", 3), ("c", 4)):
        hosts.run(name, "fault", kind, f"--machine={machine}")


def test_old_credentials_do_not_return_with_a_neighbor_that_rotates_late(hosts, tmp_path):
    inject_neighbor_faults(hosts, "pause")
    wait_until(lambda: hosts.get_status().get("member_count") == 3)
    hosts.rotate("a", "new_keys")
    inject_neighbor_faults(hosts, "resume")
    hosts.assert_refused("b", "`hulmesh down`", "rotate", "--credentials", tmp_path / "new_keys")
    hosts.create_credentials("next_keys")
    with ThreadPoolExecutor() as executor:
        rotation = executor.submit(hosts.rotate, "a", "next_keys")
        arguments = ("rotate", "--credentials", tmp_path / "next_keys")
        hosts.assert_refused("b", "`hulmesh down`", *arguments)
        rotation.result()
    hosts.run("b", "down")
    hosts.rotate("b", "next_keys")
    hosts.run("b", "up")
    hosts.run_step("b")
    time.sleep(2)  # An epoch would admit host c by then.
    assert hosts.get_status()["dead_machines"] == [4]


def test_rotation_fails_while_an_absent_host_accepts_both_credentials(
    hosts, hulmesh_path, tmp_path
):
    rotation = ("rotate", "--credentials", tmp_path / "new_keys")
    command = [hulmesh_path, *rotation, "--state-dir", tmp_path / "b"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            assert process.stdout.readline() == "this host accepts the new credentials\n"
            process.send_signal(signal.SIGSTOP)
            inject_neighbor_faults(hosts, "pause")
            wait_until(lambda: hosts.get_status().get("member_count") == 3)
            hosts.assert_refused("a", "hosts b still accept the old", *rotation)
            hosts.assert_refused("a", "--ignore-host=x", *rotation, "--ignore-host=x")
            hosts.run("a", *rotation, "--ignore-host=b")
            process.send_signal(signal.SIGCONT)
            assert "`hulmesh down`" in process.communicate(timeout=60)[0]
            assert process.returncode == 1
        finally:
            process.kill()
    hosts.run("b", "down")
    hosts.run("c", "fault", "resume", "--machine=4")
    hosts.rotate("b", "new_keys")
    hosts.run("b", "up")
    assert "hosts c were absent" in hosts.rotate("a", "new_keys")[0]
    time.sleep(2)  # An epoch would admit host c by then.
    assert hosts.get_status()["dead_machines"] == [4]


@pytest.mark.xfail(reason="OP117", raises=pytest.fail.Exception, strict=True)
def test_old_credentials_do_not_return_with_a_host_whose_stage_is_unrecorded(hosts, tmp_path):
    for name in "bca":
        hosts.run(name, "down")
    rotation = ("rotate", "--credentials", tmp_path / "new_keys")
    hosts.assert_refused("b", "unfinished after 1 s", *rotation, "--timeout=1")
    hosts.run("a", "up", "--no-wait")
    wait_until(lambda: hosts.get_status().get("member_count") == 3)
    hosts.run("a", *rotation)
    for name in "bc":
        hosts.run(name, "up", "--no-wait", check=False)
    with pytest.raises(AssertionError):
        wait_until(lambda: hosts.get_status().get("member_count") == 5)


@pytest.mark.xfail(reason="OP120", raises=AssertionError, strict=False)
def test_two_live_hosts_can_abandon_a_rotation(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2", a="z=0 etcd", b="z=1", c="z=2")
    hosts.start_all()
    hosts.create_credentials("new_keys")
    hosts.create_credentials("next_keys")
    hosts.rotate("abc", "new_keys")
    for name in "bc":
        arguments = ("rotate", "--credentials", tmp_path / "next_keys", "--timeout=2")
        hosts.assert_refused(name, "unfinished", *arguments)
    hosts.rotate("abc", "new_keys")
    hosts.run_step("c")
