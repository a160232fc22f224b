"""Only a host of the cluster takes a name, and hosts without machines follow changes too."""

import base64
import json
import shutil
import socket

import pytest

import hulmesh
from hosts_support import run_in_parallel
from python_support import assert_results_equal, wait_until

FOUR_HOSTS = {"a": "z=0 etcd", "b": "z=1 etcd", "c": "z=2 etcd", "d": "z=3"}


def list_address_records(hosts):
    # The keys from "hulmesh/deployment/host/" to "hulmesh/deployment/host0".
    request = {
        "key": "aHVsbWVzaC9kZXBsb3ltZW50L2hvc3Qv",
        "range_end": "aHVsbWVzaC9kZXBsb3ltZW50L2hvc3Qw",
    }
    return hosts.post_to_etcd(0, "kv/range", request).get("kvs", [])


def test_host_that_cannot_join_takes_no_name(create_hosts):
    hosts = create_hosts(**FOUR_HOSTS)
    hosts.start_all()
    hosts.run("d", "down")
    hosts.change_address("d")

    def assert_refused(name, cause, *flags):
        process = hosts.start(name, "--timeout=5", *flags, directory_name="spare", check=False)
        assert process.returncode == 1 and cause in process.stderr, process.stderr

    assert_refused("d", "another hidden_size", "--hidden=64")
    assert_refused("d", "differ in retained_step_count", "--retain-steps=20")
    with socket.create_server((hosts.addresses["d"], 12009)):
        assert_refused("d", "already in use")
    hosts.options["f"], hosts.addresses["f"] = hosts.options.pop("d"), hosts.addresses["d"]
    hosts.write_host_file()
    assert_refused("f", "host d in place of f")
    assert list_address_records(hosts) == []
    hosts.run("d", "up")
    hosts.wait_until_healthy()


def test_first_command_adopts_the_changed_settings(create_hosts, tmp_path):
    hosts = create_hosts(**FOUR_HOSTS)
    hosts.start_all()
    hosts.stop_all()
    hosts.start_all("--retain-steps=100", "--policy=static_tree")
    hosts.run("d", "down", "--remove")
    assert "retained_step_count" in hosts.start("d", "--timeout=30").stdout
    hosts.wait_until_healthy()
    hosts.run_step("d")


def test_refused_start_keeps_the_settings(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start("a", "--prepare-only")
    settings = (tmp_path / "a/cluster.json").read_text()
    with socket.create_server((hosts.addresses["a"], 12006)):
        hosts.assert_refused("a", "already in use", "up", "--retain-steps=20")
    assert (tmp_path / "a/cluster.json").read_text() == settings


@pytest.mark.parametrize("is_directory_of_release", [False, True])
def test_replaced_host_without_machines_stays_out(create_hosts, tmp_path, is_directory_of_release):
    hosts = create_hosts(c="etcd", a="z=0 etcd", b="z=1 etcd")
    hosts.start("c", "--no-wait")
    hosts.start("a", "--no-wait")
    hosts.start("b")
    hosts.wait_until_healthy()
    hosts.run("c", "down")
    if is_directory_of_release:  # Version 0.3.0 never updated the file on such a host.
        deployment = hosts.read_deployment("c")
        deployment |= {"has_unpublished_address": True, "host_generations": []}
        (tmp_path / "c/deployment.json").write_text(json.dumps(deployment))
    hosts.change_address("c")
    hosts.start("c", directory_name="spare")
    hosts.run("spare", "down")
    wait_until(lambda: "has been replaced" in hosts.run("c", "up", check=False).stderr)
    hosts.run("spare", "up")
    hosts.wait_until_healthy()


def test_spare_takes_the_hosts_of_the_members_from_etcd(create_hosts):
    hosts = create_hosts(**FOUR_HOSTS)
    hosts.start_all()
    hosts.run("d", "down")
    hosts.options |= {"b": "z=1", "d": "z=3 etcd"}  # As if the default had changed.
    hosts.change_address("d")
    hosts.start("d", directory_name="spare")
    assert hosts.read_deployment("spare")["etcd_host_indexes"] == [0, 1, 2]
    hosts.wait_until_healthy()


def test_host_without_machines_learns_of_a_move(create_hosts):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="z=2", e="etcd")
    hosts.start_all()
    hosts.run("c", "move-etcd", "--member=1")
    wait_until(lambda: hosts.read_deployment("e")["etcd_host_indexes"] == [0, 2, 3])
    hosts.run("a", "fault", "kill", "--etcd-member=0")
    hosts.assert_refused("e", "etcd loses its quorum", "down", "--if-safe")
    hosts.run("a", "up")
    assert "stopped 1 processes" in hosts.run("e", "down", "--if-safe").stdout
    hosts.run_step()


def test_preparation_recreates_the_directory_of_a_member(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start("a", "--prepare-only")
    shutil.rmtree(tmp_path / "a/etcd/1")
    hosts.run("a", "up", "--prepare-only")
    assert list((tmp_path / "a/etcd/1").iterdir()) == []


@pytest.mark.parametrize(
    ("name", "target"), [("b", "--machine=1"), ("c", "--etcd-member=1"), ("c", None)]
)
def test_spare_is_refused_while_a_paused_node_or_a_member_remains(create_hosts, name, target):
    hosts = create_hosts("--replicas=3", a="z=0 etcd", b="z=1", c="etcd", d="z=2 etcd")
    hosts.start_all()
    if target:
        hosts.run(name, "fault", "pause", target)
    hosts.run_step()  # etcd has a leader.
    hosts.change_address(name)
    process = hosts.start(name, "--timeout=5", directory_name="spare", check=False)
    assert process.returncode == 1 and f"host {name} still runs" in process.stderr


def test_spare_is_refused_while_a_member_without_its_certificate_runs(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="etcd")
    hosts.start_all()
    (tmp_path / "c/etcd/2/identity.pem").unlink()
    hosts.change_address("c")
    process = hosts.start("c", "--timeout=5", directory_name="spare", check=False)
    assert process.returncode == 1 and "host c still runs" in process.stderr


def test_spare_is_refused_while_its_wired_predecessor_runs(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd", b="z=1")
    hosts.flags = ("--topology=mesh:1x1x2", "--experts=8", "--hidden=32")
    wiring_path = tmp_path / "wiring"
    wiring_path.write_text(f"0 +z {hosts.network}.101\n1 -z {hosts.network}.102\n")
    hosts.start_all(f"--wiring={wiring_path}")
    hosts.change_address("b")
    process = hosts.start("b", "--timeout=5", directory_name="spare", check=False)
    assert process.returncode == 1 and "host b still runs" in process.stderr


def test_status_of_a_host_without_machines_is_that_of_etcd(create_hosts):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="etcd")
    hosts.start_all()
    wait_until(lambda: hosts.get_status("c")["problems"] == [])
    assert "etcd_only" in hosts.run("c", "status", "--check").stdout
    for name in "ab":
        hosts.run(name, "down")
    assert [problem["kind"] for problem in hosts.get_status("c")["problems"]] == ["etcd_quorum"]
    assert hosts.run("c", "status", check=False).returncode == 3
    hosts.run("c", "down")
    assert hosts.get_status("c")["state"] == "stopped"


def stop_in_current_epoch(hosts):
    """Stops etcd first. Otherwise the hosts that stop last evict the others, which changes the
    machines that have a quorum at the next start."""
    hosts.wait_until_healthy()
    for member, name in enumerate("abc"):
        hosts.run(name, "fault", "kill", "--etcd-member", member)
    hosts.stop_all()


def test_first_command_without_a_quorum_does_not_restore_the_first_retention(
    create_hosts, tmp_path
):
    # Host d has half of the machines, and so a quorum.
    options = {"a": "z=0 etcd", "b": "z=1 etcd", "c": "z=2 etcd", "d": "z=3-5"}
    hosts = create_hosts(torus="1x1x6", **options)
    hosts.start_all()
    hosts.stop_all()
    run_in_parallel(lambda name: hosts.run(name, "up", "--retain-steps=1000"), "abcd")
    results = [hosts.run_step("b") for _ in range(20)]
    stop_in_current_epoch(hosts)
    shutil.rmtree(tmp_path / "d")
    hosts.start("d", "--no-wait")
    for name in "abc":
        hosts.run(name, "up", "--no-wait")
    wait_until(lambda: "settings differ in retain" in (tmp_path / "d/cluster.log").read_text())
    wait_until(lambda: hosts.get_status().get("member_count") == 3)
    hosts.run("d", "down")
    hosts.run("d", "up", "--retain-steps=1000")
    hosts.wait_until_healthy()
    for result in results:
        hosts.assert_stored(*result)


def start_etcd_members(hosts):
    """Starts the members of the stopped hosts a, b and c, without their nodes."""
    for member, name in enumerate("abc"):
        hosts.run(name, "fault", "restart", "--etcd-member", member)
    wait_until(lambda: all(member["is_healthy"] for member in hosts.get_status()["etcd_members"]))


def test_settings_from_an_outdated_record_are_reported(create_hosts, tmp_path):
    hosts = create_hosts(**FOUR_HOSTS)
    hosts.start_all()
    stop_in_current_epoch(hosts)
    shutil.rmtree(tmp_path / "d")
    for name in "abc":
        hosts.run(name, "up", "--retain-steps=1000", "--prepare-only")
    start_etcd_members(hosts)
    hosts.start("d", "--no-wait")  # No root has recorded the change yet.
    run_in_parallel(lambda name: hosts.run(name, "up", "--no-wait"), "abc")
    wait_until(lambda: "settings differ in retain" in (tmp_path / "d/cluster.log").read_text())
    hosts.run("d", "down")
    hosts.run("d", "up", "--settings", tmp_path / "a/cluster.json")
    hosts.wait_until_healthy()


def test_change_of_another_setting_does_not_restore_the_first_retention(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2", torus="1x1x6", **(FOUR_HOSTS | {"d": "z=3-5"}))
    hosts.start_all()
    hosts.stop_all()
    run_in_parallel(lambda name: hosts.run(name, "up", "--retain-steps=1000"), "abcd")
    results = [hosts.run_step("b") for _ in range(20)]
    stop_in_current_epoch(hosts)
    shutil.rmtree(tmp_path / "d")
    hosts.start("d", "--prepare-only")
    start_etcd_members(hosts)
    hosts.assert_refused("d", "does not serve", "up", "--link-rate=1Gbit", "--timeout=5")
    wait_until(lambda: "differ in retained_step_count;" in (tmp_path / "d/cluster.log").read_text())
    hosts.run("d", "down")
    # Host d has half of the machines, and now has the root although the record has another rate.
    hosts.run("d", "up", "--retain-steps=1000")
    for name in "abc":
        hosts.run(name, "down")
        hosts.run(name, "up", "--link-rate=1Gbit")
    hosts.wait_until_healthy()
    for result in results:
        hosts.assert_stored(*result)


@pytest.mark.parametrize("names", ["d", "de"])
def test_settings_change_although_all_machines_have_new_directories(create_hosts, tmp_path, names):
    options = {name: f"z={index}" for index, name in enumerate(names)}
    hosts = create_hosts(**options, a="etcd", b="etcd", c="etcd")
    run_in_parallel(hosts.start, hosts.options)
    hosts.run_step("d")
    hosts.stop_all()
    for name in names:
        shutil.rmtree(tmp_path / name)
        hosts.start(name, "--retain-steps=100", "--prepare-only")
    run_in_parallel(lambda name: hosts.run(name, "up", "--retain-steps=100"), "abc")
    # A new directory cannot tell whether its flags or etcd's record are outdated.
    flags = ["--settings", tmp_path / "a/cluster.json"]
    run_in_parallel(lambda name: hosts.run(name, "up", *flags, "--timeout=60"), names)
    hosts.run_step("d")


def wait_for_settings_record(hosts):
    request = {"key": "AA==", "range_end": "AA=="}  # All keys.
    wait_until(
        lambda: any(
            base64.b64decode(entry["key"]).endswith(b"settings")
            for entry in hosts.post_to_etcd(0, "kv/range", request).get("kvs", [])
        )
    )


def test_host_with_all_machines_does_not_restore_the_first_retention(create_hosts, tmp_path):
    hosts = create_hosts(d="z=0", a="etcd", b="etcd", c="etcd")
    run_in_parallel(lambda name: hosts.start(name, "--retain-steps=1000"), hosts.options)
    wait_for_settings_record(hosts)
    hosts.stop_all()
    shutil.rmtree(tmp_path / "d")
    hosts.start("d", "--no-wait")
    run_in_parallel(lambda name: hosts.run(name, "up"), "abc")
    wait_until(lambda: "differ in retained_step_count;" in (tmp_path / "d/cluster.log").read_text())
    hosts.run("d", "down")
    hosts.run("d", "up", "--settings", tmp_path / "a/cluster.json")
    results = [hosts.run_step("d") for _ in range(20)]
    with hulmesh.connect(tmp_path / "d") as client:
        for step, batches in results:
            assert_results_equal({0: client.fetch(step, 0)}, batches)


def test_outdated_settings_file_does_not_lower_the_retention(create_hosts, tmp_path):
    # Host d has half of the machines, and so a quorum.
    hosts = create_hosts("--replicas=2", d="z=0", e="z=1", a="etcd", b="etcd", c="etcd")
    flags = ["--retain-steps=1000", "--retain-unclaimed=never", "--copies=3"]
    run_in_parallel(lambda name: hosts.start(name, *flags * (name in "de")), hosts.options)
    wait_for_settings_record(hosts)
    results = [hosts.run_step("e") for _ in range(20)]
    stop_in_current_epoch(hosts)
    shutil.rmtree(tmp_path / "d")
    hosts.start("d", "--prepare-only")
    start_etcd_members(hosts)
    hosts.run("d", "up", "--settings", tmp_path / "a/cluster.json", "--no-wait")
    warning = "differ in copy_count, retained_step_count, unclaimed_retention;"
    wait_until(lambda: warning in (tmp_path / "d/cluster.log").read_text())
    hosts.run("d", "down")
    hosts.run("d", "up", "--settings", tmp_path / "e/cluster.json", "--no-wait")
    hosts.run("e", "up")
    with hulmesh.connect(tmp_path / "e") as client:
        for step, batches in results:
            assert_results_equal({1: client.fetch(step, 1)}, batches)


def test_flag_lowers_the_retention_of_a_new_directory(create_hosts, tmp_path):
    hosts = create_hosts(d="z=0", a="etcd", b="etcd", c="etcd")
    run_in_parallel(hosts.start, hosts.options)
    wait_for_settings_record(hosts)
    hosts.stop_all()
    shutil.rmtree(tmp_path / "d")
    hosts.start("d", "--retain-steps=2", "--prepare-only")
    run_in_parallel(lambda name: hosts.run(name, "up", "--retain-steps=2"), "abc")
    hosts.run("d", "up", "--settings", tmp_path / "a/cluster.json", "--retain-steps=2")
    hosts.run_step("d")
    assert json.loads((tmp_path / "d/cluster.json").read_text())["retained_step_count"] == 2


def start_host_with_all_machines(create_hosts, *flags):
    """Only host d gets `flags`, so the cluster.json of the other hosts is outdated."""
    hosts = create_hosts(
        "--fsync=false", "--replicas=2", d="z=0-1", a="etcd", b="etcd", c="etcd", torus="1x1x2"
    )
    run_in_parallel(lambda name: hosts.start(name, *flags * (name == "d")), hosts.options)
    wait_for_settings_record(hosts)
    wait_until(lambda: not hosts.read_deployment("d")["has_unchecked_settings"])
    return hosts


def test_outdated_settings_file_does_not_disable_fsync(create_hosts, tmp_path):
    hosts = start_host_with_all_machines(create_hosts, "--fsync=true", "--expert-mode=client")
    hosts.run("d", "down", "--remove")
    hosts.start("d", "--prepare-only")
    command = ["up", "--settings", tmp_path / "a/cluster.json"]
    hosts.run("d", *command, "--no-wait")
    warning = "settings differ in expert_mode, fsync;"
    wait_until(lambda: warning in (tmp_path / "d/cluster.log").read_text())
    hosts.assert_refused("d", "does not serve", "up", "--timeout=2")
    hosts.run("d", "down")
    hosts.run("d", *command, "--no-fsync", "--expert-mode=builtin")
    hosts.run_step("d")


def test_flags_confirm_each_setting_of_a_file(create_hosts, tmp_path):
    hosts = start_host_with_all_machines(create_hosts, "--fsync=true")
    flags = [
        *("--dispatch-dtype=fp8", "--link-rate=1Gbit", "--link-emulation=off", "--window=7"),
        *("--expert-row-time=1us", "--rebalance-slots=16", "--policy=static_tree", "--copies=1"),
        *("--retain-steps=2", "--retain-unclaimed=9m", "--no-fsync", "--compression=off"),
        "--allow-faults=false",
    ]
    hosts.stop_all()
    run_in_parallel(lambda name: hosts.run(name, "up", *flags), "abc")
    hosts.run("d", "up", "--settings", tmp_path / "a/cluster.json", *flags)
    assert hosts.get_status("d")["member_count"] == 2


def test_repeated_command_of_a_spare_does_not_lower_the_retention(create_hosts, tmp_path):
    hosts = start_host_with_all_machines(create_hosts, "--retain-steps=1000")
    results = [hosts.run_step("d") for _ in range(20)]
    hosts.run("d", "down")
    process = hosts.start("d", f"--settings={tmp_path}/a/cluster.json", check=False)
    assert process.returncode == 1 and "would change retained_step_count of" in process.stderr
    hosts.run("d", "up")
    hosts.run_step("d")
    with hulmesh.connect(tmp_path / "d") as client:
        for step, batches in results:
            assert_results_equal({rank: client.fetch(step, rank) for rank in batches}, batches)


def test_first_command_cancels_the_exemption_of_a_flag(create_hosts, tmp_path):
    hosts = start_host_with_all_machines(create_hosts, "--fsync=true")
    hosts.stop_all()
    shutil.rmtree(tmp_path / "d")
    hosts.start("d", "--prepare-only")
    hosts.run("d", "up", "--fsync", "--prepare-only")
    hosts.start("d", "--no-wait")
    run_in_parallel(lambda name: hosts.run(name, "up"), "abc")
    wait_until(lambda: "settings differ in fsync;" in (tmp_path / "d/cluster.log").read_text())


def test_restored_directory_does_not_lower_the_retention(create_hosts, tmp_path):
    hosts = start_host_with_all_machines(create_hosts)
    hosts.run("d", "down")
    backup = {path: path.read_bytes() for path in (tmp_path / "d").glob("*.json")}
    hosts.run("d", "up", "--retain-steps=1000")
    results = [hosts.run_step("d") for _ in range(20)]
    hosts.run("d", "down")
    for path, content in backup.items():
        path.write_bytes(content)
    hosts.run("d", "up", "--no-wait")
    wait_until(lambda: "differ in retained_step_count;" in (tmp_path / "d/cluster.log").read_text())
    hosts.run("d", "down")
    hosts.run("d", "up", "--retain-steps=1000")
    with hulmesh.connect(tmp_path / "d") as client:
        for step, batches in results:
            assert_results_equal({rank: client.fetch(step, rank) for rank in batches}, batches)


def test_outdated_file_in_a_restored_directory_does_not_lower_the_retention(create_hosts, tmp_path):
    hosts = start_host_with_all_machines(create_hosts, "--retain-steps=4")
    hosts.run("d", "down")
    backup = {path: path.read_bytes() for path in (tmp_path / "d").glob("*.json")}
    hosts.run("d", "up", "--retain-steps=10")
    hosts.run("d", "down")
    outdated_path = shutil.copy(tmp_path / "d/cluster.json", tmp_path / "outdated.json")
    hosts.run("d", "up", "--retain-steps=1000")
    current_path = shutil.copy(tmp_path / "d/cluster.json", tmp_path / "current.json")
    results = [hosts.run_step("d") for _ in range(20)]
    hosts.run("d", "down")
    for path, content in backup.items():
        path.write_bytes(content)
    hosts.assert_refused("d", "does not serve", "up", "--settings", outdated_path, "--timeout=5")
    wait_until(lambda: "differ in retained_step_count;" in (tmp_path / "d/cluster.log").read_text())
    hosts.run("d", "down")
    hosts.run("d", "up", "--settings", current_path)
    with hulmesh.connect(tmp_path / "d") as client:
        for step, batches in results:
            assert_results_equal({rank: client.fetch(step, rank) for rank in batches}, batches)


FIRST_ADDRESSES_KEY = base64.b64encode(b"hulmesh/deployment/first_addresses").decode()


def read_first_addresses(hosts):
    (entry,) = hosts.post_to_etcd(0, "kv/range", {"key": FIRST_ADDRESSES_KEY})["kvs"]
    return base64.b64decode(entry["value"])


def write_first_addresses(hosts, value):
    request = {"key": FIRST_ADDRESSES_KEY, "value": base64.b64encode(value).decode()}
    hosts.post_to_etcd(0, "kv/put", request)


def replace_first_address(hosts, old_suffix, new_suffix):
    write_first_addresses(hosts, read_first_addresses(hosts).replace(old_suffix, new_suffix))


def remove_address_checksum(hosts):
    """Leaves the record as version 0.3.0 writes it."""
    record = json.loads(read_first_addresses(hosts))
    record.pop("checksum", None)
    write_first_addresses(hosts, json.dumps(record).encode())


def test_corrupt_record_of_its_address_does_not_replace_a_host(create_hosts):
    hosts = create_hosts(**FOUR_HOSTS)
    hosts.start_all()
    wait_until(lambda: [3, 1] in hosts.read_deployment("d")["host_generations"])
    hosts.run("d", "down")
    replace_first_address(hosts, b'.4"', b'.5"')
    hosts.run("d", "up")
    hosts.run_step("d")
    assert hosts.read_deployment("d")["successor_ip"] == ""


def start_five_hosts(create_hosts):
    hosts = create_hosts(**FOUR_HOSTS, e="z=4")
    hosts.start_all()
    wait_until(
        lambda: all([4, 1] in hosts.read_deployment(name)["host_generations"] for name in "abcde")
    )
    wait_until(lambda: all(hosts.read_deployment(name)["etcd_cluster_id"] for name in "abcde"))
    return hosts


def prepare_host_beside_corrupt_address(hosts):
    """Host d gets a new directory while etcd has a wrong address of host e."""
    hosts.run("d", "down", "--remove")
    replace_first_address(hosts, b'.5"', b'.7"')
    hosts.start("d", "--prepare-only")
    replace_first_address(hosts, b'.7"', b'.5"')


def test_new_directory_does_not_take_a_corrupt_address_of_another_host(create_hosts):
    hosts = start_five_hosts(create_hosts)
    prepare_host_beside_corrupt_address(hosts)
    assert hosts.read_deployment("d")["host_ips"][4] == hosts.addresses["e"]


def test_new_directory_reads_past_a_corrupt_member(create_hosts, tmp_path):
    hosts = start_five_hosts(create_hosts)
    hosts.stop_all()
    hosts.start_all("--retain-steps=300")
    database_path = tmp_path / "a/etcd/0/data/member/snap/db"
    wait_until(lambda: b'step_count":300' in database_path.read_bytes())
    hosts.run("d", "down", "--remove")
    hosts.run("a", "down")
    content = database_path.read_bytes().replace(b'step_count":300', b'step_count":100')
    address = hosts.addresses["e"].encode()
    database_path.write_bytes(content.replace(address + b'"', address[:-1] + b'7"'))
    hosts.run("a", "up", "--no-wait")
    wait_until(lambda: "corrupt" in str(hosts.get_status()["etcd_members"][0]["error"]))
    hosts.run("a", "fault", "restart", "--machine=0")  # Its first read now goes to member 0.
    warning = "first_addresses is corrupt; stop the member"
    wait_until(lambda: warning in (tmp_path / "a/cluster.log").read_text())
    hosts.start("d", "--prepare-only")
    assert hosts.read_deployment("d")["host_ips"][4] == hosts.addresses["e"]
    assert json.loads((tmp_path / "d/cluster.json").read_text())["retained_step_count"] == 300


def test_upgrade_adds_the_checksum_only_to_a_correct_record(create_hosts, tmp_path):
    hosts = start_five_hosts(create_hosts)
    expected = read_first_addresses(hosts)
    hosts.run("d", "down")
    remove_address_checksum(hosts)
    deployment = hosts.read_deployment("d")
    del deployment["etcd_cluster_id"]  # As in version 0.3.0.
    (tmp_path / "d/deployment.json").write_text(json.dumps(deployment))

    def synchronize_record():
        hosts.run("d", "up", "--prepare-only")
        return read_first_addresses(hosts)

    replace_first_address(hosts, b'.5"', b'.7"')
    assert b"checksum" not in synchronize_record()
    replace_first_address(hosts, b'.7"', b'.5"')
    wait_until(lambda: synchronize_record() == expected)


def test_host_file_repairs_a_corrupt_address_of_another_host(create_hosts):
    hosts = start_five_hosts(create_hosts)
    remove_address_checksum(hosts)
    prepare_host_beside_corrupt_address(hosts)
    assert hosts.read_deployment("d")["host_ips"][4] != hosts.addresses["e"]

    def is_address_repaired():
        hosts.start("d", "--no-wait")
        return hosts.read_deployment("d")["host_ips"][4] == hosts.addresses["e"]

    wait_until(is_address_repaired)
    hosts.wait_until_healthy()


@pytest.mark.parametrize("has_checksum", [False, True])
def test_outdated_host_file_does_not_spread_a_corrupt_address(create_hosts, has_checksum):
    hosts = start_five_hosts(create_hosts)
    expected = hosts.read_deployment("d")
    if not has_checksum:
        remove_address_checksum(hosts)
    replace_first_address(hosts, b'.5"', b'.7"')
    hosts.change_address("e")
    hosts.start("d", "--no-wait")
    for key in ("host_ips", "host_generations"):
        assert hosts.read_deployment("d")[key] == expected[key]


def test_rebuilt_host_takes_no_new_default_for_a_setting_that_the_record_lacks(create_hosts):
    hosts = create_hosts("--link-rate=unlimited")
    hosts.start_all("--data-threads=1")
    key = base64.b64encode(b"hulmesh/settings").decode()
    (entry,) = hosts.post_to_etcd(0, "kv/range", {"key": key})["kvs"]
    record = json.loads(base64.b64decode(entry["value"]))
    del record["checksum"], record["changeable_values"]["data_thread_count"]  # As in 0.4.0.
    hosts.run("c", "down", "--remove")
    value = base64.b64encode(json.dumps(record).encode()).decode()
    hosts.post_to_etcd(0, "kv/put", {"key": key, "value": value})
    assert "adopted the running cluster's data_thread_count" in hosts.start("c").stdout
