"""`status --check` fails whenever no durable step can store its copies."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time

import pytest
from test_stop_checks import delay_syncs

from python_support import make_batches, start_small_cluster, wait_for_member_count, wait_until

FULL_DISKS_SCRIPT = """
import os, subprocess, sys
import pytest
import hulmesh
from python_support import make_batches, wait_until

program, directory = sys.argv[1:]
def run_program(*arguments):
    return subprocess.run([program, *arguments, "--state-dir", directory]).returncode

run_program("up", "--torus=2x2x1", "--experts=16", "--top-k=2", "--prepare-only")
os.makedirs(f"{directory}/machines", exist_ok=True)
subprocess.run(["mount", "-ttmpfs", "-osize=1g", "tmpfs", f"{directory}/machines"], check=True)
run_program("up", "--link-rate=unlimited")
subprocess.run(["mount", "-oremount,size=16m", f"{directory}/machines"], check=True)
with hulmesh.connect(directory, [0]) as client:
    batches = make_batches(client, 20000)
    with pytest.raises(hulmesh.StepFailed, match="bytes free"):
        client.exchange(batches)
    wait_until(lambda: run_program("status", "--check") == 4)
    subprocess.run(["mount", "-oremount,size=1g", f"{directory}/machines"], check=True)
    wait_until(lambda: run_program("status", "--check") == 0)
run_program("down")
"""

OVERFLOWING_DRAIN_SCRIPT = """
import json, os, subprocess, sys
import hulmesh
from python_support import make_batches

program, directory = sys.argv[1:]
def run_program(*arguments):
    command = [program, *arguments, "--state-dir", directory]
    return subprocess.run(command, stderr=subprocess.PIPE, text=True)

run_program("up", "--torus=3x1x1", "--experts=6", "--top-k=1", "--hidden=2048", "--replicas=2",
            "--compression=off", "--link-rate=unlimited", "--retain-steps=12", "--prepare-only")
paths = [f"{directory}/machines/{machine}/data" for machine in range(3)]
for path in paths:
    os.makedirs(path, exist_ok=True)
    subprocess.run(["mount", "-ttmpfs", "-osize=1g", "tmpfs", path], check=True)
run_program("up")
with hulmesh.connect(directory, range(3), timeout=100) as client:
    batches = make_batches(client, 1000)
    for _ in range(12):
        client.exchange(batches)
    # The copies of machine 2 have 48 MB for each of the others.
    for path in paths[:2]:
        usage = os.statvfs(path)
        size = (usage.f_blocks - usage.f_bfree) * usage.f_frsize + (24 << 20)
        subprocess.run(["mount", f"-oremount,size={size}", path], check=True)
    process = run_program("drain", "--machines=2", "--timeout=30")
    assert "stay in service, because their copies do not fit" in process.stderr, process.stderr
    status = subprocess.check_output([program, "status", "--json", "--state-dir", directory])
    assert json.loads(status)["drained_machines"] == []
    client.exchange(batches)
run_program("down")
"""


def find_storage_problem(run_hulmesh, state_directory):
    process = run_hulmesh(
        "status", "--state-dir", state_directory, "--check", "--json", check=False
    )
    for problem in json.loads(process.stdout)["problems"]:
        if problem["kind"] == "storage_unavailable":
            assert process.returncode in (3, 4)
            return problem["message"]
    return ""


def test_one_member_is_too_few_for_two_copies(run_hulmesh):
    with start_small_cluster("2x1x1", replicas=2, allow_faults=True) as cluster:
        cluster.inject_fault("kill", machine=1)
        wait_for_member_count(cluster, 1)
        assert "needs a second one" in find_storage_problem(run_hulmesh, cluster.state_dir)


def test_one_host_is_too_few_until_the_other_is_drained(create_hosts, run_hulmesh, tmp_path):
    hosts = create_hosts("--replicas=4", torus="1x1x4", a="z=0-2 etcd", b="z=3 etcd", c="etcd")
    hosts.start_all()
    hosts.run("b", "fault", "kill", "--machine=3")
    wait_until(lambda: "needs a second host" in find_storage_problem(run_hulmesh, tmp_path / "a"))
    hosts.run("a", "drain", "--machines=3")
    assert not find_storage_problem(run_hulmesh, tmp_path / "a")


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_hung_disk_is_critical_while_a_step_needs_it(run_hulmesh):
    with start_small_cluster("2x1x1", fsync=True) as cluster, cluster.connect([0]) as client:
        client.exchange(make_batches(client, 10))
        pid = int((cluster.state_dir / "machines/1/pid").read_text().split()[0])
        with delay_syncs(pid):
            step = client.submit(make_batches(client, 10), timeout=100)
            wait_until(lambda: "[1]" in find_storage_problem(run_hulmesh, cluster.state_dir))
        step.result()
        wait_until(lambda: not find_storage_problem(run_hulmesh, cluster.state_dir))


def run_with_own_mounts(script, hulmesh_path):
    unshare = ["unshare", "--map-root-user", "--mount", "--pid", "--mount-proc", "--kill-child"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("user namespaces are not available")
    with tempfile.TemporaryDirectory(prefix="hulmesh-") as parent:
        subprocess.run(
            [*unshare, sys.executable, "-c", script, hulmesh_path, f"{parent}/state"],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            timeout=300,
            check=True,
        )


def test_full_disks_are_critical_until_they_have_space(hulmesh_path):
    run_with_own_mounts(FULL_DISKS_SCRIPT, hulmesh_path)


def test_drain_whose_copies_do_not_fit_leaves_the_machine_in_service(hulmesh_path):
    run_with_own_mounts(OVERFLOWING_DRAIN_SCRIPT, hulmesh_path)


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_host_is_not_safe_to_stop_beside_a_hung_result_disk(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=3")
    hosts.start_all()
    pid = int((tmp_path / "a/machines/0/pid").read_text().split()[0])
    with delay_syncs(pid):
        hosts.run_step("a")
        wait_until(lambda: 0 in hosts.get_status("b")["slow_disks"])
        time.sleep(5)  # After which the disk counts as hung.
        hosts.assert_refused("b", "disks of machines [0]", "down", "--if-safe")
