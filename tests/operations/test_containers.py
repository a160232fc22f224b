"""Commands outside the PID namespaces of the processes that they manage."""

import contextlib
import subprocess
import threading

import pytest

from python_support import wait_until

UNSHARE = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]

pytestmark = pytest.mark.skipif(
    subprocess.run([*UNSHARE, "true"], capture_output=True).returncode != 0,
    reason="needs PID namespaces",
)


@pytest.fixture
def hosts(create_hosts, hulmesh_path, tmp_path):
    """One host, whose processes each run in a container that is restarted when it ends."""
    hosts = create_hosts(a="z=0 etcd")
    hosts.start("a", "--prepare-only")
    is_stopping = threading.Event()

    def supervise_process(*arguments):
        command = [*UNSHARE, hulmesh_path, *arguments, "--state-dir", tmp_path / "a"]
        while not is_stopping.wait(0.5):
            with subprocess.Popen(command) as process:
                while process.poll() is None and not is_stopping.wait(0.05):
                    pass
                process.kill()

    with contextlib.ExitStack() as cleanup:
        for arguments in [("node", "--machine=0"), *(("etcd", f"--member={i}") for i in range(3))]:
            thread = threading.Thread(target=supervise_process, args=arguments)
            thread.start()
            cleanup.callback(thread.join)
        cleanup.callback(is_stopping.set)
        hosts.wait_until_healthy()
        yield hosts


def test_down_does_not_take_running_processes_for_stopped_ones(hosts, hulmesh_path, tmp_path):
    result = hosts.run_step()
    assert hosts.get_status()["running_process_count"] == 1
    hosts.assert_refused("a", "lose their last host", "down", "--if-safe", "--remove")
    for arguments in (("down", "--remove"), ("node", "--machine=0")):
        command = [*UNSHARE, hulmesh_path, *arguments, "--state-dir", tmp_path / "a"]
        process = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert process.returncode == 1 and "in another container" in process.stderr
    hosts.assert_stored(*result)


def test_readiness_probe_works_in_another_container(hosts, hulmesh_path, tmp_path):
    command = [*UNSHARE, hulmesh_path, "ready", "--machine=0", "--state-dir", tmp_path / "a"]
    wait_until(lambda: subprocess.run(command).returncode == 0)
    hosts.run("a", "fault", "pause", "--machine=0")
    assert (
        "machine 0 does not answer"
        in subprocess.run(command, capture_output=True, text=True).stderr
    )


def test_rotation_restarts_members_in_containers(hosts, run_hulmesh, tmp_path):
    run_hulmesh("credentials", "--output", tmp_path / "new_keys")
    hosts.rotate("a", "new_keys")
    wait_until(lambda: hosts.list_accepting_members("new_keys") == [0, 1, 2])
    assert hosts.list_accepting_members("keys") == []
    hosts.run_step()
