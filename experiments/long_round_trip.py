"""Three hosts of four machines, with a round trip between them, under CPU overload and pauses.

Run it as `unshare --map-root-user --net --pid --mount-proc --kill-child python3 THIS_FILE`. The
hosts are network namespaces, whose packets this process delays. See journal/flap-damping.md.
"""

import argparse
import collections
import fcntl
import itertools
import json
import os
import select
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tools"))
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/support"))
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "build/python"))

from real_links import DEFAULT_PROGRAM, run_command

import hulmesh
from python_support import make_batches

HOSTS = range(3)
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def start_network(delay_seconds: float) -> None:
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
    devices = [os.open("/dev/net/tun", os.O_RDWR) for _ in HOSTS]
    for host, device in enumerate(devices):
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN_WITHOUT_HEADER))
        run_command(
            "ip", "-batch", "-", lines=[f"netns add m{host}", f"link set tun0 netns m{host}"]
        )
        lines = ["link set lo up", "link set tun0 up", f"address add 10.1.0.{host + 1}/24 dev tun0"]
        run_command("ip", "-netns", f"m{host}", "-batch", "-", lines=lines)
    if os.fork() != 0:
        return
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout = max(0.0, packets[0][0] - time.monotonic()) if packets else None
        for device in select.select(devices, [], [], timeout)[0]:
            packet = os.read(device, 65536)
            if packet[0] >> 4 == 4 and packet[19] - 1 in HOSTS:  # The destination's last byte.
                packets.append((time.monotonic() + delay_seconds, packet))
        while packets and packets[0][0] <= time.monotonic():
            packet = packets.popleft()[1]
            os.write(devices[packet[19] - 1], packet)


def run_steps(state_directory: Path) -> None:
    """Runs a job on the ranks of host 1 until the process ends, and prints its slow steps."""
    ranks = range(4, 8)
    with hulmesh.connect(state_directory, ranks, world=ranks) as client:
        for step in itertools.count():
            start_time = time.monotonic()
            client.exchange(make_batches(client, 4, step))
            if (seconds := time.monotonic() - start_time) > 3 or step % 10 == 0:
                print(f"step {step}: {seconds:.1f} s", flush=True)


def run_experiment(options: argparse.Namespace, directory: Path) -> None:
    pinning = ("taskset", "--cpu-list", options.cpus)

    def run_on_host(host: int, *arguments: object) -> str:
        command = (*pinning, "nsenter", f"--net=/run/netns/m{host}", options.program, *arguments)
        words = [str(word) for word in (*command, "--state-dir", directory / f"m{host}")]
        process = subprocess.run(words, capture_output=True, text=True)
        return process.stdout or process.stderr

    def print_status(label: str, host: int = 1) -> dict:
        start_time = time.monotonic()
        status = json.loads(run_on_host(host, "status", "--json"))
        fields = {key: status.get(key) for key in ("state", "epoch", "member_count", "error")}
        problems = [problem["message"] for problem in status["problems"]]
        print(
            f"{label}, m{host}: {time.monotonic() - start_time:.1f} s", fields, problems, flush=True
        )
        return status

    host_file, keys = directory / "hosts", directory / "keys"
    host_file.write_text("".join(f"m{h} 10.1.0.{h + 1} z={h} etcd\n" for h in HOSTS))
    run_command(options.program, "credentials", "--output", keys)
    flags = ("up", "--create", "--torus=2x2x3", "--experts=12", "--hidden=64")
    flags += ("--host-file", host_file, "--credentials", keys)
    with ThreadPoolExecutor() as executor:
        print(*executor.map(lambda host: run_on_host(host, *flags, "--host", f"m{host}"), HOSTS))
    threading.Thread(target=run_steps, args=[directory / "m1"], daemon=True).start()
    print_status("healthy")

    loop = (*pinning, "timeout", str(options.seconds), "sh", "-c", "while :; do :; done")
    for process in [subprocess.Popen(loop) for _ in range(options.busy_loops)]:
        process.wait()
    status = print_status(f"after {options.busy_loops} busy loops")

    leader = next(index for index, m in enumerate(status["etcd_members"]) if m["is_leader"])
    pid = int(next((directory / f"m{leader}").glob("etcd/*/pid")).read_text().split()[0])
    os.kill(pid, signal.SIGSTOP)
    for index in range(6):
        print_status(f"etcd's leader on m{leader} is paused", index % 3)
    os.kill(pid, signal.SIGCONT)
    for host in HOSTS:
        print_status("resumed", host)
    for host in HOSTS:
        print((directory / f"m{host}" / "cluster.log").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--round-trip-ms", type=float, default=300)
    parser.add_argument("--cpus", default="0,1", help="that the cluster and the busy loops share")
    parser.add_argument("--busy-loops", type=int, default=64)
    parser.add_argument("--seconds", type=int, default=15, help="of the busy loops")
    options = parser.parse_args()
    os.environ["PATH"] += ":/usr/sbin"
    start_network(options.round_trip_ms / 2000)
    with tempfile.TemporaryDirectory(prefix="hulmesh-", ignore_cleanup_errors=True) as directory:
        run_experiment(options, Path(directory))


if __name__ == "__main__":
    main()
