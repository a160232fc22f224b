"""A member whose files are deleted while it runs."""

import os
import shutil
import signal

from hosts_support import run_in_parallel
from python_support import wait_until


def test_member_without_its_database_does_not_count_for_the_quorum(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2")
    hosts.start_all()
    hosts.run_step()
    (tmp_path / "a/etcd/0/data/member/snap/db").unlink()
    wait_until(lambda: not hosts.get_status()["etcd_members"][0]["is_healthy"])
    assert "database was deleted" in (tmp_path / "a/etcd/0/etcd.log").read_text()
    hosts.assert_refused("b", "etcd loses its quorum", "down", "--if-safe", "--remove")


def test_up_restores_the_data_before_the_watchdog_sees_its_deletion(create_hosts, tmp_path):
    hosts = create_hosts()
    hosts.start_all()
    member_pid = int((tmp_path / "a/etcd/0/pid").read_text().splitlines()[0])
    os.killpg(member_pid, signal.SIGSTOP)  # The group has only the member and its watchdog.
    os.kill(member_pid, signal.SIGCONT)
    shutil.rmtree(tmp_path / "a/etcd/0/data")
    hosts.run("a", "up")
    assert list((tmp_path / "a/etcd/0/data/member/wal").glob("*.wal"))
    hosts.wait_until_healthy()


def test_host_without_machines_waits_until_its_member_has_rejoined(create_hosts, tmp_path):
    """OP1044. Otherwise the repair of one member after another deletes the data of all."""
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="etcd")
    hosts.start_all()
    run_in_parallel(lambda name: hosts.run(name, "down"), "bc")
    shutil.rmtree(tmp_path / "c/etcd/2/data/member")
    hosts.assert_refused("c", "etcd member 2", "up", "--timeout=1")
    run_in_parallel(lambda name: hosts.run(name, "up"), "bc")
    assert list(tmp_path.glob("c/etcd/2/data/member/wal/*.wal"))
