"""A sync that fails on a file system without direct I/O."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

from python_support import commit_rank_with_holders, start_small_cluster, wait_until


@contextlib.contextmanager
def mount_caching_file_system(root, mount_point):
    program = root / "server"
    flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True)
    source = Path(__file__).parents[1] / "support/caching_file_system.cc"
    subprocess.run(["g++", "-std=c++20", source, "-o", program, *flags.split()], check=True)
    for name in ("cache", "durable"):
        shutil.copytree(mount_point, root / name)
    with subprocess.Popen([program, root, mount_point]) as server:
        try:
            wait_until(lambda: os.path.ismount(mount_point) or server.poll() is not None)
            if server.poll() is not None:
                pytest.skip("FUSE mounts are not permitted")
            yield
        finally:
            subprocess.run(["fusermount3", "-uz", mount_point], check=False)
            server.kill()


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_copy_whose_sync_has_failed_is_durable_once_it_counts(tmp_path):
    flags = {"experts": 3, "top_k": 1, "hidden": 512, "compression": "off", "allow_faults": True}
    with start_small_cluster("3x1x1", **flags) as cluster:
        directories = [cluster.state_dir / "machines" / str(index) / "data" for index in range(3)]
        step, expected, holders = commit_rank_with_holders(cluster, 0, 12, {0, 1}, {0, 2})
        holder = max(holders)
        target = 3 - holder

        def wait_for_status(**fields):
            wait_until(lambda: fields.items() <= cluster.get_status().items())

        cluster.inject_fault("kill", machine=target)
        with mount_caching_file_system(tmp_path, directories[target]):
            cluster.inject_fault("restart", machine=target)
            wait_for_status(member_count=3, under_replicated_result_count=0)
            (tmp_path / "fail_next_sync").touch()
            cluster.inject_fault("kill", machine=holder)
            wait_until(lambda: not (tmp_path / "fail_next_sync").exists())
            wait_for_status(member_count=1)
            cluster.inject_fault("restart", machine=target)
            wait_for_status(member_count=2, under_replicated_result_count=0)

            for machine in (0, target):
                cluster.inject_fault("kill", machine=machine)
            shutil.copytree(tmp_path / "durable", tmp_path / "cache", dirs_exist_ok=True)
            cluster.inject_fault("restart", machine=target)
            for machine in (0, holder):
                cluster.inject_fault("restart", machine=machine, wipe=True)
            wait_for_status(member_count=3)
            with cluster.connect([]) as client:
                np.testing.assert_array_equal(client.fetch(step, 0).output, expected)
