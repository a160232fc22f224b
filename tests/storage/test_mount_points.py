"""An etcd member or a machine may have its own disk."""

import subprocess

import pytest

from hosts_support import parse_next_step

UNSHARE = ["unshare", "--map-root-user", "--mount"]

pytestmark = pytest.mark.skipif(
    subprocess.run([*UNSHARE, "true"], capture_output=True).returncode != 0,
    reason="needs a user namespace",
)


def run_with_mount_points(paths, *command):
    """Runs the command in a mount namespace in which each path is a mount point."""
    mounts = "".join(f"mount --bind '{path}' '{path}'; " for path in paths)
    shell = [*UNSHARE, "sh", "-ec", mounts + '"$@"', "sh"]
    return subprocess.check_output([*shell, *command], text=True)


@pytest.mark.parametrize("suffix", ["", "/data"])
def test_members_with_own_disks_recover_and_rejoin(create_hosts, hulmesh_path, tmp_path, suffix):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    result = hosts.run_step()
    hosts.stop_all()
    paths = [tmp_path / f"a/etcd/{member}{suffix}" for member in range(3)]

    def run_command(*arguments):
        return run_with_mount_points(paths, hulmesh_path, *arguments, "--state-dir", tmp_path / "a")

    for member in (1, 2):
        (tmp_path / f"a/etcd/{member}/data/member").rename(tmp_path / f"lost{member}")
    next_step = parse_next_step(run_command("recover", "--accept-loss"))
    run_command("up")
    hosts.assert_stored(*result)
    assert hosts.run_step()[0] == next_step


def test_removal_empties_the_mount_points(create_hosts, hulmesh_path, tmp_path):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    hosts.run_step()
    hosts.stop_all()
    root = tmp_path / "a"
    paths = [root / "etcd/0", root / "etcd/1/data", root / "machines/0/data"]
    run_with_mount_points(paths, hulmesh_path, "down", "--remove", "--state-dir", root)
    ancestors = [root / "etcd", root / "etcd/1", root / "machines", root / "machines/0"]
    assert sorted(root.rglob("*")) == sorted(paths + ancestors)
    hosts.start("a", "--prepare-only")
    run_with_mount_points(paths, hulmesh_path, "up", "--state-dir", root)
    hosts.wait_until_healthy()
    hosts.run_step()
