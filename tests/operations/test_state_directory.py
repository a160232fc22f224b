"""A command changes only a cluster's own directory, which only its owner can write."""

import os
import shutil
import stat

import pytest

SMALL_CLUSTER = ("--torus=1x1x1", "--experts=8")
NOBODY = 65534


@pytest.mark.parametrize("is_settings_copy", [False, True])
def test_remove_spares_a_directory_of_other_files(
    start_cluster, run_hulmesh, tmp_path, is_settings_copy
):
    (tmp_path / "cluster.json").write_text('{"nodes": 3}')
    if is_settings_copy:
        shutil.copy(start_cluster(*SMALL_CLUSTER, "--prepare-only") / "cluster.json", tmp_path)
    for name in ("credentials", "etcd"):
        (tmp_path / name).mkdir()
    process = run_hulmesh("down", "--state-dir", tmp_path, "--remove", check=False)
    assert process.returncode == 1 and "holds no cluster" in process.stderr
    assert sorted(os.listdir(tmp_path)) == ["cluster.json", "credentials", "etcd"]


@pytest.mark.parametrize("name", ["cluster.json", "deployment.json"])
def test_cluster_with_a_damaged_file_can_be_removed(start_cluster, run_hulmesh, name):
    directory = start_cluster(*SMALL_CLUSTER, "--prepare-only")
    (directory / name).write_text("{")
    run_hulmesh("down", "--state-dir", directory, "--remove")
    assert not directory.exists()


def test_up_withdraws_the_write_access_of_the_group(run_hulmesh, tmp_path):
    (tmp_path / "hosts.txt").touch()
    tmp_path.chmod(0o775)
    run_hulmesh("up", "--state-dir", tmp_path, *SMALL_CLUSTER, "--prepare-only")
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o755


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a directory to another user")
@pytest.mark.parametrize(
    "command", [("dashboard", "--port=0"), ("fault", "restart", "--machine=0")]
)
def test_root_creates_nothing_in_the_cluster_of_another_user(start_cluster, run_hulmesh, command):
    directory = start_cluster(*SMALL_CLUSTER, "--allow-faults", "--prepare-only")
    os.chown(directory, NOBODY, NOBODY)
    paths = set(directory.rglob("*"))
    process = run_hulmesh(*command, "--state-dir", directory, check=False, timeout=30)
    assert process.returncode == 1 and f"as uid={NOBODY}" in process.stderr
    assert run_hulmesh("status", "--state-dir", directory, check=False).returncode == 3
    run_hulmesh("down", "--state-dir", directory)
    assert set(directory.rglob("*")) == paths


def test_member_keeps_data_that_it_cannot_list(start_cluster, run_hulmesh):
    directory = start_cluster(*SMALL_CLUSTER, "--allow-faults")
    run_hulmesh("fault", "--state-dir", directory, "kill", "--etcd-member=0")
    log_directory = directory / "etcd/0/data/member/wal"
    log_directory.rename(directory / "wal")
    log_directory.symlink_to(log_directory)  # Any access fails with ELOOP, also for root.
    process = run_hulmesh("etcd", "--state-dir", directory, "--member=0", check=False, timeout=30)
    assert process.returncode == 1 and f"list {log_directory}" in process.stderr
    assert (directory / "etcd/0/data/member/snap/db").exists()
