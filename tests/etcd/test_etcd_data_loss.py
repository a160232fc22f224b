"""A member whose files are deleted while it runs."""

import os
import shutil
import signal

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
