"""Each stage of a rotation has a way to the cluster's current credentials."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from hosts_support import run_in_parallel
from python_support import wait_until


def make_rotation(hosts, keys, timeout=60):
    return "rotate", "--credentials", hosts.directory / keys, f"--timeout={timeout}"


def interrupt_rotation(hosts, name, keys):
    """Leaves the host in the stage in which it also accepts `keys`."""

    def enter_first_stage():
        hosts.assert_refused(name, "after 1 s", *make_rotation(hosts, keys, 1))
        return (hosts.directory / name / "credentials.alternate").exists()

    wait_until(enter_first_stage)


def test_host_follows_the_cluster_after_a_rotation_to_other_credentials(
    create_hosts, run_hulmesh, tmp_path
):
    hosts = create_hosts("--replicas=2", a="z=0 etcd", b="z=1", c="z=2")
    hosts.start_all()
    for name in ("wrong_keys", "new_keys", "unused_keys"):
        run_hulmesh("credentials", "--output", tmp_path / name)
    hosts.run("c", "down")

    interrupt_rotation(hosts, "c", "wrong_keys")
    hosts.rotate("ab", "new_keys")
    hosts.assert_refused("c", "is unfinished; run", *make_rotation(hosts, "unused_keys", 1))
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
    wait_until(lambda: "their credentials differ" in (tmp_path / "b/cluster.log").read_text())
    time.sleep(2)  # An epoch would admit both by then.
    assert hosts.get_status()["dead_machines"] == [3, 4]


def test_rotation_back_fails_while_an_absent_host_accepts_both_credentials(hosts):
    interrupt_rotation(hosts, "b", "new_keys")
    for name in "bc":
        hosts.run(name, "down")
    hosts.assert_refused("a", "hosts b still accept", *make_rotation(hosts, "keys"))
    hosts.run("a", *make_rotation(hosts, "keys"), "--ignore-host=b")
    hosts.rotate("b", "keys")
    assert "hosts c were absent" in hosts.rotate("a", "keys")[0]


def test_late_host_never_accepts_both_credentials(hosts, tmp_path):
    hosts.run("c", "down")
    hosts.rotate("ab", "new_keys")
    token_path = tmp_path / "c/credentials/dashboard.token"
    token_path.write_text("token")
    assert hosts.rotate("c", "new_keys")[0].startswith("this host has deleted the old credentials")
    assert [path.name for path in tmp_path.glob("c/credentials*")] == ["credentials"]
    assert token_path.read_text() == "token"
    hosts.run("c", "up")
    hosts.run_step("c")


@pytest.mark.parametrize("live_hosts", ["abcd", "abc"])
def test_two_live_hosts_can_abandon_a_rotation(create_hosts, tmp_path, live_hosts):
    hosts = create_hosts("--replicas=4", a="z=0 etcd", b="z=1", c="z=2", d="z=3")
    hosts.start_all()
    hosts.create_credentials("new_keys")
    hosts.create_credentials("next_keys")
    if "d" not in live_hosts:
        hosts.run("d", "down")
    hosts.rotate(live_hosts, "new_keys")
    for name in "bc":
        interrupt_rotation(hosts, name, "next_keys")
    hosts.rotate(live_hosts, "new_keys")
    assert list(tmp_path.glob("*/credentials.alternate")) == []
    hosts.run_step("c")


def test_first_rotation_can_be_abandoned_before_the_etcd_host_has_begun(hosts, tmp_path):
    interrupt_rotation(hosts, "b", "new_keys")
    # Host b writes no barrier before its own timeout, which is later than that of host a.
    timeouts = {"a": 30, "b": 60, "c": 60}
    run_in_parallel(
        lambda name: hosts.run(name, *make_rotation(hosts, "keys", timeouts[name])), "abc"
    )
    assert list(tmp_path.glob("*/credentials.alternate")) == []
    hosts.run_step("b")


def test_resumed_rotation_waits_for_an_etcd_host_that_has_abandoned_it(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=4", a="z=0 etcd", b="z=1 etcd", c="z=2 etcd", d="z=3")
    hosts.start_all()
    hosts.create_credentials("new_keys")
    hosts.create_credentials("next_keys")
    hosts.rotate("abcd", "new_keys")

    def record_first_stage(name, lagging_hosts):
        process = hosts.run(name, *make_rotation(hosts, "next_keys", 2), check=False)
        return f"such as {lagging_hosts};" in process.stderr

    def delete_alternate():
        hosts.assert_refused("c", "after 1 s", *make_rotation(hosts, "new_keys", 1))
        return not (tmp_path / "c/credentials.alternate").exists()

    wait_until(lambda: record_first_stage("a", "b, c, d"))
    wait_until(lambda: record_first_stage("b", "c, d"))
    wait_until(lambda: record_first_stage("c", "d"))
    wait_until(delete_alternate)
    hosts.assert_refused("d", "1 hosts, such as c;", *make_rotation(hosts, "next_keys", 5))
    hosts.rotate("abcd", "next_keys")
    hosts.run_step("c")
