"""Spares, moves of etcd members, rotations, DNS names and the recovery of etcd."""

import base64
import json
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from history_checker.change_episodes import CHANGE_EPISODES
from history_checker.checker import HistoryChecker
from history_checker.etcd_gateway import post_to_etcd
from history_checker.history import load_history
from history_checker.scenario import Scenario, record_scenario

from hosts_support import Hosts, parse_next_step
from python_support import wait_until


@pytest.fixture
def hosts(tmp_path, start_host, run_hulmesh):
    return Hosts(tmp_path, start_host, run_hulmesh)


def test_promises_hold_through_changes_with_crashes(hulmesh_path, tmp_path):
    kinds = list(CHANGE_EPISODES)
    scenario = Scenario(torus="2x2x2", experts=4, top_k=2, hidden=32, hosts=4, call_timeout=30)
    scenario.seconds, scenario.episodes, scenario.kinds = 600, len(kinds), kinds
    record_scenario(scenario, hulmesh_path, tmp_path)
    checker = HistoryChecker(load_history(tmp_path))
    assert checker.find_violations() == []
    assert checker.counts["faults"] >= len(kinds)


def test_only_a_host_with_a_new_address_writes_a_record_that_all_hosts_read(hosts, tmp_path):
    def list_host_keys():
        start, end = (base64.b64encode(b"hulmesh/deployment/host" + byte) for byte in (b"/", b"0"))
        request = {"key": start.decode(), "range_end": end.decode()}
        entries = post_to_etcd(tmp_path / "a", 0, "/v3/kv/range", request).get("kvs", [])
        return [base64.b64decode(entry["key"]) for entry in entries]

    hosts.start_all()
    # On a running cluster, `up` announces its host before it returns.
    hosts.start_all()
    assert list_host_keys() == []
    hosts.run("c", "down")
    hosts.change_address("c")
    hosts.start("c")
    hosts.wait_until_healthy()
    assert list_host_keys() == [b"hulmesh/deployment/host/2"]


def test_spare_replaces_only_a_stopped_host_which_then_stays_out(hosts, tmp_path):
    hosts.start_all("--retain-steps=20")
    step, batches = hosts.run_step("c")
    hosts.change_address("c")
    (tmp_path / "c").rename(tmp_path / "old_c")
    try:
        process = hosts.start("c", check=False)
        assert process.returncode == 1 and "host c still runs at" in process.stderr
    finally:
        hosts.run("old_c", "down")
    process = hosts.start("c", "--timeout=2", check=False)
    assert process.returncode == 1 and "started with other cluster flags" in process.stderr
    hosts.start("c", "--settings", tmp_path / "a/cluster.json")
    hosts.assert_refused("old_c", "has been replaced by a spare", "up")
    hosts.wait_until_healthy()
    hosts.assert_stored(step, batches)
    hosts.run_step("c")


def test_rotation_locks_out_an_absent_host_until_it_follows(hosts, tmp_path):
    (tmp_path / "keys/authority.key").unlink()  # As in the credentials of version 0.2.0.
    hosts.start_all()
    hosts.run("c", "down")
    hosts.assert_refused("a", "would lose its quorum without member 1", "move-etcd", "--member=1")
    assert "loses its quorum" in hosts.run("a", "move-etcd", "--member=2").stderr
    rotation = ("rotate", "--credentials", tmp_path / "other_keys")
    hosts.assert_times_out("a", "such as b;", *rotation, "--timeout=5")
    assert all("hosts c were absent" in output for output in hosts.rotate("ab", "other_keys"))
    assert hosts.list_accepting_members("keys") == []
    assert hosts.list_accepting_members("other_keys") == [0, 1, 2]

    hosts.run("c", "up", "--no-wait")
    wait_until(lambda: "their credentials differ" in (tmp_path / "c/cluster.log").read_text())
    assert hosts.get_status()["member_count"] == 5
    hosts.run("c", "down")
    hosts.rotate("c", "other_keys")
    hosts.change_address("c")
    hosts.start("c", keys="other_keys")
    hosts.wait_until_healthy()
    hosts.run_step("c")


def test_rotation_has_the_service_manager_restart_a_member(hosts, hulmesh_path, tmp_path):
    hosts.start_all()
    hosts.run("a", "fault", "kill", "--etcd-member=0")
    command = [hulmesh_path, "etcd", "--state-dir", tmp_path / "a", "--member=0"]
    with ThreadPoolExecutor() as executor:
        process = subprocess.Popen(command)
        hosts.wait_until_healthy()
        rotation = executor.submit(hosts.rotate, "abc", "other_keys")
        for _ in range(3):  # One restart for each stage.
            assert process.wait(60) == -signal.SIGKILL
            process = subprocess.Popen(command)
        rotation.result()
    assert process.poll() is None
    assert hosts.list_accepting_members("keys") == []
    hosts.run_step()
    hosts.run("a", "down")
    process.wait()


def test_recovery_keeps_results_that_the_last_member_has_missed(hosts, tmp_path):
    hosts.start_all()
    known_result = hosts.run_step()
    hosts.assert_refused("a", "stop this host", "recover", "--accept-loss")
    hosts.run("a", "fault", "kill", "--etcd-member=0")
    hosts.assert_refused("a", "runs on host b", "recover", "--accept-loss")
    missed_result = hosts.run_step()
    hosts.run_step()  # Its sync also covers the step numbers of the earlier copies.

    # The nodes of host a keep running, and host c is lost entirely.
    hosts.run("b", "down")
    hosts.run("c", "down", "--remove")
    shutil.rmtree(tmp_path / "b/etcd/1/data")
    hosts.assert_refused("b", "no etcd member of this host has data", "recover", "--accept-loss")
    next_step = parse_next_step(hosts.run("a", "recover", "--accept-loss").stdout)
    hosts.start("a", "--no-wait")
    wait_until(lambda: hosts.get_status()["etcd_members"][0]["is_healthy"])
    hosts.change_address("c")
    hosts.start_all()
    hosts.assert_stored(*known_result)
    hosts.assert_stored(*missed_result)
    assert hosts.run_step()[0] == next_step
    assert "recovered from one member" in hosts.run("b", "events").stdout
    steps = json.loads(hosts.run("b", "steps", "--json").stdout)
    assert steps[-1]["step"] == next_step


def test_cluster_restarts_after_all_dns_names_have_new_addresses(hosts, hulmesh_path, tmp_path):
    # Each host gets a mount namespace whose only source of names is `names`.
    script = 'mount --bind "$0/names" /etc/hosts; mount --bind "$0/nss" /etc/nsswitch.conf; "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, tmp_path]
    network = (tmp_path / "hosts").read_text().split()[1].rpartition(".")[0]
    (tmp_path / "nss").write_text("hosts: files\n")
    (tmp_path / "hosts").write_text("".join(f"{name} {name}.invalid\n" for name in "abc"))

    def assign_addresses(first_number):
        lines = (f"{network}.{first_number + i} {name}.invalid\n" for i, name in enumerate("abc"))
        (tmp_path / "names").write_text("".join(lines))

    def start_hosts(make_flags):
        commands = [[hulmesh_path, "up", "--state-dir", tmp_path / name] for name in "abc"]
        processes = [
            subprocess.Popen([*prefix, *command, *make_flags(name)])
            for command, name in zip(commands, "abc", strict=True)
        ]
        assert [process.wait() for process in processes] == [0, 0, 0]
        hosts.wait_until_healthy()

    assign_addresses(1)
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("needs a user namespace")
    flags = ("--torus=2x2x2", "--experts=8", "--hidden=64", f"--host-file={tmp_path}/hosts")
    start_hosts(
        lambda name: (*flags, f"--credentials={tmp_path}/keys", f"--host={name}", "--create")
    )
    result = hosts.run_step()
    for name in "abc":
        hosts.run(name, "down")
    assign_addresses(2)
    start_hosts(lambda name: ())
    assert json.loads((tmp_path / "a/deployment.json").read_text())["host_ips"] == [
        f"{network}.{number}" for number in (2, 3, 4)
    ]
    hosts.assert_stored(*result)
    hosts.run_step("c")
