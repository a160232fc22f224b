"""Fixtures that run the built program and start real clusters."""

import contextlib
import fcntl
import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from loopback_networks import reserve_loopback_network

BUILD_DIRECTORY = Path(__file__).resolve().parent.parent / "build"
# The clients of a test, also those in its subprocesses, are one launch.
os.environ["HULMESH_LAUNCH_ID"] = "test"


@pytest.fixture(scope="session")
def hulmesh_path():
    """The program under test: HULMESH_PROGRAM, or else that of the build directory."""
    return Path(os.environ.get("HULMESH_PROGRAM", BUILD_DIRECTORY / "bin" / "hulmesh")).resolve()


def print_etcd_logs(directory):
    """Adds the hosts in `directory` to a failure's report, before the test removes them."""
    for path in sorted(directory.glob("*/etcd/*/etcd.log")):
        print(path, *path.read_text(errors="replace").splitlines()[-8:], sep="\n  ")


@pytest.fixture(scope="session")
def run_hulmesh(hulmesh_path):
    """Returns a function that runs the program and, with check=True, expects exit code 0."""

    def run_program(*arguments, check=True, timeout=300, **options):
        command = [str(hulmesh_path), *map(str, arguments)]
        process = subprocess.run(
            command, capture_output=True, text=True, timeout=timeout, **options
        )
        if check and process.returncode != 0 and "--state-dir" in command:
            print_etcd_logs(Path(command[command.index("--state-dir") + 1]).parent)
        if check:
            assert process.returncode == 0, f"{command}\n{process.stdout}\n{process.stderr}"
        return process

    return run_program


@pytest.fixture
def large_cluster_lock():
    """Serializes the tests that start over 128 processes, across concurrent pytest processes."""
    with open(BUILD_DIRECTORY / "large_cluster.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


@pytest.fixture
def start_cluster(run_hulmesh):
    """Returns a function that runs `hulmesh up` with its arguments and returns the state directory.

    The clusters are stopped and deleted after the test.
    """
    with contextlib.ExitStack() as cleanup:

        def start_with_flags(*flags):
            # pytest's tmp_path can exceed the 107-byte limit of a Unix socket's path.
            parent = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="hulmesh-"))
            state_directory = Path(parent) / "state"
            cleanup.callback(run_hulmesh, "down", "--state-dir", state_directory, check=False)
            run_hulmesh("up", "--state-dir", state_directory, *flags)
            return state_directory

        yield start_with_flags


@pytest.fixture
def start_host(tmp_path, run_hulmesh):
    """Returns a function that runs `up` for one of the hosts a, b and c of `tmp_path`/hosts."""
    network = reserve_loopback_network()
    lines = [f"{name} {network}.{index + 1}\r\n" for index, name in enumerate("abc")]
    (tmp_path / "hosts").write_text("".join(lines), encoding="utf-8-sig")
    for name in ("keys", "other_keys"):
        run_hulmesh("credentials", "--host-file", tmp_path / "hosts", "--output", tmp_path / name)

    def start_with_flags(name, *flags, keys="keys", create=True, check=True):
        return run_hulmesh(
            *("up", "--state-dir", tmp_path / name, "--torus=2x2x2", "--experts=8", *flags),
            *("--host-file", tmp_path / "hosts", "--host", name, "--credentials", tmp_path / keys),
            *(["--create"] if create else []),
            check=check,
        )

    yield start_with_flags
    for name in "abc":
        run_hulmesh("down", "--state-dir", tmp_path / name, "--remove", check=False)


@pytest.fixture
def create_hosts(tmp_path, run_hulmesh):
    """Returns a function that makes the `CustomHosts` of a ring, without starting them.

    By default, the hosts a, b and c have one machine and one etcd member each.
    """
    from hosts_support import CustomHosts  # It needs the Python package, unlike some tests.

    def create_with_options(*flags, torus=None, **options):
        options = options or {name: f"z={index} etcd" for index, name in enumerate("abc")}
        length = sum("z=" in text for text in options.values())
        torus = torus or f"1x1x{length}"
        defaults = (f"--torus={torus}", "--experts=8", "--top-k=2", "--hidden=32")
        defaults += ("--link-rate=50Mbit", "--allow-faults")
        return CustomHosts(tmp_path, run_hulmesh, options, (*defaults, *flags))

    yield create_with_options
    for path in tmp_path.glob("*/deployment.json"):
        run_hulmesh("down", "--state-dir", path.parent, "--remove", check=False)


@pytest.fixture
def start_dashboard(hulmesh_path):
    """Returns a function that starts `hulmesh dashboard` on a free port and returns its URL."""
    with contextlib.ExitStack() as cleanup:

        def start_for_cluster(state_directory, *flags):
            command = [hulmesh_path, "dashboard", "--state-dir", state_directory, "--port", "0"]
            process = subprocess.Popen([*command, *flags], stdout=subprocess.PIPE, text=True)
            cleanup.enter_context(process)
            cleanup.callback(process.terminate)
            return process.stdout.readline().split()[1]

        yield start_for_cluster
