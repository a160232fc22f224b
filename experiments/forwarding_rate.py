"""Measures what one node sends over TCP with a core of its own, against raw sockets.

Each machine is a host on a loopback address, so the torus needs at most one machine a core. On a
ring with top-k 1, most bytes are in transit. See journal/forwarding-rate.md.

    python3 experiments/forwarding_rate.py TORUS TOP_K HIDDEN_SIZE TOKEN_COUNT
"""

import json
import math
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROGRAM = Path(__file__).resolve().parent.parent / "build/bin/hulmesh"


def run_hulmesh(*arguments: object) -> str:
    words = [str(word) for word in (PROGRAM, *arguments)]
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def run_on_hosts(directory: Path, host_count: int, command: str, *flags: object) -> None:
    """Replaces {host} in the flags with each host's name."""

    def run_on_host(index: int) -> None:
        words = [str(flag).format(host=f"h{index}") for flag in flags]
        run_hulmesh(command, "--state-dir", directory / f"h{index}", *words)

    with ThreadPoolExecutor(host_count) as executor:
        list(executor.map(run_on_host, range(host_count)))


def measure_cluster(directory: Path, host_count: int, token_count: str) -> None:
    output = run_hulmesh("links", "measure", "--state-dir", directory / "h0", "--json")
    padding_rate = sum(link["bits_per_second"] for link in json.loads(output)["links"]) / 8
    print(f"padding: {padding_rate / host_count / 1e9:.2f} GB/s a node")
    run_on_hosts(
        *(directory, host_count, "bench", "--workload=uniform", "--tokens", token_count),
        *("--steps=4", "--optimize=0", "--back-to-back", "--json", directory / "{host}.json"),
    )
    report = json.loads((directory / "h0.json").read_text())
    summary = report["summary"]
    print(
        f"steps: {summary['link_bytes_per_second'] / host_count / 1e9:.2f} GB/s a node,"
        f" {summary['counted_link_bytes'] / summary['cpu_seconds'] / 1e9:.2f} GB a CPU second,"
        f" {summary['links_per_token_mean']:.1f} links a token, {summary['step_seconds_p50']:.3f} s"
    )


def main() -> None:
    torus, top_k, hidden_size, token_count = sys.argv[1:]
    host_count = math.prod(int(size) for size in torus.split("x"))
    network = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
    with tempfile.TemporaryDirectory(prefix="hulmesh-") as name:
        directory = Path(name)
        hosts, keys = directory / "hosts", directory / "keys"
        hosts.write_text(
            "".join(f"h{i} {network}.{i + 1} machines={i}\n" for i in range(host_count))
        )
        run_hulmesh("credentials", "--host-file", hosts, "--output", keys)
        try:
            run_on_hosts(
                *(directory, host_count, "up", "--host-file", hosts, "--host", "{host}"),
                *("--create", "--credentials", keys, "--torus", torus, "--experts", host_count),
                *("--top-k", top_k, "--hidden", hidden_size, "--dispatch-dtype=fp8"),
                *("--link-rate=unlimited", "--link-emulation=off", "--no-fsync"),
            )
            measure_cluster(directory, host_count, token_count)
        finally:
            run_on_hosts(directory, host_count, "down")
    output = run_hulmesh("roofline", "--torus", torus, "--write-bytes", 256 << 10)
    print(f"raw sockets: {float(output.split()[-2]) / host_count:.2f} GB/s a process")


if __name__ == "__main__":
    main()
