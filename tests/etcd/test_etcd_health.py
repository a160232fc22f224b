"""Neither a hung disk nor a lost packet gives a wrong verdict on a member or a host."""

import contextlib
import json
import os
import socket
import subprocess
import threading
import time

import pytest

from hosts_support import run_in_parallel
from python_support import wait_until


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can freeze a file system")
def test_members_are_not_healthy_while_their_disks_hang(run_hulmesh, tmp_path):
    directory, disk, image = tmp_path / "mesh", tmp_path / "disk", tmp_path / "disk.img"
    run_hulmesh("up", "--state-dir", directory, "--torus=1x1x1", "--experts=8", "--prepare-only")
    disk.mkdir()
    script = 'truncate -s 2G "$0" && mkfs.ext4 -q "$0" && mount -o loop "$0" "$1"'
    if subprocess.run(["sh", "-c", script, image, disk]).returncode != 0:
        pytest.skip("no loop device is available")
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(subprocess.run, ["umount", "--lazy", disk])
        for member in range(3):
            source, target = disk / str(member), directory / f"etcd/{member}/data"
            for path in (source, target):
                path.mkdir(0o700)
            subprocess.run(["mount", "--bind", source, target], check=True)
            cleanup.callback(subprocess.run, ["umount", "--lazy", target])
        cleanup.callback(run_hulmesh, "down", "--state-dir", directory)
        run_hulmesh("up", "--state-dir", directory)
        subprocess.run(["fsfreeze", "--freeze", disk], check=True)
        cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", disk])
        process = run_hulmesh("status", "--state-dir", directory, "--check", "--json", check=False)
    status = json.loads(process.stdout)
    assert process.returncode != 0
    assert [member["is_healthy"] for member in status["etcd_members"]] == [False] * 3
    assert "etcd_quorum" in [problem["kind"] for problem in status["problems"]]


@contextlib.contextmanager
def drop_first_connections(address, seconds):
    """Listens with a full backlog for `seconds`, so that the kernel drops each SYN."""
    with socket.create_server(address, backlog=0) as server, socket.create_connection(address):
        timer = threading.Timer(seconds, server.listen, [64])
        timer.start()
        yield
        timer.join()


def test_recovery_sees_a_member_whose_first_packets_are_lost(create_hosts):
    hosts = create_hosts()
    hosts.start_all()
    hosts.stop_all()
    address = hosts.addresses["b"], hosts.read_deployment("a")["base_port"] + 3
    with drop_first_connections(address, 2.5):
        hosts.assert_refused("a", "etcd member 1 runs on host b", "recover", "--accept-loss")


def test_member_is_healthy_although_its_first_connection_gets_no_answer(create_hosts):
    hosts = create_hosts()
    hosts.start_all()
    pause_command = ("fault", "pause", "--etcd-member=1")

    def is_healthy_after_pause():
        hosts.run("b", *pause_command)

        def run_part(resumes):
            if not resumes:
                return hosts.get_status()["etcd_members"][1]["is_healthy"]
            time.sleep(1.6)
            return hosts.run("b", "fault", "resume", "--etcd-member=1")

        return run_in_parallel(run_part, [False, True])[0]

    wait_until(is_healthy_after_pause)


def test_directory_adopts_the_settings_once_etcd_answers(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd", b="z=1", c="z=2")
    hosts.start_all("--window=5")
    hosts.run("c", "down", "--remove")
    for member in range(3):
        hosts.run("a", "fault", "pause", f"--etcd-member={member}")
    hosts.start("c", "--prepare-only", create=False)
    for member in range(3):
        hosts.run("a", "fault", "resume", f"--etcd-member={member}")
    wait_until(lambda: all(member["is_healthy"] for member in hosts.get_status()["etcd_members"]))
    assert "adopted the running cluster's window" in hosts.run("c", "up", "--timeout=60").stdout


def test_settings_of_several_hosts_need_a_host_file(create_hosts, tmp_path):
    hosts = create_hosts()
    hosts.start("a", "--prepare-only")
    hosts.assert_refused("b", "add --host-file", "up", "--settings", tmp_path / "a/cluster.json")


def test_recovered_member_alone_is_a_quorum(create_hosts):
    hosts = create_hosts("--torus=2x1x2", a="z=0-1 etcd", b="etcd", c="etcd")
    hosts.start_all()
    hosts.stop_all()
    hosts.run("a", "recover", "--accept-loss")
    hosts.run("a", "up")
    assert [
        problem["kind"] for problem in hosts.get_status()["problems"] if "etcd" in problem["kind"]
    ] == ["etcd_member"]


def test_drain_counts_no_member_of_a_drained_host(create_hosts):
    options = {name: f"z={index}" + " etcd" * (index < 3) for index, name in enumerate("abcde")}
    hosts = create_hosts(**options)
    hosts.start_all()
    hosts.run("d", "drain", "--host=a")
    hosts.assert_refused("d", "and the drained host a", "drain", "--host=b")


def test_member_of_another_cluster_is_not_healthy(create_hosts, tmp_path):
    hosts = create_hosts()
    hosts.start_all()
    hosts.run("a", "down")
    deployment = hosts.read_deployment("a") | {"etcd_cluster_id": "1"}
    (tmp_path / "a/deployment.json").write_text(json.dumps(deployment))
    wait_until(lambda: "another etcd cluster" in hosts.get_status()["etcd_members"][1]["error"])
