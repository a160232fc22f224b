"""A member or its data is removed only on current evidence from etcd."""

import shutil
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from hosts_support import run_in_parallel
from python_support import wait_until

SIX_HOSTS = {name: f"z={index}" + " etcd" * (index < 3) for index, name in enumerate("abcdef")}


def is_port_open(ip, port):
    with socket.socket() as probe:
        return probe.connect_ex((ip, port)) == 0


def test_only_one_of_several_simultaneous_moves_is_accepted(create_hosts):
    hosts = create_hosts(**SIX_HOSTS)
    hosts.start_all()

    def prepare_move(member):
        flags = ("--member", member, "--prepare-only")
        return hosts.run("def"[member], "move-etcd", *flags, check=False)

    refusals = [each.stderr for each in run_in_parallel(prepare_move, range(3)) if each.returncode]
    assert len(refusals) == 2 and all("would lose its quorum" in text for text in refusals)


def test_old_member_serves_until_its_successor_has_joined(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="z=2 etcd", d="z=3")
    hosts.start_all()
    hosts.run("d", "move-etcd", "--member=0", "--prepare-only")
    wait_until(lambda: hosts.read_deployment("a")["etcd_host_indexes"] == [3, 1, 2])
    hosts.run("a", "down")
    hosts.run("a", "up")
    hosts.run("b", "fault", "kill", "--etcd-member=1")
    hosts.run_step()  # Its commit needs the old member 0.
    hosts.run("b", "up")
    hosts.run("d", "move-etcd", "--member=0")

    def is_source_clean():
        hosts.run("a", "up")
        return not (tmp_path / "a/etcd/0").exists()

    wait_until(is_source_clean)


def test_new_root_reads_from_the_old_member_of_an_unfinished_move(create_hosts):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="z=2 etcd", d="z=3")
    hosts.start_all()
    hosts.run("d", "move-etcd", "--member=0", "--prepare-only")
    for name in "abc":
        wait_until(lambda name=name: hosts.read_deployment(name)["etcd_host_indexes"] == [3, 1, 2])
    hosts.run("b", "fault", "kill", "--etcd-member=1")
    hosts.run("a", "fault", "restart", "--machine=0")
    wait_until(lambda: hosts.get_status().get("member_count") == 4)
    hosts.run_step()


def test_host_whose_member_has_moved_returns_at_a_restart_of_all_hosts(create_hosts):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="z=2 etcd", d="z=3")
    hosts.start_all()
    hosts.run("b", "down")
    hosts.run("d", "move-etcd", "--member=1")
    hosts.stop_all()
    with ThreadPoolExecutor() as executor:
        # Member 0 tells the old member 1 that it is removed, before etcd has a quorum.
        hosts.run("a", "up", "--no-wait")
        start = executor.submit(hosts.run, "b", "up")
        time.sleep(3)
        run_in_parallel(lambda name: hosts.run(name, "up"), "cd")
        start.result()
    hosts.run_step("b")


def test_host_file_keeps_the_line_of_a_host_whose_only_member_has_moved(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd", e="etcd", b="z=1 etcd", c="z=2", d="z=3")
    hosts.start_all()
    hosts.run("c", "move-etcd", "--member=1")
    hosts.run("d", "down")
    hosts.options |= {"e": "", "c": "z=2 etcd"}
    hosts.change_address("d")
    hosts.start("d", f"--settings={tmp_path}/a/cluster.json", directory_name="spare")
    hosts.run_step("spare")


def test_start_without_a_quorum_ends_when_its_host_is_stopped(create_hosts, tmp_path):
    hosts = create_hosts()
    hosts.start_all()
    hosts.stop_all()
    with ThreadPoolExecutor() as executor:
        start = executor.submit(hosts.run, "a", "up", "--timeout=3600", check=False, timeout=60)
        wait_until(lambda: hosts.get_status()["running_process_count"] == 1)
        hosts.run("a", "down")
        assert start.result().returncode == 1


@pytest.mark.parametrize("has_new_address", [False, True])  # OP66 and OP66-r
def test_old_host_without_machines_starts_before_etcd_has_a_quorum(
    create_hosts, tmp_path, has_new_address
):
    hosts = create_hosts(a="z=0 etcd", b="z=1", c="etcd", d="etcd")
    hosts.start_all()
    hosts.run("d", "down")
    if has_new_address:
        hosts.run("b", "down")
        hosts.change_address("b")
        hosts.start("b", create=False)
    hosts.run("b", "move-etcd", "--member=2")
    for _ in range(2):  # Member 1 logs the commit index of the move only with a later entry.
        hosts.post_to_etcd(1, "kv/put", {"key": "a2V5", "value": "a2V5"})
    hosts.stop_all()
    hosts.run("c", "up")
    wait_until(lambda: is_port_open(hosts.addresses["c"], 12003))
    hosts.run("d", "up")
    assert (tmp_path / "d/etcd/2/data/member").exists()  # Its removal needs a quorum.
    run_in_parallel(lambda name: hosts.run(name, "up"), "ab")
    hosts.run_step()


def test_creation_finds_members_that_have_moved_to_unmarked_hosts(create_hosts):
    hosts = create_hosts("--torus=2x1x3", a="z=0", b="z=1 deferred", c="z=2 deferred")
    hosts.start("a")
    for member, name in enumerate("bc", 1):
        hosts.start(name, create=False)
        hosts.run(name, "move-etcd", f"--member={member}")
    hosts.run("a", "down", "--remove")
    hosts.run("c", "down")
    process = hosts.start("a", "--timeout=20", check=False)
    assert process.returncode == 1 and "so the cluster exists" in process.stderr
    hosts.run("c", "up", "--no-wait")
    wait_until(lambda: sum(m["is_healthy"] for m in hosts.get_status("b")["etcd_members"]) == 2)
    hosts.start("a")
    for key in ("etcd_cluster_id", "etcd_host_indexes"):
        assert hosts.read_deployment("a")[key] == hosts.read_deployment("b")[key]
    hosts.run_step()


def test_creation_finds_the_nodes_of_a_cluster_whose_members_are_down(create_hosts):  # OP412
    hosts = create_hosts("--torus=2x1x3", a="z=0 etcd", b="z=1", c="z=2")
    hosts.start_all()
    wait_until(lambda: hosts.read_deployment("b")["etcd_cluster_id"])
    hosts.stop_all()
    hosts.run("b", "up", "--no-wait")
    wait_until(lambda: is_port_open(hosts.addresses["b"], 12008))
    process = hosts.start("a", "--create", "--no-wait", directory_name="new_disk", check=False)
    assert process.returncode == 1 and "so the cluster exists" in process.stderr


def test_move_follows_symbolic_links_on_both_hosts(create_hosts, tmp_path):  # OP1048
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="z=2 etcd", d="z=3")
    for name in "bd":
        hosts.start(name, "--prepare-only")
        (tmp_path / name / "etcd/1").mkdir(parents=True, exist_ok=True)
        (tmp_path / name / "etcd/1").rename(tmp_path / f"disk_{name}")
        (tmp_path / name / "etcd/1").symlink_to(tmp_path / f"disk_{name}")
    hosts.start_all()
    hosts.run("d", "move-etcd", "--member=1")
    hosts.run("b", "down")
    hosts.run("b", "up")
    assert {path.parts[-4] for path in tmp_path.glob("disk_*/data/member/wal")} == {"disk_d"}


def test_move_back_keeps_a_member_that_the_quorum_needs(create_hosts):
    hosts = create_hosts("--replicas=2", a="z=0 etcd", b="z=1 etcd", c="z=2 etcd", d="z=3")
    hosts.start_all()
    hosts.run("d", "move-etcd", "--member=1", "--prepare-only")
    hosts.run("c", "fault", "kill", "--etcd-member=2")
    hosts.run_step()  # The two remaining members have a leader.
    hosts.assert_refused("b", "would lose its quorum", "move-etcd", "--member=1")
    hosts.run_step()


def test_member_with_an_unfinished_move_can_be_recovered(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2", a="z=0 etcd", b="z=1 etcd", c="z=2 etcd", d="z=3")
    hosts.start_all()
    hosts.run("d", "move-etcd", "--member=0", "--prepare-only")
    wait_until(lambda: hosts.read_deployment("a")["etcd_host_indexes"][0] == 3)
    result = hosts.run_step()
    hosts.stop_all()
    for path in ("b/etcd/1/data", "c/etcd/2/data"):
        shutil.rmtree(tmp_path / path)
    hosts.run("a", "recover", "--accept-loss")
    hosts.run("a", "up", "--no-wait")
    wait_until(lambda: hosts.get_status()["etcd_members"][0]["is_healthy"])
    run_in_parallel(lambda name: hosts.run(name, "up"), "abcd")
    hosts.wait_until_healthy()
    hosts.assert_stored(*result)


@pytest.mark.parametrize("knowledge", ["addresses", "host_file", "none"])  # OP552
def test_host_that_missed_the_moves_finds_etcd(create_hosts, knowledge):
    hosts = create_hosts("--torus=2x1x3", a="z=0 etcd", b="z=1", c="z=2 deferred")
    address = hosts.addresses["c"]
    if knowledge != "addresses":
        hosts.addresses["c"] = ""
        hosts.write_host_file()
    run_in_parallel(hosts.start, "ab")
    hosts.run("b", "down")
    hosts.addresses["c"] = address
    hosts.write_host_file()
    hosts.start("c", create=False)
    for member in (0, 1):
        hosts.run("c", "move-etcd", f"--member={member}")
    hosts.run("a", "down")
    if knowledge == "host_file":
        hosts.start("b", "--no-wait", create=False)
    else:
        hosts.run("b", "up", "--no-wait")
    deadline = time.monotonic() + 60
    while hosts.read_deployment("b")["etcd_host_indexes"] != [2, 2, 0]:
        assert time.monotonic() < deadline
        time.sleep(0.1)
