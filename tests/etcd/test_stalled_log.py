"""A node whose log accepts no writes keeps serving."""

import fcntl
import os
import subprocess

import hulmesh
from python_support import assert_results_equal, make_batches, wait_until


def test_root_serves_while_its_log_is_blocked(start_cluster, run_hulmesh, hulmesh_path):
    directory = start_cluster("--torus=1x1x1", "--experts=8", "--hidden=32", "--allow-faults")
    run_hulmesh("fault", "--state-dir", directory, "kill", "--machine=0")
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb", 0) as writer:
        pipe_size = fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)
        writer.write(b"\n" * pipe_size)
        command = [hulmesh_path, "node", "--state-dir", directory, "--machine=0"]
        with subprocess.Popen(command, stderr=writer) as process:
            try:
                writer.close()
                wait_until(
                    lambda: (
                        run_hulmesh("status", "--state-dir", directory, check=False).returncode == 0
                    )
                )
                with hulmesh.connect(directory, [0]) as client:
                    batches = make_batches(client, 5)
                    assert_results_equal(client.exchange(batches), batches)
                assert any(b"1 members, root 0" in line for line in reader)
            finally:
                process.kill()
