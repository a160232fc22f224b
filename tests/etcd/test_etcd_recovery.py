"""After `recover`, all etcd members continue one history."""

import json
import shutil
import signal
import subprocess
import time

import pytest

import hulmesh
from hosts_support import MIN_RECOVERED_STEP, parse_next_step, run_in_parallel
from python_support import wait_until


def test_new_members_get_the_last_transaction_of_the_survivor(create_hosts, tmp_path):
    hosts = create_hosts()
    hosts.start_all()
    members = hosts.get_status()["etcd_members"]
    survivor = next(member for member in members if not member["is_leader"])
    others = [member for member in members if member is not survivor]
    # A follower writes the commit index of an entry to its log only with the next entry.
    hosts.post_to_etcd(survivor["member"], "kv/put", {"key": "a2V5", "value": "a2V5"})
    for member in others:
        hosts.run(member["host"], "fault", "kill", "--etcd-member", member["member"])
    time.sleep(0.5)  # etcd writes its database every 0.1 s.
    hosts.stop_all()
    for member in others:
        shutil.rmtree(tmp_path / member["host"] / f"etcd/{member['member']}/data")
    hosts.run(survivor["host"], "recover", "--accept-loss")
    hosts.start_all()

    def read_database(member):
        response = hosts.post_to_etcd(member, "kv/range", {"key": "AA==", "range_end": "AA=="})
        return response["header"]["revision"], response["kvs"]

    wait_until(lambda: read_database(0) == read_database(1) == read_database(2))


def test_recovered_member_spares_the_commits_of_old_members(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2")
    hosts.start_all()
    hosts.stop_all()
    hosts.run("a", "recover", "--accept-loss")
    run_in_parallel(lambda name: hosts.run(name, "up"), "bc")
    step, batches = hosts.run_step("b")
    hosts.assert_refused("a", f"delete {tmp_path}/a/etcd/0/data to rejoin", "up")
    shutil.rmtree(tmp_path / "a/etcd/0/data")
    hosts.run("a", "up")
    hosts.wait_until_healthy()
    hosts.assert_stored(step, batches)
    assert hosts.run_step()[0] == step + 1


def test_recovered_member_that_has_seen_old_members_stays_out_after_they_stop(
    create_hosts, tmp_path
):
    hosts = create_hosts("--replicas=2")
    hosts.start_all()
    hosts.stop_all()
    hosts.run("a", "recover", "--accept-loss")
    run_in_parallel(lambda name: hosts.run(name, "up"), "bc")
    hosts.run_step("b")
    cause = "has run with its data from before"
    hosts.assert_refused("a", cause, "etcd", "--member=0")
    hosts.stop_all()
    process = hosts.run("a", "etcd", "--member=0", check=False, timeout=60)
    assert process.returncode == 1 and cause in process.stderr
    assert "stop that one, keep its data" in process.stderr
    for path in ("b/etcd/1/data", "c/etcd/2/data"):
        shutil.rmtree(tmp_path / path)
    hosts.run("a", "recover", "--accept-loss")
    hosts.start_all()
    assert hosts.run_step()[0] >= MIN_RECOVERED_STEP


@pytest.mark.parametrize("is_supervised", [False, True])
def test_removed_members_form_no_quorum_while_the_recovered_one_is_down(
    create_hosts, is_supervised
):
    hosts = create_hosts("--replicas=2")
    hosts.start_all()
    hosts.stop_all()
    hosts.run("a", "recover", "--accept-loss")
    hosts.run("a", "up", "--no-wait")
    wait_until(lambda: hosts.get_status()["etcd_members"][0]["is_leader"])

    def is_refused(name):
        command = ("etcd", f"--member={'abc'.index(name)}") if is_supervised else ("up",)
        process = hosts.run(name, *command, check=False, timeout=100)
        return "etcd has removed it" in process.stderr

    for name in "bc":
        wait_until(lambda name=name: is_refused(name))  # A service manager repeats the start too.
    hosts.stop_all()
    assert run_in_parallel(is_refused, "bc") == [True, True]


def test_killed_recovery_can_be_repeated(create_hosts, hulmesh_path, tmp_path):
    hosts = create_hosts()
    hosts.start_all()
    hosts.stop_all()
    command = [hulmesh_path, "recover", "--state-dir", tmp_path / "a", "--accept-loss"]
    with subprocess.Popen(command) as process:
        socket_path = tmp_path / "a/etcd/0/data/recovery/etcd/0/client:0"
        while not socket_path.exists() and process.poll() is None:
            time.sleep(0.001)
        process.send_signal(signal.SIGKILL)
    output = hosts.run("a", "recover", "--accept-loss").stdout
    assert parse_next_step(output) >= MIN_RECOVERED_STEP


def test_member_that_missed_a_recovery_reuses_no_step_number(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=3")
    hosts.start_all()
    hosts.stop_all()
    shutil.rmtree(tmp_path / "b/etcd/1/data")
    hosts.run("a", "recover", "--accept-loss")  # Host c is down, and keeps its data.
    run_in_parallel(lambda name: hosts.run(name, "up"), "ab")
    wait_until(lambda: hosts.get_status().get("member_count") == 2)
    step, batches = hosts.run_step()
    hosts.run_step()  # Its sync also covers the step numbers of the earlier copies.
    hosts.stop_all()
    for path in ("a/etcd/0/data", "b/etcd/1/data"):
        shutil.rmtree(tmp_path / path)
    next_step = parse_next_step(hosts.run("c", "recover", "--accept-loss").stdout)
    assert next_step > step + 1
    hosts.start_all()
    hosts.assert_stored(step, batches)
    assert hosts.run_step()[0] == next_step


def test_status_does_not_count_the_skipped_step_numbers(create_hosts, tmp_path):
    hosts = create_hosts()
    hosts.start_all()
    hosts.stop_all()
    for path in ("b/etcd/1/data", "c/etcd/2/data"):
        shutil.rmtree(tmp_path / path)
    hosts.run("a", "recover", "--accept-loss")
    hosts.start_all()
    step, _ = hosts.run_step()
    status = hosts.get_status()
    assert (status["decided_step_count"], status["skipped_step_count"]) == (1, step)


def test_hosts_start_although_the_survivor_missed_a_change_of_settings(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="etcd")
    hosts.start_all()
    request = {"key": "aHVsbWVzaC9zZXR0aW5ncw=="}  # "hulmesh/settings"
    wait_until(lambda: "kvs" in hosts.post_to_etcd(2, "kv/range", request))
    hosts.run_step()  # Its commit makes the record durable on the survivor.
    hosts.stop_all()
    run_in_parallel(lambda name: hosts.run(name, "up", "--link-rate=1Gbit"), "ab")
    wait_until(
        lambda: not any(hosts.read_deployment(name)["explicit_setting_keys"] for name in "ab")
    )
    hosts.stop_all()
    for path in ("a/etcd/0/data", "b/etcd/1/data"):
        shutil.rmtree(tmp_path / path)
    hosts.run("c", "recover", "--accept-loss")
    run_in_parallel(lambda name: hosts.run(name, "up", "--timeout=60"), "abc")
    hosts.run_step()
    assert hosts.get_status()["link_rate"] == "1Gbit"


def test_directories_from_backups_do_not_lower_the_retention(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="etcd")
    hosts.start_all()
    wait_until(
        lambda: not any(hosts.read_deployment(name)["has_unchecked_settings"] for name in "ab")
    )
    hosts.stop_all()
    backup = {path: path.read_bytes() for path in tmp_path.glob("[ab]/*.json")}
    run_in_parallel(lambda name: hosts.run(name, "up", "--retain-steps=1000"), "abc")
    results = [hosts.run_step() for _ in range(20)]
    hosts.stop_all()
    for path, content in backup.items():
        path.write_bytes(content)
    for path in ("a/etcd/0/data", "b/etcd/1/data"):
        shutil.rmtree(tmp_path / path)
    hosts.run("c", "recover", "--accept-loss")
    run_in_parallel(lambda name: hosts.run(name, "up", "--no-wait"), "abc")
    logs = [tmp_path / name / "cluster.log" for name in "ab"]
    wait_until(lambda: any("differ in retained_step_count;" in log.read_text() for log in logs))
    wait_until(lambda: all(member["is_healthy"] for member in hosts.get_status()["etcd_members"]))
    hosts.stop_all()
    run_in_parallel(lambda name: hosts.run(name, "up", "--retain-steps=1000"), "abc")
    for result in results:
        hosts.assert_stored(*result)


def test_status_counts_the_results_that_were_lost_before_a_recovery(create_hosts, tmp_path):
    hosts = create_hosts("--copies=1")
    hosts.start_all()
    hosts.run_step("b")
    hosts.run_step()  # Its commit makes the first one durable on the survivor.
    hosts.stop_all()
    for path in ("b/machines/1/data", "b/etcd/1/data", "c/etcd/2/data"):
        shutil.rmtree(tmp_path / path)
    hosts.run("a", "recover", "--accept-loss")
    run_in_parallel(hosts.start, "abc")
    wait_until(lambda: hosts.get_status().get("lost_result_count") is not None)
    assert hosts.get_status()["lost_result_count"] == 1


@pytest.mark.parametrize("last_host_options", ["z=2 etcd", "etcd"])
def test_removed_member_is_reported_with_its_remedy(create_hosts, tmp_path, last_host_options):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c=last_host_options)
    hosts.start_all()
    result = hosts.run_step()
    hosts.stop_all()
    hosts.run("a", "recover", "--accept-loss")
    hosts.run("a", "up", "--no-wait")
    wait_until(lambda: hosts.get_status()["etcd_members"][0]["is_leader"])
    for member, name in enumerate("bc", 1):
        data_path = tmp_path / name / f"etcd/{member}/data"
        cause = f"has removed it, as `hulmesh recover` on another host does. Delete {data_path} "
        hosts.assert_refused(name, cause, "up")
        shutil.rmtree(data_path)
        hosts.run(name, "up")
    hosts.wait_until_healthy()
    hosts.assert_stored(*result)


def test_exit_of_a_member_is_not_explained_by_an_earlier_message(
    create_hosts, tmp_path, monkeypatch
):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start("a", "--prepare-only")
    program = tmp_path / "etcd"
    program.write_text("#!/bin/sh\n")
    program.chmod(0o700)
    for member in range(3):
        (tmp_path / f"a/etcd/{member}/etcd.log").write_text("an earlier message\n")
    monkeypatch.setenv("PATH", str(tmp_path))
    hosts.assert_refused("a", "exited: it wrote no cause to", "up")


@pytest.mark.parametrize("is_directory_of_release", [False, True])
def test_recovered_member_keeps_its_data_beside_a_second_cluster(
    create_hosts, tmp_path, is_directory_of_release
):
    hosts = create_hosts("--replicas=2")
    hosts.start_all()
    result = hosts.run_step()
    hosts.stop_all()
    if is_directory_of_release:
        deployment = hosts.read_deployment("a")
        del deployment["etcd_cluster_id"]
        (tmp_path / "a/deployment.json").write_text(json.dumps(deployment))
    hosts.run("a", "recover", "--accept-loss")
    for name in "bc":
        shutil.rmtree(tmp_path / name)
    hosts.create_cluster_without("a")
    advice = "keep this directory, remove their new ones"
    wait_until(lambda: advice in hosts.run("a", "up", "--timeout=5", check=False).stderr)
    hosts.run("c", "down", "--remove")  # The second cluster has no quorum now.
    hosts.assert_refused("a", "belongs to a second cluster", "up", "--timeout=5")
    hosts.run("b", "down", "--remove")
    hosts.run("a", "up", "--no-wait")
    wait_until(lambda: hosts.get_status()["etcd_members"][0]["is_leader"])
    hosts.start_all()
    hosts.assert_stored(*result)


def test_upgraded_host_without_a_member_rejoins_after_a_second_cluster(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2", a="z=0 etcd", b="z=1 etcd", c="z=2 etcd", d="z=3")
    hosts.start_all()
    result = hosts.run_step("d")
    hosts.stop_all()
    deployment = hosts.read_deployment("d")
    del deployment["etcd_cluster_id"]  # As in version 0.3.0.
    (tmp_path / "d/deployment.json").write_text(json.dumps(deployment))
    for name in "bc":
        shutil.rmtree(tmp_path / name)
    hosts.create_cluster_without("a")
    wait_until(lambda: hosts.read_deployment("b")["etcd_cluster_id"])
    hosts.run("d", "up", "--timeout=2", check=False)
    hosts.run("d", "down")
    run_in_parallel(lambda name: hosts.run(name, "down", "--remove"), "bc")
    hosts.run("a", "recover", "--accept-loss")
    hosts.run("a", "up", "--no-wait")
    wait_until(lambda: hosts.get_status()["etcd_members"][0]["is_leader"])
    for name in "dbc":
        hosts.start(name, "--no-wait")
    wait_until(lambda: hosts.get_status().get("member_count") == 4)
    hosts.assert_stored(*result)
    expected_id = hosts.read_deployment("a")["etcd_cluster_id"]
    wait_until(lambda: hosts.read_deployment("d").get("etcd_cluster_id") == expected_id)


def test_member_whose_data_is_deleted_exits_and_rejoins(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2")
    hosts.start_all()
    result = hosts.run_step()
    # etcd itself notices a missing directory after up to 30 s, but not missing files.
    for path in list((tmp_path / "a/etcd/0/data").rglob("*")):
        if path.is_file():
            path.unlink()
    wait_until(lambda: not hosts.get_status()["etcd_members"][0]["is_healthy"])
    hosts.assert_refused("b", "etcd loses its quorum", "down", "--if-safe", "--remove")
    hosts.run("a", "up")
    hosts.wait_until_healthy()
    assert list((tmp_path / "a/etcd/0/data").rglob("*.wal"))
    hosts.assert_stored(*result)


def test_worker_that_cannot_load_experts_is_rejected_after_a_recovery(create_hosts, tmp_path):
    """PL500. The recovery may have reverted the placement for which the worker has started."""
    hosts = create_hosts("--expert-mode=client")
    run_in_parallel(hosts.start, "abc")
    with hulmesh.connect(
        tmp_path / "a", [0], expert_fn=print, model_id="v1", fixed_placement=True
    ) as worker:
        hosts.stop_all()
        for path in ("b/etcd/1/data", "c/etcd/2/data"):
            shutil.rmtree(tmp_path / path)
        hosts.run("a", "recover", "--accept-loss")
        run_in_parallel(lambda name: hosts.run(name, "up"), "abc")
        with pytest.raises(hulmesh.ClientRejected, match="was recovered after this client"):
            worker.serve(60)
