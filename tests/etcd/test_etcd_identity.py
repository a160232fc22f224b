"""No two clusters share etcd's ids, and a member without data never gets an id that has voted."""

import contextlib
import os
import shutil
import socket
import ssl
import subprocess
import time

import pytest

from hosts_support import run_in_parallel
from python_support import wait_until


def list_member_ids(hosts):
    return {member["ID"] for member in hosts.post_to_etcd(0, "cluster/member/list", {})["members"]}


def test_member_with_a_new_disk_waits_for_both_others(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=3", "--copies=3")
    hosts.start_all()
    hosts.run("c", "down")
    wait_until(lambda: hosts.get_status().get("member_count") == 2)
    step, batches = hosts.run_step()
    hosts.stop_all()
    shutil.rmtree(tmp_path / "b")
    hosts.start("b", "--no-wait")
    hosts.assert_refused("c", "etcd has no quorum", "up", "--timeout=4")
    hosts.assert_refused("b", "has no data, and waits for", "up", "--timeout=1")
    hosts.run("a", "up")
    hosts.wait_until_healthy()
    hosts.assert_stored(step, batches)
    assert hosts.run_step("b")[0] == step + 1


def test_host_of_a_removed_cluster_stays_out_of_an_identical_one(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=3")
    hosts.start_all()
    old_ids = list_member_ids(hosts)
    hosts.stop_all()
    for name in "ab":
        hosts.run(name, "down", "--remove")
    hosts.create_cluster_without("c")
    assert old_ids.isdisjoint(list_member_ids(hosts))
    result = hosts.run_step()
    wait_until(lambda: "holds another cluster" in hosts.run("c", "up", check=False).stderr)
    hosts.run("c", "down", "--remove")
    hosts.start("c")
    hosts.wait_until_healthy()
    hosts.assert_stored(*result)


def test_two_new_members_found_no_cluster_beside_a_survivor(create_hosts, tmp_path):
    hosts = create_hosts()
    hosts.start_all()
    for name in "bc":
        hosts.run(name, "down", "--remove")
    for process in run_in_parallel(
        lambda name: hosts.start(name, "--timeout=8", check=False), "bc"
    ):
        assert process.returncode == 1 and "see `hulmesh recover`" in process.stderr
    assert list(tmp_path.glob("[bc]/etcd/*/data/member/wal/*.wal")) == []


@pytest.mark.parametrize("names", ["abc", "acb", "cba"])
def test_cluster_is_created_once_the_third_member_starts(create_hosts, tmp_path, names):
    hosts = create_hosts()
    for name in names[:2]:
        hosts.start(name, "--no-wait")
    hosts.assert_refused(names[0], f"of host {names[2]}: a new cluster needs", "up", "--timeout=3")
    assert list(tmp_path.glob("*/etcd/*/data/member/wal/*.wal")) == []
    hosts.start_all()
    hosts.run_step()


@pytest.mark.parametrize("options", [{}, {"a": "z=0 etcd", "b": "z=1"}])
@pytest.mark.parametrize("flags", [[], ["--no-wait"], ["--prepare-only"]])
def test_first_start_without_create_is_refused(create_hosts, tmp_path, options, flags):
    hosts = create_hosts(**options)
    for process in run_in_parallel(
        lambda name: hosts.start(name, "--timeout=1", *flags, create=False, check=False), "ab"
    ):
        assert process.returncode == 1 and "add --create on all hosts" in process.stderr
    assert list(tmp_path.glob("[ab]/*")) == []


def test_interrupted_first_start_resumes_without_create(create_hosts):
    hosts = create_hosts()
    for name in "ab":
        hosts.start(name, "--no-wait")
        hosts.run(name, "down")
    hosts.start("c", "--prepare-only")
    run_in_parallel(lambda name: hosts.run(name, "up"), "abc")
    hosts.run_step()


def test_supervised_processes_create_a_prepared_cluster(create_hosts, hulmesh_path, tmp_path):
    hosts = create_hosts()
    for name in "abc":
        hosts.start(name, "--prepare-only")
    with contextlib.ExitStack() as cleanup:
        for index, name in enumerate("abc"):
            for unit in (("etcd", f"--member={index}"), ("node", f"--machine={index}")):
                command = [hulmesh_path, *unit, "--state-dir", tmp_path / name]
                cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).kill)
        hosts.wait_until_healthy()
        hosts.run_step()


def test_directory_prepared_by_an_earlier_release_needs_create(create_hosts, tmp_path):
    hosts = create_hosts()
    for member, name in enumerate("abc"):
        hosts.start(name, "--prepare-only")
        (tmp_path / f"{name}/etcd/{member}/may_create").unlink()
        hosts.run(name, "up", "--no-wait")
    hosts.assert_refused("a", "a new cluster needs `hulmesh up --create`", "up", "--timeout=3")
    assert list(tmp_path.glob("*/etcd/*/data/member/wal/*.wal")) == []
    run_in_parallel(lambda name: hosts.run(name, "up", "--create"), "abc")
    hosts.run_step()


def test_cluster_is_created_although_the_answer_with_a_token_was_lost(create_hosts, tmp_path):
    hosts = create_hosts()
    hosts.start("a", "--prepare-only")
    (tmp_path / "a/etcd/0/is_new").write_text("0123456789abcdef 1")  # Drawn for member 1.
    hosts.start_all()
    hosts.run_step()


def test_member_of_a_host_that_has_reached_the_cluster_creates_no_other(create_hosts, tmp_path):
    hosts = create_hosts()
    hosts.start_all()
    hosts.run("c", "down", "--remove")
    hosts.start("c", "--prepare-only")
    for name in "ab":
        hosts.run(name, "down", "--remove")
    for name in "ab":
        hosts.start(name, "--no-wait")
    hosts.assert_refused("c", "waits for both others", "up", "--create", "--timeout=3")
    assert list(tmp_path.glob("*/etcd/*/data/member/wal/*.wal")) == []


def test_new_members_that_have_seen_the_survivor_found_no_cluster_when_it_stops(
    create_hosts, tmp_path
):
    hosts = create_hosts()
    hosts.start_all()
    for name in "bc":
        hosts.run(name, "down", "--remove")
    for member, name in enumerate("bc", 1):
        hosts.start(name, "--no-wait")
        (log_path,) = (tmp_path / name).glob(f"etcd/{member}/*log")
        wait_until(lambda path=log_path: "see `hulmesh recover`" in path.read_text())
    hosts.run("a", "down")
    hosts.assert_refused("b", "see `hulmesh recover`", "up", "--timeout=5")
    assert list(tmp_path.glob("[bc]/etcd/*/data/member/wal/*.wal")) == []


def interrupt_first_start(data_path, log_name):
    """Leaves a stopped member as after a crash between the creation of its log and a write."""
    (path,) = data_path.glob("member/wal/*.wal")
    with path.open("r+b") as file:
        for _ in range(3):  # The checksum, the ids and an empty snapshot, padded to 8 bytes.
            size = int.from_bytes(file.read(8)[:7], "little")
            file.seek(size + -size % 8, os.SEEK_CUR)
        file.truncate()
        file.truncate(64_000_000)
    path.parent.rename(data_path / "member" / log_name)


@pytest.mark.parametrize("log_name", ["wal", "wal.tmp"])
def test_cluster_is_founded_after_a_crash_at_the_creation_of_a_log(
    create_hosts, tmp_path, log_name
):
    hosts = create_hosts()
    for name in "ab":
        hosts.start(name, "--prepare-only")
    (tmp_path / "a/etcd/0/is_new").write_text("0123456789abcdef 1")  # Drawn for member 1.
    (tmp_path / "b/etcd/1/is_new").write_text("0123456789abcdef")
    hosts.run("b", "up", "--no-wait")
    wait_until(lambda: list(tmp_path.glob("b/etcd/1/data/member/wal/*.wal")))
    hosts.run("b", "down")
    interrupt_first_start(tmp_path / "b/etcd/1/data", log_name)
    hosts.start_all("--timeout=60")
    hosts.run_step()


def test_used_log_is_kept_at_the_second_start(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    step, batches = hosts.run_step()
    hosts.stop_all()
    assert len(list(tmp_path.glob("a/etcd/*/data/cluster_token"))) == 3
    hosts.start_all()
    hosts.assert_stored(step, batches)
    assert hosts.run_step()[0] == step + 1
    assert list(tmp_path.glob("a/etcd/*/data/cluster_token")) == []


@pytest.mark.parametrize(("create", "cause"), [(False, "add --create"), (True, "of host a: a new")])
def test_two_new_members_reuse_no_step_number_while_the_survivor_is_down(
    create_hosts, tmp_path, create, cause
):
    hosts = create_hosts("--replicas=3", "--copies=3")
    hosts.start_all()
    step, batches = hosts.run_step()
    hosts.run_step()  # Its commit makes the first one durable on the survivor.
    hosts.stop_all()
    for name in "bc":
        shutil.rmtree(tmp_path / name)
    for process in run_in_parallel(
        lambda name: hosts.start(name, "--timeout=10", create=create, check=False), "bc"
    ):
        assert process.returncode == 1 and cause in process.stderr
    assert list(tmp_path.glob("[bc]/etcd/*/data/member/wal/*.wal")) == []
    hosts.run("a", "recover", "--accept-loss")
    hosts.run("a", "up", "--no-wait")
    wait_until(lambda: hosts.get_status()["etcd_members"][0]["is_leader"])
    run_in_parallel(lambda name: hosts.start(name, create=create), "bc")
    hosts.assert_stored(step, batches)
    assert hosts.run_step("b")[0] > step + 1


def test_certificate_of_a_member_does_not_depend_on_the_clock_at_its_start(create_hosts):  # OP1052
    hosts = create_hosts(a="z=0 etcd", b="z=1")
    time.sleep(1)  # The resolution of a certificate's times.
    hosts.start_all()
    keys = hosts.directory / "keys"
    context = ssl.create_default_context(cafile=keys / "authority.crt")
    context.load_cert_chain(keys / "cluster.crt", keys / "cluster.key")
    address = hosts.addresses["a"], hosts.read_deployment("a")["base_port"]
    with context.wrap_socket(socket.create_connection(address), server_hostname=address[0]) as tls:
        assert tls.getpeercert()["notBefore"] == context.get_ca_certs()[0]["notBefore"]


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_new_member_listens_again_after_a_failed_accept(create_hosts, hulmesh_path, tmp_path):
    """OP831. strace counts the calls of each thread, so the port fails again and again."""
    hosts = create_hosts()
    hosts.start("a", "--prepare-only")
    trace_path = tmp_path / "trace"
    flags = ["-f", "--trace=accept", "--inject=accept:error=ECONNABORTED:when=1", "-o", trace_path]
    command = [hulmesh_path, "etcd", "--state-dir", tmp_path / "a", "--member=0"]
    with subprocess.Popen(["strace", *flags, *command]) as tracer:
        try:
            wait_until(
                lambda: (
                    tracer.poll() is not None
                    or (trace_path.exists() and trace_path.read_text().count("(INJECTED)") > 1)
                )
            )
            if tracer.poll() is not None and "(INJECTED)" not in trace_path.read_text():
                pytest.skip("ptrace is not permitted")
            assert tracer.poll() is None
        finally:
            hosts.run("a", "down")
            tracer.kill()
