"""Counts the steps until a real link at 10% is drained, and the healthy links that are degraded.

Each host is a network namespace. With --hosts, they hold several machines each and share one shaped
interface a host; otherwise each machine is a host with six shaped cables. It takes the flags of
tools/real_links.py too. Measurements: journal/slow-links-without-a-rate.md.

    PYTHONPATH=build/python:tools:tests/support python3 experiments/slow_link_detection.py \
        --torus 3x3x3 --experts 32 --tokens 8 --steps 100 --mtu 1500 --link-rate unlimited
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import real_links
from real_links import format_ip, run_command

import hulmesh
from link_loads import PORT_COUNT, generate_trace, make_trace_batches, read_link_bytes

SLOW_STEP_COUNT = 12


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--link-rate", default="unlimited")
    parser.add_argument("--hosts", type=int, default=0)
    parser.add_argument("--data-threads", type=int, default=1)
    parser.add_argument("--pause-ms", type=int, default=0, help="keep pausing one node this long")
    parser.add_argument("--no-fault", action="store_true")
    options, sys.argv[1:] = parser.parse_known_args()
    return argparse.Namespace(**vars(options), **vars(real_links.parse_options()))


def start_shared_hosts(torus: real_links.NamespaceTorus, options: argparse.Namespace) -> None:
    host_file, keys = options.directory / "hosts", options.directory / "keys"
    size = len(torus.machines) // options.hosts
    host_file.write_text(
        "".join(
            f"m{host} {format_ip(1, host + 1)} machines={host * size}-{(host + 1) * size - 1}"
            f" {'etcd' * (host == 0)}\n"
            for host in range(options.hosts)
        )
    )
    run_command(options.program, "credentials", "--output", keys)

    def start_host(host: int) -> None:
        run_command(
            *("nsenter", f"--net=/run/netns/m{host}", options.program, "up", "--create"),
            *("--state-dir", options.directory / f"m{host}", *torus.cluster_flags),
            *("--host-file", host_file, "--host", f"m{host}", "--credentials", keys),
        )

    with ThreadPoolExecutor(options.hosts) as executor:
        list(executor.map(start_host, range(options.hosts)))
    shaper = f"tbf rate {options.mbit}mbit burst {max(options.mbit * 500, 70_000)} latency 100ms"
    for host in range(options.hosts if options.mbit else 0):
        run_command("tc", *f"-netns m{host} qdisc add dev management root {shaper}".split())
        run_command("tc", *f"qdisc add dev m{host} root {shaper}".split())
    (torus.view / "machines").mkdir(parents=True)
    for name in ("cluster.json", "deployment.json", "credentials"):
        (torus.view / name).symlink_to(options.directory / "m0" / name)
    for machine in torus.machines:
        name = f"machines/{machine}"
        (torus.view / name).symlink_to(options.directory / f"m{machine // size}" / name)


def pause_repeatedly(process_id: int, seconds: float, stop: threading.Event) -> None:
    while not stop.wait(seconds / 10):
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(process_id, signal.SIGCONT)


def list_degradations(torus: real_links.NamespaceTorus) -> list[str]:
    text = "".join(path.read_text() for path in torus.directory.glob("m*/cluster.log"))
    return [line for line in re.findall(r"link.* runs at .*", text) if "at 100%" not in line]


def run_experiment(options: argparse.Namespace) -> dict[str, Any]:
    torus = real_links.NamespaceTorus(argparse.Namespace(**vars(options)), options.directory)
    torus.options.mbit = options.mbit or 1
    shape_flags = ("--torus", options.torus, "--experts", options.experts, "--top-k", 4)
    torus.cluster_flags = (
        *(*shape_flags, "--link-rate", options.link_rate, "--compression", options.compression),
        *("--data-threads", options.data_threads, "--no-fsync"),
    )
    torus.create_network()
    if options.hosts:
        start_shared_hosts(torus, options)
    else:
        torus.start_cluster()
    trace = generate_trace(
        lambda *arguments: run_command(options.program, *arguments),
        options.directory / "trace.npy",
        *(*shape_flags, "--workload", options.workload, "--tokens", options.tokens, "--steps", 8),
    )
    with hulmesh.connect(torus.view, torus.machines, timeout=120) as client:
        batches = [make_trace_batches(client, expert_ids) for expert_ids in trace]

        def run_steps(step_count: int) -> tuple[list[float], Any]:
            seconds, counters = [], [read_link_bytes(torus.view, torus.machines)]
            for index in range(step_count):
                start_time = time.monotonic()
                client.exchange(batches[index % len(batches)])
                seconds.append(round(time.monotonic() - start_time, 3))
                counters.append(read_link_bytes(torus.view, torus.machines))
            return seconds, np.diff(counters, axis=0)[:, :, :2].sum(axis=2)

        stop = threading.Event()
        if options.pause_ms:
            process_id = int((torus.view / "machines/4/pid").read_text().split()[0])
            arguments = (process_id, options.pause_ms / 1000, stop)
            threading.Thread(target=pause_repeatedly, args=arguments).start()
        seconds, link_bytes = run_steps(options.steps)
        stop.set()
        false_degradations = list_degradations(torus)
        results = {
            "load": round(os.getloadavg()[0]),
            "median_seconds": np.median(seconds),
            "false_count": len(false_degradations),
            "false_examples": false_degradations[:3],
        }
        if options.hosts or options.no_fault:
            return results
        mean_bytes = link_bytes.mean(axis=0)
        link = int(mean_bytes.argmax())
        [cable] = [cable for cable in torus.cables if divmod(link, PORT_COUNT) in cable]
        for machine, port in cable:
            torus.set_rate(machine, [port], real_links.SLOW_FRACTION)
        seconds, link_bytes = run_steps(SLOW_STEP_COUNT)
        results["loaded_steps"] = np.flatnonzero(link_bytes[:, link] > 0.3 * mean_bytes[link])
        results["slow_seconds"] = seconds[:5]
    status = torus.query_cluster("status")
    results["degraded_links"] = real_links.summarize_links(status["degraded_links"])
    for machine, port in cable:
        torus.set_rate(machine, [port], 1)
    return results | {"recovery_seconds": torus.wait_for_status("degraded_links", 0)}


def main() -> int:
    arguments = sys.argv.copy()
    options = parse_options()
    if options.directory is not None:
        print(json.dumps(run_experiment(options), default=np.ndarray.tolist))
        return 0
    with tempfile.TemporaryDirectory(prefix="hulmesh-") as directory:
        command = [*real_links.UNSHARE, sys.executable, *arguments, "--directory", directory]
        environment = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"}
        return subprocess.run(command, env=environment).returncode


if __name__ == "__main__":
    sys.exit(main())
