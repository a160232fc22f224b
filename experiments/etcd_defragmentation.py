"""Defragments an etcd follower while it applies a snapshot, and then restarts it.

Runs three members of the `etcd` in PATH on a loopback address, without Hulmesh. With `--control`,
it does the same without the defragmentation. See journal/etcd-corruption.md.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

IP = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}.1"
CATCH_UP_ENTRY_COUNT = 5000  # The leader keeps this many entries before its snapshot.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def make_url(member: int, is_peer: bool = False) -> str:
    return f"http://{IP}:{23790 + 2 * member + is_peer}"


def post(member: int, method: str, request: dict[str, Any]) -> Any:
    url = f"{make_url(member)}/v3/{method}"
    with OPENER.open(url, json.dumps(request).encode(), timeout=30) as response:
        return json.load(response)


def start_member(directory: Path, member: int) -> subprocess.Popen[bytes]:
    peers = ",".join(f"member{index}={make_url(index, True)}" for index in range(3))
    flags = {
        "name": f"member{member}",
        "data-dir": directory / str(member),
        "initial-cluster": peers,
        "listen-peer-urls": make_url(member, True),
        "initial-advertise-peer-urls": make_url(member, True),
        "listen-client-urls": make_url(member),
        "advertise-client-urls": make_url(member),
        "snapshot-count": 100,
        "pre-vote": "true",
        "logger": "zap",
        "log-level": "error",
    }
    with (directory / f"{member}.log").open("wb") as log:
        arguments = [f"--{name}={value}" for name, value in flags.items()]
        return subprocess.Popen(["etcd", *arguments], stderr=log)


def wait_for_status(process: subprocess.Popen[bytes], member: int, revision: int = 0) -> Any:
    """Returns None if the member exits, or has not reached `revision` after 30 s."""
    deadline = time.monotonic() + 30
    while process.poll() is None and time.monotonic() < deadline:
        try:
            status = post(member, "maintenance/status", {})
            if int(status["header"]["revision"]) >= revision:
                return status
        except OSError:
            pass
        time.sleep(0.05)
    return None


def write_entries(member: int, count: int) -> None:
    for _ in range(count):
        post(member, "kv/put", {"key": "BBBB", "value": "AAAA"})


def run_trial(directory: Path, processes: list[subprocess.Popen[bytes]], is_control: bool) -> str:
    processes += [start_member(directory, member) for member in range(3)]
    statuses = [wait_for_status(process, member) for member, process in enumerate(processes)]
    leader = [status["header"]["member_id"] for status in statuses].index(statuses[0]["leader"])
    follower = (leader + 1) % 3
    for index in range(50):  # 37 MB, so that a defragmentation takes a while.
        post(leader, "kv/put", {"key": f"AAAA{index:04}", "value": "A" * 1_000_000})
    processes[follower].send_signal(signal.SIGSTOP)
    # The leader first fills the follower's socket with entries, which need no snapshot.
    arguments = leader, 3 * CATCH_UP_ENTRY_COUNT // 16
    writers = [threading.Thread(target=write_entries, args=arguments) for _ in range(16)]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
    revision = int(post(leader, "maintenance/status", {})["header"]["revision"])
    processes[follower].send_signal(signal.SIGCONT)
    deadline = time.monotonic() + 30
    try:
        while not is_control and time.monotonic() < deadline:
            post(follower, "maintenance/defragment", {})
            if int(post(follower, "maintenance/status", {})["header"]["revision"]) >= revision:
                break
    except OSError:
        pass  # The member may have exited.
    state = "exited before its restart"
    if wait_for_status(processes[follower], follower, revision):
        descriptors = Path(f"/proc/{processes[follower].pid}/fd")
        time.sleep(1)  # etcd closes the previous database in the background.
        paths = [os.path.realpath(path) for path in descriptors.iterdir()]
        state = f"served from {[Path(path).name for path in paths if '/snap/db' in path]}"
        processes[follower].kill()
        processes[follower].wait()
        processes[follower] = start_member(directory, follower)
        if wait_for_status(processes[follower], follower, revision):
            return f"{state}; restarted"
    lines = (directory / f"{follower}.log").read_text().splitlines()
    return f"{state}; failed: {next((line for line in lines if 'panic' in line), '')[:260]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=5)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    for _ in range(options.trials):
        processes: list[subprocess.Popen[bytes]] = []
        with tempfile.TemporaryDirectory() as directory:
            try:
                print(run_trial(Path(directory), processes, options.control), flush=True)
            finally:
                for process in processes:
                    process.kill()
                    process.wait()


if __name__ == "__main__":
    main()
