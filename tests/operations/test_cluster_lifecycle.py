"""`up`, `down`, `node` and `fault`: cleanup, usage errors, credentials and several hosts."""

import concurrent.futures
import configparser
import contextlib
import json
import os
import resource
import select
import shutil
import signal
import socket
import ssl
import stat
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import hulmesh
from python_support import assert_results_equal, make_batches

SMALL_CLUSTER = ("--torus", "2x2x2", "--experts", "8")
ETCD_PORT_COUNT = 6
NOBODY = 65534
UNIT_DIRECTORY = Path(__file__).resolve().parents[2] / "deploy" / "systemd"


def list_processes(directory):
    """Returns the pids of the live processes that have `directory` in their command line,
    except the watchdog child of each live etcd member. An orphaned one counts."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if bytes(directory) not in path.read_bytes():
                continue
            parent_pid = (path.parent / "stat").read_text().rpartition(")")[2].split()[1]
            if Path(f"/proc/{parent_pid}/comm").read_text() != "etcd\n":
                pids.append(int(path.parent.name))
    return pids


def wait_until(predicate, timeout=60):
    deadline = time.monotonic() + timeout
    while not predicate():
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.01)


def assert_fails_with(process, cause):
    assert process.returncode == 1
    assert len(process.stderr.splitlines()) == 1, process.stderr
    assert cause in process.stderr


def get_address(state_directory, port_offset):
    deployment = json.loads((state_directory / "deployment.json").read_text())
    ip = deployment["host_ips"][deployment["local_host_index"]]
    return ip, deployment["base_port"] + port_offset


def request_etcd_version(state_directory, port_offset, sends_certificate=True):
    credentials = state_directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "authority.crt")
    if sends_certificate:
        context.load_cert_chain(credentials / "cluster.crt", credentials / "cluster.key")
    address = get_address(state_directory, port_offset)
    connection = socket.create_connection(address, 30)
    with context.wrap_socket(connection, server_hostname=address[0]) as stream:
        stream.sendall(b"GET /version HTTP/1.0\r\n\r\n")
        return stream.recv(1000)


def has_etcd_member_joined(state_directory, member):
    """A member answers on its client port only after it has joined."""
    with contextlib.suppress(OSError):
        return b"200 OK" in request_etcd_version(state_directory, 2 * member)
    return False


def read_log(state_directory):
    return (state_directory / "cluster.log").read_text()


def read_pid(directory):
    return int((directory / "pid").read_text().splitlines()[0])


@pytest.fixture
def state_directory(tmp_path, run_hulmesh):
    """A directory name that is longer than a Unix socket's address."""
    directory = tmp_path / ("s" * 120)
    yield directory
    run_hulmesh("down", "--state-dir", directory, "--remove", check=False)


@pytest.fixture
def run_up(run_hulmesh, state_directory):
    def run_with_flags(*flags, **options):
        return run_hulmesh("up", "--state-dir", state_directory, *flags, **options)

    return run_with_flags


def test_down_and_up_keep_settings_and_history(run_up, run_hulmesh, state_directory):
    run_up(*SMALL_CLUSTER)
    assert len(list_processes(state_directory)) == 8 + 3
    pids = list_processes(state_directory)
    assert "already running" in run_up().stdout
    assert list_processes(state_directory) == pids
    run_hulmesh("down", "--state-dir", state_directory)
    assert list_processes(state_directory) == []

    assert_fails_with(run_up("--hidden", "64", check=False), "--hidden=64 contradicts")
    assert "8 of 8 machines" in run_up().stdout
    assert read_log(state_directory).count("epoch 1:") == 1
    run_hulmesh("down", "--state-dir", state_directory, "--remove")
    assert not state_directory.exists()


def test_stopped_cluster_takes_new_settings_and_keeps_its_results(
    run_up, run_hulmesh, state_directory
):
    run_up("--torus", "3x1x1", "--experts", "8", "--hidden", "64")
    with hulmesh.connect(state_directory, ranks=[0, 1]) as client:
        batches = make_batches(client, 5)
        step = client.exchange(batches).step
    flags = ("--link-rate=1Gbit", "--policy=static_tree", "--copies=3", "--retain-steps=99")
    assert_fails_with(run_up(*flags, check=False), "stop it with `hulmesh down` first")
    run_hulmesh("down", "--state-dir", state_directory)
    run_up(*flags)
    status = json.loads(run_hulmesh("status", "--state-dir", state_directory, "--json").stdout)
    assert (status["link_rate"], status["policy"]) == ("1Gbit", "static_tree")
    with hulmesh.connect(state_directory, ranks=[0, 1]) as client:
        assert_results_equal({rank: client.fetch(step, rank) for rank in batches}, batches)
        assert_results_equal(client.exchange(batches), batches)


def test_up_starts_only_the_missing_processes(run_up, run_hulmesh, state_directory):
    run_up(*SMALL_CLUSTER)
    victims = {read_pid(state_directory / name) for name in ("machines/3", "etcd/1")}
    survivors = set(list_processes(state_directory)) - victims
    for pid in victims:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: set(list_processes(state_directory)) == survivors)
    wait_until(lambda: "evicted [3]" in read_log(state_directory))
    run_up()
    pids = set(list_processes(state_directory))
    assert len(pids) == 8 + 3 and pids > survivors
    output = run_hulmesh("bench", "--state-dir", state_directory, "--steps=1", "--tokens=5").stdout
    assert "40/40 verified" in output


def test_up_restarts_processes_that_are_still_exiting(run_up, state_directory):
    run_up(*SMALL_CLUSTER, timeout=120)
    pids = [read_pid(path.parent) for path in state_directory.glob("*/*/pid")]
    # At the lowest priority, on the CPU of a busy loop of 1 s, the processes exit slowly.
    cpus = {max(os.sched_getaffinity(0))}
    for thread_id in [int(name) for pid in pids for name in os.listdir(f"/proc/{pid}/task")]:
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread_id, cpus)
            os.setpriority(os.PRIO_PROCESS, thread_id, 19)
    script = f"""
import os, time
os.sched_setaffinity(0, {cpus})
deadline = time.monotonic() + 1
print(flush=True)
while time.monotonic() < deadline:
    pass
"""
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as busy_process:
        busy_process.stdout.readline()
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        start_time = time.monotonic()
        process = run_up(timeout=120, check=False)
    if process.returncode != 0 and time.monotonic() - start_time > 10:
        pytest.skip("the exits may have exceeded the 10 s for which up waits")
    assert "8 of 8 machines" in process.stdout, process.stderr


@pytest.mark.parametrize("process_path", ["etcd/1", "machines/3"])
def test_up_restarts_a_process_that_ends_while_it_waits(run_up, state_directory, process_path):
    """A paused process stands for one that shuts down, or whose container does."""
    run_up(*SMALL_CLUSTER, timeout=120)
    pid = read_pid(state_directory / process_path)
    os.kill(pid, signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(run_up, timeout=120)
        time.sleep(1)
        os.kill(pid, signal.SIGKILL)
        assert "8 of 8 machines" in start.result().stdout
    assert read_pid(state_directory / process_path) != pid


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_up_creates_its_lock_on_a_full_disk(run_up, run_hulmesh, hulmesh_path, state_directory):
    """OP587: on XFS, even an empty file needs free blocks."""
    run_up("--torus=1x1x1", "--experts=8")
    run_hulmesh("down", "--state-dir", state_directory)
    flags = [f"--trace-path={state_directory}/commands.lock", "--inject=openat:error=ENOSPC:when=1"]
    command = ["strace", *flags, hulmesh_path, "up", "--state-dir", state_directory]
    process = subprocess.run(command, capture_output=True, text=True)
    if "(INJECTED)" not in process.stderr:
        pytest.skip(f"ptrace is not permitted: {process.stderr}")
    assert process.returncode == 0, process.stderr


# `down` sends signal 0, SIGSTOP and SIGKILL to each of 11 processes.
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize("kill_call_number", [17, 28])
def test_up_completes_a_killed_down(run_up, hulmesh_path, state_directory, kill_call_number):
    run_up(*SMALL_CLUSTER)
    pids = {read_pid(path.parent) for path in state_directory.glob("*/*/pid")}
    flags = ["--trace=kill", f"--inject=kill:signal=KILL:when={kill_call_number}"]
    command = ["strace", *flags, hulmesh_path, "down", "--state-dir", state_directory]
    trace = subprocess.run(command, capture_output=True, text=True).stderr
    if "kill(" not in trace:
        pytest.skip(f"ptrace is not permitted: {trace}")
    assert "SIGSTOP" in trace and "killed by SIGKILL" in trace
    assert "8 of 8 machines" in run_up().stdout
    assert not pids & set(list_processes(state_directory))
    assert "already running" in run_up().stdout


def test_up_does_not_undo_a_concurrent_down(run_up, run_hulmesh, state_directory):
    run_up(*SMALL_CLUSTER, timeout=120)
    os.kill(read_pid(state_directory / "machines/3"), signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(run_up, timeout=120, check=False)
        lock_path = state_directory / "commands.lock"
        wait_until(lock_path.exists)
        lock_text = f":{lock_path.stat().st_ino} "
        wait_until(lambda: lock_text in Path("/proc/locks").read_text())
        run_hulmesh("down", "--state-dir", state_directory)
        assert start.result().returncode == 1
    assert not list_processes(state_directory)


def test_commands_on_a_copy_leave_the_original_running(
    run_up, run_hulmesh, state_directory, tmp_path
):
    run_up("--torus", "2x1x1", "--experts", "8")
    pids = list_processes(state_directory)
    copy = tmp_path / "copy"
    subprocess.run(["cp", "-al", state_directory, copy], check=True)
    assert_fails_with(run_hulmesh("up", "--state-dir", copy, check=False), "already in use")
    assert "stopped 0 processes" in run_hulmesh("down", "--state-dir", copy, "--remove").stdout
    assert list_processes(state_directory) == pids


@pytest.mark.parametrize("cause", ["program", "ports"])
def test_cluster_starts_after_failed_first_start_of_etcd(
    run_up, run_hulmesh, state_directory, cause
):
    run_up("--torus", "2x1x1", "--experts", "8", "--prepare-only")
    environment = {"PATH": "/absent" if cause == "program" else os.environ["PATH"]}
    with contextlib.ExitStack() as listeners:
        for offset in range(ETCD_PORT_COUNT):
            listeners.enter_context(socket.create_server(get_address(state_directory, offset)))
        for member in range(3):
            arguments = ("etcd", "--state-dir", state_directory, "--member", member)
            assert run_hulmesh(*arguments, check=False, env=environment).returncode != 0
    assert "serving" in run_up().stdout
    # A member with data must never count as new again.
    assert list((state_directory / "etcd").rglob("is_new")) == []


@pytest.mark.parametrize("shape", ["1x1x1", "2x1x1", "3x1x2"])
def test_narrow_torus_serves(run_up, shape):
    assert "serving" in run_up("--torus", shape, "--experts", "8").stdout


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_start_leaves_no_process(hulmesh_path, state_directory, signal_number):
    command = [hulmesh_path, "up", "--state-dir", state_directory, "--torus", "4x4x4"]
    with subprocess.Popen(
        command, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    ) as launcher:
        wait_until((state_directory / "machines/63/pid").exists)
        launcher.send_signal(signal_number)
    assert launcher.returncode == -signal_number
    wait_until(
        lambda: not list_processes(state_directory),
        timeout=60 if signal_number == signal.SIGKILL else 0,
    )
    assert os.listdir(state_directory) == ["cluster.log"]


def test_failed_etcd_is_reported_and_leaves_no_process(run_up, state_directory, tmp_path):
    program = tmp_path / "etcd"
    program.write_text("#!/bin/sh\necho planned failure\n")
    program.chmod(0o700)
    process = run_up(*SMALL_CLUSTER, check=False, env={**os.environ, "PATH": str(tmp_path)})
    assert_fails_with(process, "etcd member 0 exited: planned failure")
    assert list_processes(state_directory) == []


def test_usage_errors_get_one_line(run_up, run_hulmesh, state_directory):
    assert_fails_with(run_up(check=False, env={**os.environ, "PATH": "/absent"}), "etcd-server")
    process = run_up(
        check=False, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
    )
    assert_fails_with(process, "too few file descriptors")

    run_up(*SMALL_CLUSTER, "--prepare-only")
    address = get_address(state_directory, ETCD_PORT_COUNT + 3)
    with socket.create_server(address):
        assert_fails_with(run_up(check=False), f"{address[1]}: Address already in use")
    process = run_hulmesh(
        "fault", "--state-dir", state_directory, "kill", "--machine", 0, check=False
    )
    assert_fails_with(process, "without --allow-faults")

    (state_directory / "cluster.json").unlink()
    assert_fails_with(run_up(check=False), "is stale")


def test_second_process_for_a_machine_is_refused(run_up, run_hulmesh, state_directory):
    run_up(*SMALL_CLUSTER)
    process = run_hulmesh("node", "--state-dir", state_directory, "--machine", 3, check=False)
    assert_fails_with(process, "is in use by process")
    assert len(list_processes(state_directory)) == 8 + 3


def test_commands_of_systemd_units_serve_and_restart(
    run_up, run_hulmesh, hulmesh_path, state_directory
):
    def start_service(name, instance):
        unit = configparser.ConfigParser(interpolation=None)
        unit.read(UNIT_DIRECTORY / f"hulmesh-{name}@.service")
        service = unit["Service"]
        values = {f"/var/lib/{service['StateDirectory']}": state_directory, "%i": str(instance)}
        command = [values.get(word, word) for word in service["ExecStart"].split()]
        # systemd searches for a bare program name, and starts it in / without HOME or a terminal.
        environment = {"PATH": f"{hulmesh_path.parent}:{os.defpath}"}
        process = subprocess.Popen(command, cwd="/", env=environment, stdin=subprocess.DEVNULL)
        cleanup.enter_context(process)
        cleanup.callback(process.kill)
        return process

    def count_members():
        process = run_hulmesh("status", "--state-dir", state_directory, "--json", check=False)
        return json.loads(process.stdout).get("member_count")

    run_up("--torus", "3x1x1", "--experts", 8, "--prepare-only")
    with contextlib.ExitStack() as cleanup:
        nodes = [start_service("node", machine) for machine in range(3)]
        for member in range(3):
            start_service("etcd", member)
        wait_until(lambda: count_members() == 3)
        nodes[1].terminate()
        wait_until(lambda: count_members() == 2)
        start_service("node", 1)
        wait_until(lambda: count_members() == 3)
        output = run_hulmesh("bench", "--state-dir", state_directory, "--steps", 1).stdout
        assert "879/879 verified" in output


def test_only_holders_of_the_credentials_are_admitted(run_up, state_directory):
    run_up(*SMALL_CLUSTER)
    credentials = state_directory / "credentials"
    for directory in (state_directory, credentials, state_directory / "machines"):
        assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    assert {stat.S_IMODE(path.stat().st_mode) for path in credentials.iterdir()} == {0o600}

    with socket.create_connection(get_address(state_directory, ETCD_PORT_COUNT), 30) as link:
        link.sendall(bytes(48))
        assert link.recv(1) == b""
    wait_until(
        lambda: "rejected a link: the peer is not a Hulmesh node" in read_log(state_directory)
    )

    for port_offset in (0, 1):  # The client port and the peer port.
        assert b"200 OK" in request_etcd_version(state_directory, port_offset)
        with pytest.raises((ssl.SSLError, ConnectionError)):
            request_etcd_version(state_directory, port_offset, sends_certificate=False)


def run_as_nobody(function, group_ids):
    """Returns whether `function` returns in a child process of the user nobody."""
    pid = os.fork()
    if pid == 0:
        try:
            os.setgroups(group_ids)
            os.setgid(NOBODY)
            os.setuid(NOBODY)
            function()
            os._exit(0)
        finally:
            traceback.print_exc()
            os._exit(1)
    return os.waitpid(pid, 0)[1] == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as a second user")
def test_client_group_runs_steps_and_status_without_secrets(
    start_cluster, run_hulmesh, hulmesh_path
):
    group_id = 54321
    directory = start_cluster("--torus=2x1x1", "--experts=8", f"--client-group={group_id}")
    directory.parent.chmod(0o711)
    program = shutil.copy(hulmesh_path, directory.parent)
    with hulmesh.connect(directory, ranks=[0]) as client:
        batches = make_batches(client, 5)
        assert_results_equal(client.exchange(batches), batches)

    def use_cluster():
        with hulmesh.connect(directory, ranks=[0], timeout=30) as client:
            assert_results_equal(client.exchange(batches), batches)
        command = [program, "status", "--state-dir", directory, "--json"]
        status = json.loads(subprocess.check_output(command))
        assert status["running_process_count"] == 2
        assert [member["is_healthy"] for member in status["etcd_members"]] == [None] * 3
        for name in ("credentials", "etcd", "cluster.log", "machines/0/data"):
            assert not os.access(directory / name, os.R_OK)
        assert not os.access(directory / "machines/0/admin.sock", os.W_OK)

    def find_no_access():
        assert not os.access(directory / "machines/0/client.sock", os.W_OK)

    assert run_as_nobody(use_cluster, [group_id])
    assert run_as_nobody(find_no_access, [])
    run_hulmesh("down", "--state-dir", directory)
    run_hulmesh("up", "--state-dir", directory, "--link-rate=1Gbit")
    assert run_as_nobody(use_cluster, [group_id])
    run_hulmesh("up", "--state-dir", directory, "--client-group", "")
    assert run_as_nobody(find_no_access, [group_id])


def test_three_hosts_form_one_cluster_and_replace_a_lost_host(start_host, run_hulmesh, tmp_path):
    start_host("a", "--no-wait")
    start_host("b", "--no-wait")
    assert "3 of 8 machines (2x2x2) serving" in start_host("c").stdout

    wait_until(lambda: has_etcd_member_joined(tmp_path / "c", 2))
    run_hulmesh("down", "--state-dir", tmp_path / "c")
    shutil.rmtree(tmp_path / "c")
    start_host("c", create=False)
    wait_until(lambda: has_etcd_member_joined(tmp_path / "c", 2))


def test_host_serves_after_reboot_while_another_is_down(start_host, run_hulmesh, tmp_path):
    for name in "abc":
        start_host(name, *(["--no-wait"] if name != "c" else []))
    for member, name in enumerate("ab"):
        wait_until(lambda m=member, n=name: has_etcd_member_joined(tmp_path / n, m))
    run_hulmesh("down", "--state-dir", tmp_path / "c")
    wait_until(lambda: ": 5 members" in read_log(tmp_path / "a") + read_log(tmp_path / "b"))
    run_hulmesh("down", "--state-dir", tmp_path / "b")
    process = run_hulmesh("up", "--state-dir", tmp_path / "b")
    assert "of host c are missing" in process.stderr
    run_hulmesh("status", "--state-dir", tmp_path / "b")

    # Without a quorum the host does not serve, but waits for the others.
    for name in "ab":
        run_hulmesh("down", "--state-dir", tmp_path / name)
    process = run_hulmesh("up", "--state-dir", tmp_path / "b", "--timeout", 1, check=False)
    assert_fails_with(process, "etcd has no quorum")
    assert len(list_processes(tmp_path / "b")) == 3 + 1


def test_placement_excludes_a_host_directly_after_its_stop(start_host, run_hulmesh, tmp_path):
    for name in "abc":
        start_host(name, *(["--no-wait"] if name != "c" else []))
    dead_machines = [int(path.name) for path in (tmp_path / "a/machines").iterdir()]
    run_hulmesh("down", "--state-dir", tmp_path / "a")
    output_path = tmp_path / "placement.json"
    run_hulmesh(
        "place", "--state-dir", tmp_path / "c", "--exclude-dead", "--apply", "--output", output_path
    )
    (row,) = json.loads(output_path.read_text())["physical_to_logical_map"]
    hosts = {slot // (len(row) // 8) for slot, expert in enumerate(row) if expert >= 0}
    assert hosts.isdisjoint(dead_machines) and set(row) >= set(range(8))


def test_down_hands_over_and_refuses_unsafe_stops(start_host, run_hulmesh, tmp_path):
    def get_status(name):
        process = run_hulmesh("status", "--state-dir", tmp_path / name, "--json", check=False)
        return json.loads(process.stdout)

    def stop_host(name, *flags):
        return run_hulmesh("down", "--state-dir", tmp_path / name, *flags, check=False)

    # Each machine hosts experts 0 to 6, and only machine 0, on host a, hosts expert 7.
    row = [
        expert if expert < 7 or machine == 0 else -1 for machine in range(8) for expert in range(8)
    ]
    placement_path = tmp_path / "placement.json"
    placement_path.write_text(json.dumps({"physical_to_logical_map": [row]}))
    for name in "abc":
        start_host(name, "--placement", placement_path, *(["--no-wait"] if name != "c" else []))
    wait_until(lambda: get_status("a")["problems"] == [])
    assert_fails_with(stop_host("a", "--if-safe"), "because experts 7 lose their last host\n")
    assert len(list_processes(tmp_path / "a")) == 2 + 1

    (leader,) = (
        member["host"] for member in get_status("a")["etcd_members"] if member["is_leader"]
    )
    process = stop_host(leader, *(["--if-safe"] if leader != "a" else []))
    assert process.returncode == 0 and "has taken over as the leader" in process.stdout
    other = "c" if leader == "b" else "b"
    assert_fails_with(stop_host(other, "--if-safe"), "etcd loses its quorum")
    assert "warning: etcd loses its quorum" in stop_host(other).stderr
    assert list_processes(tmp_path / other) == []


def test_benchmarks_of_three_hosts_share_steps_and_faults(start_host, run_hulmesh, tmp_path):
    for name in "abc":
        start_host(
            name, "--allow-faults", "--link-rate=50Mbit", *(["--no-wait"] if name != "c" else [])
        )

    def run_bench(name):
        run_hulmesh(
            *("bench", "--state-dir", tmp_path / name, "--json", tmp_path / f"{name}.json"),
            *("--tokens", 50, "--steps", 5, "--fault", "step=2,kind=kill,machine=7"),
            *("--fault", "step=1,kind=slow_link,machine=0,direction=+z,fraction=0.5"),
        )
        return json.loads((tmp_path / f"{name}.json").read_text())["steps"]

    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        first_steps, *_, last_steps = zip(*executor.map(run_bench, "abc"), strict=True)
    # The first host's report covers all machines. The others have three each, of which 7 dies.
    assert [step["verified_count"] for step in first_steps] == [8 * 50, 3 * 50, 3 * 50]
    assert last_steps[0]["token_count"] == 7 * 50
    assert sum(step["token_count"] for step in last_steps[1:]) == 5 * 50
    assert len({step["cluster_step"] for step in last_steps}) == 1


def test_hosts_with_different_static_prices_form_one_cluster(start_host, tmp_path):
    start_host("a", "--policy", "static_tree", "--prepare-only")
    path = tmp_path / "a" / "cluster.json"
    config = json.loads(path.read_text())
    config["static_link_prices"][0] ^= 1
    path.write_text(json.dumps(config))
    start_host("a", "--no-wait")
    start_host("b", "--policy", "static_tree", "--no-wait")
    assert "serving" in start_host("c", "--policy", "static_tree").stdout
    wait_until(lambda: ": 8 members" in "".join(read_log(tmp_path / name) for name in "abc"))


def test_host_with_other_credentials_is_rejected(start_host, tmp_path):
    start_host("a", "--no-wait")
    start_host("b", "--no-wait", keys="other_keys")
    wait_until(lambda: "their credentials differ" in read_log(tmp_path / "b"))
    process = start_host("c", "--timeout", 1, keys="other_keys", check=False)
    assert_fails_with(process, "does not serve after 1 s")
    assert list_processes(tmp_path / "c") == []


@pytest.mark.parametrize("name", ["cluster.key", "cluster.crt", "authority.crt"])
def test_mixed_credentials_are_rejected_and_can_be_repaired(start_host, tmp_path, name):
    shutil.copytree(tmp_path / "keys", tmp_path / "mixed_keys")
    shutil.copy(tmp_path / "other_keys" / name, tmp_path / "mixed_keys")
    assert_fails_with(start_host("a", keys="mixed_keys", check=False), "copy all files")

    start_host("a", "--prepare-only")
    installed_path = tmp_path / "a" / "credentials" / name
    shutil.copy(tmp_path / "other_keys" / name, installed_path)
    start_host("a", "--prepare-only")
    assert installed_path.read_bytes() == (tmp_path / "keys" / name).read_bytes()
    process = start_host("a", keys="other_keys", check=False)
    assert_fails_with(process, "holds a cluster with other credentials")


def test_host_with_the_secret_and_other_certificates_is_rejected(start_host, tmp_path):
    shutil.copy(tmp_path / "keys" / "link_secret", tmp_path / "other_keys")
    start_host("a", "--no-wait")
    start_host("b", "--no-wait", keys="other_keys")
    wait_until(lambda: "their credentials differ" in read_log(tmp_path / "b"))


def test_roofline_reports_a_positive_rate(run_hulmesh):
    process = run_hulmesh("roofline", "--torus", "2x2x1", "--write-bytes", 65536, "--seconds", 0.2)
    write_bytes, gigabytes_per_second, _ = process.stdout.splitlines()[1].split()
    assert write_bytes == "65536"
    assert float(gigabytes_per_second) > 0


def test_up_refuses_a_running_node_of_another_version(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start("a")
    (socket_path,) = (tmp_path / "a/machines/0").glob("admin*")
    socket_path.unlink()
    with (
        socket.socket(socket.AF_UNIX) as listener,
        ThreadPoolExecutor() as executor,
    ):
        with contextlib.chdir(socket_path.parent):  # The full path may be too long.
            listener.bind(socket_path.name)
        listener.listen()
        command = executor.submit(
            hosts.assert_refused, "a", "another version", "up", "--timeout=10"
        )
        while not command.done():
            if not select.select([listener], [], [], 0.1)[0]:
                continue
            with listener.accept()[0] as connection:
                request_id = connection.recv(4096)[:8]
                connection.send(request_id + bytes(100))
        command.result()


def test_down_stops_processes_that_started_concurrently_with_up(
    run_up, run_hulmesh, hulmesh_path, state_directory
):
    run_up(*SMALL_CLUSTER)
    units = [("etcd", f"--member={index}") for index in range(3)]
    units += [("node", f"--machine={index}") for index in range(8)]
    for delay in (0, 0.005, 0.01, 0.015, 0.02) * 2:
        run_hulmesh("down", "--state-dir", state_directory)
        with contextlib.ExitStack() as cleanup, ThreadPoolExecutor() as executor:
            launch = executor.submit(run_up, "--no-wait", check=False)
            time.sleep(delay)
            processes = []
            for unit in units:
                command = [hulmesh_path, *unit, "--state-dir", state_directory]
                processes.append(cleanup.enter_context(subprocess.Popen(command)))
                cleanup.callback(processes[-1].kill)
            launch.result()
            time.sleep(1)
            run_hulmesh("down", "--state-dir", state_directory)
            for process in processes:
                process.wait(5)


def test_only_a_member_with_a_link_is_ready(create_hosts):
    hosts = create_hosts()
    hosts.start("a", "--no-wait")
    wait_until(lambda: "does not serve" in hosts.run("a", "ready", check=False).stderr)
    hosts.start_all()
    hosts.assert_refused("a", "machines [1] are not on this host", "ready", "--machines=0-1")
    hosts.run("a", "ready", "--timeout=60")
    for name in "bc":  # Without etcd's quorum, machine 0 stays a member of its latest epoch.
        hosts.run(name, "down")
    wait_until(lambda: "has no link" in hosts.run("a", "ready", check=False).stderr)


def test_up_rejects_a_placement_below_a_raised_minimum(
    run_up, run_hulmesh, state_directory
):  # OP1047
    run_up("--torus=2x1x1", "--experts=8")
    run_hulmesh("down", "--state-dir", state_directory)
    command = ("up", "--state-dir", state_directory, "--min-replicas=2")
    process = run_hulmesh(*command, check=False)
    assert process.returncode == 1 and "needs each expert on 2" in process.stderr
    run_hulmesh("place", "--state-dir", state_directory, "--exclude-dead", "--apply")
    status = json.loads(run_hulmesh("status", "--state-dir", state_directory, "--json").stdout)
    assert (status["min_replica_count"], status["under_replicated_experts"]) == (2, [])
