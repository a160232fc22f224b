"""Only the owner of a state directory changes the cluster, or holds its locks."""

import fcntl
import os
import shutil
import subprocess
import sys

import pytest

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as a second user")

GROUP_ID = 54321
AS_GROUP_MEMBER = {"user": 65534, "group": GROUP_ID, "extra_groups": [], "text": True}
LOCK_SCRIPT = f"""
import contextlib, fcntl, os, sys
for directory, _, names in os.walk(sys.argv[1]):
    for name in [".", *names]:
        with contextlib.suppress(OSError):
            descriptor = os.open(os.path.join(directory, name), os.O_RDONLY)
            fcntl.flock(descriptor, {fcntl.LOCK_EX | fcntl.LOCK_NB})
            fcntl.lockf(descriptor, {fcntl.LOCK_SH | fcntl.LOCK_NB})
print("locked", flush=True)
sys.stdin.read()
"""


@pytest.fixture
def directory(start_cluster):
    flags = ("--torus=4x1x1", "--experts=8", "--allow-faults", f"--client-group={GROUP_ID}")
    state_directory = start_cluster(*flags)
    state_directory.parent.chmod(0o711)
    return state_directory


def test_client_group_cannot_configure_or_drain(directory, run_hulmesh, hulmesh_path):
    program = shutil.copy(hulmesh_path, directory.parent)
    run_hulmesh("drain", "--state-dir", directory, "--machines=3")
    settings = run_hulmesh("configure", "--state-dir", directory).stdout
    for command in ("configure --retain-steps=0", "drain --machines=2", "undrain --machines=3"):
        process = subprocess.run(
            [program, *command.split(), "--state-dir", directory],
            capture_output=True,
            **AS_GROUP_MEMBER,
        )
        assert process.returncode != 0 and "only the owner" in process.stderr, process.stderr
    assert run_hulmesh("configure", "--state-dir", directory).stdout == settings


def test_locks_of_client_group_block_no_restart(directory, run_hulmesh):
    run_hulmesh("fault", "--state-dir", directory, "kill", "--machine=1")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    command = [sys.executable, "-c", LOCK_SCRIPT, directory]
    with subprocess.Popen(command, **pipes, **AS_GROUP_MEMBER) as process:
        assert process.stdout.readline() == "locked\n"
        run_hulmesh("up", "--state-dir", directory)
        run_hulmesh("ready", "--state-dir", directory, "--machine=1")


@pytest.mark.parametrize("command", ["node --machine=0", "etcd --member=0"])
def test_root_starts_no_process_in_directory_of_another_user(run_hulmesh, tmp_path, command):
    run_hulmesh("up", "--state-dir", tmp_path, "--torus=1x1x1", "--experts=8", "--prepare-only")
    os.chown(tmp_path, 65534, -1)
    paths = set(tmp_path.rglob("*"))
    process = run_hulmesh(*command.split(), "--state-dir", tmp_path, check=False, timeout=60)
    assert "belongs to another user" in process.stderr
    assert set(tmp_path.rglob("*")) == paths
