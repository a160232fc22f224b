"""Measures group commit: the step rate of many groups, and a pass of one group with a slow etcd.

Build first with `cmake --build build --target group_throughput`. Delaying etcd needs strace.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

BUILD_DIRECTORY = Path(__file__).resolve().parent.parent / "build"
sys.path.insert(0, str(BUILD_DIRECTORY / "python"))

import hulmesh  # noqa: E402


@contextlib.contextmanager
def delay_etcd_calls(state_directory: Path, call: str, milliseconds: float) -> Iterator[None]:
    """Makes each system call `call` of the cluster's etcd members start that much later."""
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={call}"]
    command += ["-e", f"inject={call}:delay_enter={round(1000 * milliseconds)}"]
    for path in state_directory.glob("etcd/*/pid"):
        command += ["-p", path.read_text().split()[0]]
    with subprocess.Popen(command) as tracer:
        try:
            time.sleep(1)
            yield
        finally:
            tracer.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--torus", default="4x4x4")
    parser.add_argument("--groups", type=int, default=16)
    parser.add_argument("--tokens", type=int, default=1, help="per rank")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--modes", nargs="+", default=["exchange", "pipelined"])
    delays = parser.add_mutually_exclusive_group()
    delays.add_argument("--etcd-sync-ms", type=int, default=0)
    delays.add_argument("--etcd-round-trip-ms", type=int, default=0, help="delays each write")
    parser.add_argument("--no-fsync", action="store_true")
    options = parser.parse_args()
    flags = {"layers": 58, "link_rate": "unlimited", "no_fsync": options.no_fsync}
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            hulmesh.LocalCluster(options.torus, expert_mode="client", **flags)
        )
        if options.etcd_sync_ms:
            stack.enter_context(
                delay_etcd_calls(cluster.state_dir, "fdatasync", options.etcd_sync_ms)
            )
        if options.etcd_round_trip_ms:
            delay = options.etcd_round_trip_ms / 2
            stack.enter_context(delay_etcd_calls(cluster.state_dir, "write", delay))
        for mode in options.modes:
            arguments = [cluster.state_dir, options.groups, options.tokens, mode, options.seconds]
            command = [BUILD_DIRECTORY / "bin" / "group_throughput", *map(str, arguments)]
            report = json.loads(subprocess.check_output(command))
            print(sys.argv[1:], mode, report, flush=True)


if __name__ == "__main__":
    main()
