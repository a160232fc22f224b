"""Nodes at the limits of their disk space and their file descriptors."""

import contextlib
import os
import resource
import socket
import subprocess
import sys
import tempfile
import time

import pytest

from python_support import assert_results_equal, make_batch, start_small_cluster, wait_until

# Starts machines that share a file system of `disk_bytes`: 8, unless a flag sets --topology.
SHARED_DISK_PRELUDE = """
import os, shutil, subprocess, sys
import pytest
import hulmesh
from python_support import assert_results_equal, make_batches, wait_until

program, directory, disk_bytes, *flags = sys.argv[1:]
def run_program(*arguments):
    subprocess.run([program, *arguments, "--state-dir", directory], check=True)

flags += [] if "--topology" in flags else ["--torus=2x2x2"]
flags += ["--experts=8", "--top-k=1", "--link-rate=unlimited", "--compression=off"]
run_program("up", "--prepare-only", "--hidden=1024", *flags)
machines = f"{directory}/machines"
subprocess.run(["mount", "-ttmpfs", f"-osize={disk_bytes}", "tmpfs", machines], check=True)
run_program("up")
client = hulmesh.connect(directory, map(int, os.listdir(machines)))
"""


def run_in_namespace(hulmesh_path, script, *arguments):
    unshare = ["unshare", "--map-root-user", "--mount", "--pid", "--mount-proc", "--kill-child"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("user namespaces are not available")
    with tempfile.TemporaryDirectory(prefix="hulmesh-") as parent:
        arguments = [hulmesh_path, f"{parent}/state", *map(str, arguments)]
        subprocess.run(
            [*unshare, sys.executable, "-c", script, *arguments],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            timeout=300,
            check=True,
        )


def compute_documented_disk_bytes(token_count):
    step_bytes = 2 * token_count * (2 * 1024 + 41)
    # 8 steps are retained and one runs. The rest is for each machine's margin.
    return step_bytes * 19 // 2 * 16 // 15


def test_no_step_fails_on_a_disk_of_the_documented_size(hulmesh_path):
    script = """
batches = make_batches(client, 512)
results = [client.exchange(batches) for _ in range(30)]
assert_results_equal(results[-1], batches)
assert (client.fetch(results[-8].step, 5).output == results[-8][5].output).all()
"""
    disk_bytes = compute_documented_disk_bytes(token_count=8 * 512)
    run_in_namespace(hulmesh_path, SHARED_DISK_PRELUDE + script, disk_bytes)


def test_copies_on_a_sparse_graph_fit_a_disk_of_the_documented_size(hulmesh_path, tmp_path):
    # Machine 0 has the leaves 1-4. The links 3 +x, 2 +x and 2 -x form a triangle of the last three.
    edges_path = tmp_path / "edges.txt"
    edges_path.write_text("3 4\n2 3\n2 4\n0 1\n0 2\n0 3\n0 4\n")
    script = """
for machine, direction in ((2, "+x"), (2, "-x"), (3, "+x")):
    run_program("fault", "cut_link", f"--machine={machine}", f"--direction={direction}")
batches = make_batches(client, 820)
results = [client.exchange(batches) for _ in range(30)]
assert (client.fetch(results[-8].step, 4).output == results[-8][4].output).all()
"""
    disk_bytes = compute_documented_disk_bytes(token_count=5 * 820)
    flags = ("--topology", edges_path, "--allow-faults")
    run_in_namespace(hulmesh_path, SHARED_DISK_PRELUDE + script, disk_bytes, *flags)


def test_status_reports_a_disk_without_space_for_results(hulmesh_path):
    script = """
import json, os, subprocess, sys

program, directory = sys.argv[1:]
def run_program(*arguments):
    return subprocess.check_output([program, *arguments, "--state-dir", directory])

def list_problems():
    return [problem["kind"] for problem in json.loads(run_program("status", "--json"))["problems"]]

os.mkdir(directory)
subprocess.run(["mount", "-ttmpfs", "-osize=3g,mode=700", "tmpfs", directory], check=True)
run_program("up", "--torus=2x2x1", "--experts=8")
assert "low_disk" not in list_problems()
# Over 1 GB stays free, but the headroom and the growth of the etcd members take all but 58 MiB.
subprocess.run(["mount", "-oremount,size=1700m", directory], check=True)
assert "low_disk" in list_problems()
"""
    run_in_namespace(hulmesh_path, script)


def test_status_measures_the_disk_of_the_machines(hulmesh_path):
    script = """
import json

output = subprocess.check_output([program, "status", "--json", "--state-dir", directory])
status = json.loads(output)
assert 100 << 20 < status["free_result_bytes"] <= 120 << 20
assert "low_disk" in [problem["kind"] for problem in status["problems"]]
"""
    run_in_namespace(hulmesh_path, SHARED_DISK_PRELUDE + script, 128 << 20)


def test_machines_on_one_disk_leave_its_headroom(hulmesh_path):
    script = """
for token_count in (500, 700, 900, 1100):
    batches = make_batches(client, token_count)
    with pytest.raises(hulmesh.StepFailed, match="all lack the space"):
        for _ in range(20):
            client.exchange(batches)
    # Each machine may take one small file for its metadata from the headroom.
    wait_until(lambda: shutil.disk_usage(machines).free >= (8 << 20) - 8 * (32 << 10))
    run_program("results", "release", "--all")
"""
    run_in_namespace(hulmesh_path, SHARED_DISK_PRELUDE + script, 128 << 20, "--retain-steps=1000")


def test_results_leave_etcd_its_space_and_a_full_disk_starts(hulmesh_path):
    script = """
import os, shutil, subprocess, sys
from pathlib import Path
import pytest
import hulmesh
from python_support import make_batches

program, directory = sys.argv[1:]
def run_program(*arguments):
    subprocess.run([program, *arguments, "--state-dir", directory], check=True)

parent = Path(directory).parent
subprocess.run(["mount", "-ttmpfs", "-osize=2g", "tmpfs", parent], check=True)
run_program("up", "--torus=2x1x1", "--experts=2", "--top-k=1", "--hidden=1024",
            "--link-rate=unlimited", "--retain-steps=1000")
with hulmesh.connect(directory, range(2)) as client:
    batches = make_batches(client, 2000)
    first = client.exchange(batches)
    with pytest.raises(hulmesh.StepFailed, match="all lack the space"):
        for _ in range(200):
            client.exchange(batches)
etcd_bytes = sum(path.stat().st_size for path in Path(directory).glob("etcd/*/data/member/*/*"))
assert shutil.disk_usage(parent).free + etcd_bytes >= 3 * (512 << 20)
run_program("down")

# A member that has run out of space has no next log file.
for path in Path(directory).glob("etcd/*/data/member/wal/*.tmp"):
    path.unlink()
with open(parent / "filler", "wb") as file:
    os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(parent).free)
run_program("up")
log_paths = Path(directory).glob("etcd/*/data/member/wal/*.tmp")
assert [path.stat().st_size for path in log_paths] == [64_000_000] * 3
with hulmesh.connect(directory, range(2)) as client:
    assert (client.fetch(first.step, 1).output == first[1].output).all()
    client.release(first.step)
"""
    run_in_namespace(hulmesh_path, script)


@pytest.mark.parametrize("command", ["fault", "node"])
def test_node_restarts_on_a_disk_without_a_free_byte(hulmesh_path, command):
    script = (
        f"command = {command!r}"
        + """
import json, os
def count_members():
    output = subprocess.run([program, "status", "--json", "--state-dir", directory],
                            stdout=subprocess.PIPE).stdout
    return json.loads(output).get("member_count")

batches = make_batches(client, 8)
step = client.exchange(batches).step
client.close()
run_program("fault", "kill", "--machine=5")
wait_until(lambda: count_members() == 7)
os.unlink(f"{machines}/5/pid")  # Any other writer can take the block that its replacement frees.
with open(f"{machines}/0/filler", "wb") as file:
    os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(machines).free)
if command == "fault":
    run_program("fault", "restart", "--machine=5")
else:
    node = subprocess.Popen([program, "node", "--machine=5", "--state-dir", directory])
wait_until(lambda: count_members() == 8)
with hulmesh.connect(directory, []) as client:
    assert_results_equal({5: client.fetch(step, 5)}, {5: batches[5]})
"""
    )
    flags = ("--copies=1", "--allow-faults")
    run_in_namespace(hulmesh_path, SHARED_DISK_PRELUDE + script, 128 << 20, *flags)


def test_supervised_processes_restart_on_a_full_disk(hulmesh_path):
    script = """
import shutil, subprocess, sys
from pathlib import Path
import hulmesh
from python_support import assert_results_equal, make_batches, wait_until

program, directory = sys.argv[1:]
def start_program(*arguments):
    return subprocess.Popen([program, *arguments, "--state-dir", directory])

def start_processes():
    processes = [start_program("etcd", f"--member={index}") for index in range(3)]
    processes += [start_program("node", f"--machine={index}") for index in range(2)]
    def is_serving():
        assert [process.poll() for process in processes] == [None] * 5
        return start_program("status", "--check").wait() == 0
    wait_until(is_serving)
    return processes

parent = Path(directory).parent
subprocess.run(["mount", "-ttmpfs", "-osize=2g", "tmpfs", parent], check=True)
flags = ["--torus=2x1x1", "--experts=2", "--top-k=1", "--hidden=64", "--link-rate=unlimited"]
assert start_program("up", "--prepare-only", *flags).wait() == 0
processes = start_processes()
with hulmesh.connect(directory, range(2)) as client:
    batches = make_batches(client, 8)
    step = client.exchange(batches).step
for process in processes:
    process.kill()
    process.wait()
subprocess.run(["fallocate", f"-l{shutil.disk_usage(parent).free}", parent / "filler"], check=True)
start_processes()
with hulmesh.connect(directory, []) as client:
    assert_results_equal({rank: client.fetch(step, rank) for rank in batches}, batches)
"""
    run_in_namespace(hulmesh_path, script)


# Starts a cluster whose state directory has a file system of its own.
OWN_DISK_PRELUDE = """
import shutil, subprocess, sys
from pathlib import Path

program, directory = sys.argv[1], Path(sys.argv[2])
def run_program(*arguments, exit_code=0):
    command = [program, *arguments, "--state-dir", directory]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode == exit_code, process.stderr
    return process.stderr

def set_free_space(free_bytes):
    path = directory.parent / "filler"
    path.unlink(missing_ok=True)
    size = shutil.disk_usage(directory).free - free_bytes
    subprocess.run(["fallocate", f"-l{size}", path], check=True)

subprocess.run(["mount", "-ttmpfs", "-osize=2g", "tmpfs", directory.parent], check=True)
run_program("up", "--torus=2x1x1", "--experts=2", "--top-k=1", "--hidden=64")
"""


def test_rotation_releases_the_reserves_on_a_full_disk(hulmesh_path):
    script = """
subprocess.run([program, "credentials", "--output", directory.parent / "keys"], check=True)
set_free_space(24_000)
run_program("rotate", "--credentials", directory.parent / "keys", "--timeout=90")
"""
    run_in_namespace(hulmesh_path, OWN_DISK_PRELUDE + script)


def test_recovery_names_the_missing_space_and_uses_the_reserve(hulmesh_path):
    script = """
run_program("down")
for member in (0, 1):
    shutil.rmtree(directory / f"etcd/{member}")
set_free_space(1 << 20)
assert "MiB for a copy of" in run_program("recover", "--accept-loss", exit_code=1)
assert not (directory / "etcd/2/data/recovery").exists()
set_free_space(140 << 20)
run_program("recover", "--accept-loss")
"""
    run_in_namespace(hulmesh_path, OWN_DISK_PRELUDE + script)


def test_supervised_member_without_its_directory_names_the_remedy(hulmesh_path):
    script = """
run_program("down")
shutil.rmtree(directory / "etcd/0")
assert "`hulmesh up --prepare-only`" in run_program("etcd", "--member=0", exit_code=1)
run_program("up", "--prepare-only")
assert (directory / "etcd/0").is_dir()
"""
    run_in_namespace(hulmesh_path, OWN_DISK_PRELUDE + script)


def test_idle_connections_leave_a_node_the_descriptors_for_its_files():
    with (
        start_small_cluster("2x1x1", hidden=1024) as cluster,
        cluster.connect([0]) as client,
        contextlib.ExitStack() as cleanup,
    ):
        directory = cluster.state_dir / "machines" / "1"
        process_id = int((directory / "pid").read_text().split()[0])
        _, hard_limit = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (64, hard_limit))
        for name in ("client.sock", "admin.sock"):
            for _ in range(30):
                cleanup.enter_context(socket.socket(socket.AF_UNIX)).connect(str(directory / name))
        log_path = cluster.state_dir / "cluster.log"
        wait_until(lambda: "cannot accept a connection" in log_path.read_text())
        time.sleep(0.3)
        batches = {0: make_batch(client.settings, 2000)}
        for _ in range(3):
            assert_results_equal(client.exchange(batches), batches)
        assert cluster.get_status()["dead_machines"] == []
