"""A disk whose logical sectors are larger than the blocks of the result log."""

import os
import subprocess
import sys

import pytest

SKIP_CODE = 77
# `losetup -d` marks the device for release at the end of the mount namespace.
MOUNT_SCRIPT = f"""
mkdir volume && truncate -s 3G image
device=$(losetup --find --show --sector-size 16384 image) || exit {SKIP_CODE}
mkfs.ext4 -q -F -b 16384 $device && mount $device volume
status=$?
losetup -d $device
[ $status = 0 ] || exit {SKIP_CODE}
exec "$@"
"""
STEP_PROGRAM = """
import hulmesh, os, subprocess, sys
from python_support import assert_results_equal, make_batches
directory = os.path.abspath("volume/state")
flags = ("--torus=2x1x1", "--experts=8", "--top-k=2", "--hidden=64")
subprocess.run([sys.argv[1], "up", "--state-dir", directory, *flags], check=True)
try:
    with hulmesh.connect(directory, [0]) as client:
        batches = make_batches(client, 8)
        step = client.exchange(batches).step
        assert_results_equal({0: client.fetch(step, 0)}, batches)
finally:
    subprocess.run([sys.argv[1], "down", "--state-dir", directory], check=True)
"""


@pytest.mark.skipif(
    subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0,
    reason="needs a mount namespace",
)
def test_results_are_stored_on_sectors_of_16_kib(hulmesh_path, tmp_path):
    command = ["unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, "sh", sys.executable, "-c"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))}
    process = subprocess.run([*command, STEP_PROGRAM, hulmesh_path], cwd=tmp_path, env=environment)
    (tmp_path / "image").unlink(missing_ok=True)
    if process.returncode == SKIP_CODE:
        pytest.skip("the kernel cannot mount such a device")
    assert process.returncode == 0
