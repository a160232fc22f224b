"""The guard process of a killed `up` never deletes results, nor ends a later cluster."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

import hulmesh
from python_support import assert_results_equal, make_batches, wait_until

PR_SET_CHILD_SUBREAPER = 36


def find_guard(directory):
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if f"\0{directory}\0--guard\0".encode() in path.read_bytes():
                return int(path.parent.name)
    return None


@pytest.fixture
def adopts_orphans():
    """The kernel would otherwise continue a paused process whose parent dies."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    yield
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0)


@pytest.mark.parametrize("removes_directory", [False, True])
def test_paused_guard_spares_the_next_cluster(
    hulmesh_path, run_hulmesh, tmp_path, adopts_orphans, removes_directory
):
    directory = tmp_path / "mesh"
    command = ["up", "--state-dir", directory, "--torus=2x1x1", "--experts=8", "--hidden=32"]
    program = tmp_path / "etcd"  # It never serves, so the first `up` keeps waiting.
    program.write_text(
        '#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: 3.4.23" && exit\nexec sleep 100\n'
    )
    program.chmod(0o700)
    environment = {**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    with subprocess.Popen([hulmesh_path, *command], env=environment) as process:
        try:
            wait_until(lambda: (directory / "machines/1/pid").exists())
            guard = find_guard(directory)
            os.kill(guard, signal.SIGSTOP)
        finally:
            process.kill()

    def finish_guard():
        with contextlib.suppress(ProcessLookupError, ChildProcessError):
            if find_guard(directory) == guard:
                os.kill(guard, signal.SIGCONT)
                os.waitpid(guard, 0)

    try:
        if removes_directory:
            run_hulmesh("down", "--state-dir", directory, "--remove")
        else:
            refusal = run_hulmesh(*command, "--timeout=1", check=False)
            assert "`hulmesh down --guard` of an interrupted `up`" in refusal.stderr
            finish_guard()
        run_hulmesh(*command)
        with hulmesh.connect(directory, [0]) as client:
            batches = make_batches(client, 5)
            step = client.exchange(batches).step
            finish_guard()
            assert_results_equal({0: client.fetch(step, 0)}, batches)
    finally:
        finish_guard()
        run_hulmesh("down", "--state-dir", directory, check=False)


def test_failed_first_start_keeps_acknowledged_results(hulmesh_path, run_hulmesh, tmp_path):
    directory = tmp_path / "mesh"
    program = tmp_path / "etcd"  # Member 2 never starts, so `up` keeps waiting.
    condition = '[ "$1" = --name=member2 ]'
    etcd_path = shutil.which("etcd")
    program.write_text(f'#!/bin/sh\n{condition} && exec sleep 100\nexec {etcd_path} "$@"\n')
    program.chmod(0o700)
    command = ["up", "--state-dir", directory, "--torus=2x1x1", "--experts=8", "--hidden=32"]
    environment = {**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    try:
        with subprocess.Popen([hulmesh_path, *command], env=environment) as process:
            try:
                wait_until(
                    lambda: (
                        run_hulmesh("ready", "--state-dir", directory, check=False).returncode == 0
                    )
                )
                with hulmesh.connect(directory, [0]) as client:
                    batches = make_batches(client, 5)
                    step = client.exchange(batches).step
            finally:
                process.terminate()
        assert process.returncode == -signal.SIGTERM
        run_hulmesh("up", "--state-dir", directory)
        with hulmesh.connect(directory) as client:
            assert_results_equal({0: client.fetch(step, 0)}, batches)
    finally:
        run_hulmesh("down", "--state-dir", directory, check=False)


def test_restart_keeps_the_machines_beside_one_that_exits(start_cluster, run_hulmesh):
    directory = start_cluster("--torus=4x1x1", "--experts=8", "--hidden=32")
    run_hulmesh("down", "--state-dir", directory)
    shutil.rmtree(directory / "machines/3/data")
    (directory / "machines/3/data").write_text("")
    process = run_hulmesh("up", "--state-dir", directory, check=False)
    assert process.returncode == 1 and "machine 3 exited" in process.stderr
    run_hulmesh("status", "--state-dir", directory)


def test_host_with_a_new_disk_starts_while_another_is_down(create_hosts):
    hosts = create_hosts(a="z=0 etcd", b="z=1", c="z=2", d="z=3")
    hosts.start_all()
    hosts.run("d", "down")
    hosts.run("c", "down", "--remove")
    assert "of host d are missing" in hosts.start("c", create=False).stderr


def test_repair_keeps_a_link_and_removal_deletes_the_data_behind_it(
    start_cluster, run_hulmesh, tmp_path
):
    directory = start_cluster("--torus=2x1x1", "--experts=8", "--hidden=32")
    with hulmesh.connect(directory, [0]) as client:
        client.exchange(make_batches(client, 5))
    run_hulmesh("down", "--state-dir", directory)
    for name, path in (("etcd", "etcd/1/data"), ("machines", "machines")):
        shutil.move(directory / path, tmp_path / name)
        (directory / path).symlink_to(tmp_path / name)
        (tmp_path / name / "foreign").touch()
    shutil.rmtree(directory / "etcd/1/data/member")
    run_hulmesh("up", "--state-dir", directory)
    assert (tmp_path / "etcd/member").exists()
    run_hulmesh("down", "--state-dir", directory, "--remove")
    assert [path.name for path in tmp_path.glob("*/*")] == ["foreign"] * 2


@pytest.mark.parametrize("paths", [("machines", "etcd"), ("machines/0/data", "etcd/1/data")])
def test_data_behind_a_link_stays_until_its_last_state_directory_is_removed(
    start_cluster, run_hulmesh, tmp_path, paths
):  # OP1040
    directory = start_cluster("--torus=2x1x1", "--experts=8", "--hidden=32")
    with hulmesh.connect(directory, [0]) as client:
        batches = make_batches(client, 5)
        step = client.exchange(batches).step
    run_hulmesh("down", "--state-dir", directory)
    (tmp_path / "disks").mkdir()
    for index, path in enumerate(paths):
        shutil.move(directory / path, tmp_path / f"disks/{index}")
        (directory / path).symlink_to(tmp_path / f"disks/{index}")
    run_hulmesh("up", "--state-dir", directory)
    ignore = shutil.ignore_patterns("*.sock", "client:0", "wal", "snap", "pid*", "*.new")
    shutil.copytree(directory, tmp_path / "backup", symlinks=True, ignore=ignore)
    assert "stays" in run_hulmesh("down", "--state-dir", tmp_path / "backup", "--remove").stderr
    with hulmesh.connect(directory) as client:
        assert_results_equal({0: client.fetch(step, 0)}, batches)
    unreadable_path = tmp_path / "disks/0/hulmesh_reference_0"  # OP1211: as on a failed disk.
    unreadable_path.symlink_to(unreadable_path)
    assert run_hulmesh("down", "--state-dir", directory, "--remove", check=False).returncode == 1
    assert "stopped 0" in run_hulmesh("down", "--state-dir", directory).stdout
    unreadable_path.unlink()
    run_hulmesh("down", "--state-dir", directory, "--remove")
    assert list(tmp_path.glob("disks/*/*")) == []
