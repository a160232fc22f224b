"""Expected failures after a recovery, a move of the members, or corruption."""

import base64
import contextlib
import functools
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from test_etcd_corruption import archive_first_step, corrupt_database, read_key
from test_recovery_branches import start_recovered_member

import hulmesh
from hosts_support import run_in_parallel
from python_support import make_batches, wait_until


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="OP412")
def test_creation_starts_no_second_etcd_while_the_moved_members_are_down(create_hosts, tmp_path):
    hosts = create_hosts("--torus=2x1x3", a="z=0", b="z=1 deferred", c="z=2 deferred")
    hosts.start("a")
    for member, name in enumerate("bc", 1):
        hosts.start(name, create=False)
        hosts.run(name, "move-etcd", f"--member={member}")
    hosts.run("a", "down", "--remove")
    run_in_parallel(lambda name: hosts.run(name, "down"), "bc")
    if hosts.start("a", "--timeout=20", check=False).returncode == 0:
        cluster_ids = [hosts.read_deployment(name)["etcd_cluster_id"] for name in "ab"]
        assert cluster_ids[0] == cluster_ids[1]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="OP11")
def test_outcome_of_the_old_members_has_not_expired_before_its_import(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2", a="etcd", b="etcd", c="etcd", d="z=0", e="z=1")
    run_in_parallel(hosts.start, "abcde")
    hosts.stop_all()
    hosts.run("a", "recover", "--accept-loss")
    run_in_parallel(lambda name: hosts.run(name, "up"), "bcde")
    with hulmesh.connect(tmp_path / "d", [0]) as client:
        step = client.submit(make_batches(client, 1))
        step.result()
    hosts.stop_all()
    start_recovered_member(hosts, "a")
    run_in_parallel(lambda name: hosts.run(name, "up"), "de")
    assert_outcome_has_not_expired(tmp_path / "d", step.ticket)


def assert_outcome_has_not_expired(state_directory, ticket):
    """The cluster may give no answer."""
    try:
        with hulmesh.connect(state_directory) as client:
            assert client.get_outcome(ticket, timeout=10).is_committed
    except hulmesh.ResultExpired as error:
        raise AssertionError(f"{ticket} has committed, but: {error}") from error
    except (hulmesh.Unavailable, hulmesh.OutcomeUnknown):
        pass


@contextlib.contextmanager
def start_member_without_scan(hulmesh_path, state_directory, member):
    """Pauses the process that verifies the member's database, as if its scan were slow."""
    command = [hulmesh_path, "etcd", f"--member={member}", "--state-dir", state_directory]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            task_path = Path(f"/proc/{process.pid}/task/{process.pid}")
            wait_until(lambda: (task_path / "comm").read_text() == "etcd\n")
            os.kill(int((task_path / "children").read_text()), signal.SIGSTOP)
            yield
        finally:
            os.killpg(process.pid, signal.SIGKILL)


# It depends on a pause that precedes the scan.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="OP28", run=False)
def test_two_members_with_a_corrupt_key_number_expire_no_outcome(create_hosts, hulmesh_path):
    hosts, ticket = archive_first_step(create_hosts)
    key = b"archive/%020d" % 0
    paths = [hosts.directory / f"a/etcd/{member}/data/member/snap/db" for member in (0, 1)]
    wait_until(lambda: all(key in path.read_bytes() for path in paths))
    time.sleep(0.5)  # The pages precede the record that makes them current.

    def has_restarted_without_key(member):
        with contextlib.suppress(OSError):
            return read_key(hosts, member, b"head") and not read_key(hosts, member, key)

    with contextlib.ExitStack() as stack:
        for member, path in enumerate(paths):
            hosts.run("a", "fault", "kill", f"--etcd-member={member}")
            path.write_bytes(path.read_bytes().replace(key, b"archive/1%019d" % 0))
            stack.enter_context(
                start_member_without_scan(hulmesh_path, hosts.directory / "a", member)
            )
            wait_until(functools.partial(has_restarted_without_key, member))
        assert_outcome_has_not_expired(hosts.directory / "a", ticket)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="OP28")
def test_root_takes_over_beside_a_member_whose_corruption_leaves_no_checksum(create_hosts):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    hosts.run_step()
    hosts.run("a", "fault", "kill", "--machine=0")
    value = base64.b64decode(read_key(hosts, 0, b"head")[0]["value"])
    hosts.run("a", "fault", "kill", "--etcd-member=2")
    corrupt_database(hosts, value, value[:-16] + bytes(16))
    hosts.run("a", "fault", "restart", "--machine=0")
    wait_until(lambda: hosts.get_status()["state"] == "serving", timeout=10)
