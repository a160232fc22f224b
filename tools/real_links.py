"""Runs a torus with one network namespace a machine, one veth pair a link, and tbf as the wire.

etcd has a management network of its own, and a machine has no route beyond its neighbors. Links are
slowed with `tc` and taken down with `ip`, and their loads come from the interfaces' counters.
Everything runs in new user, mount, network and pid namespaces, so it needs no privileges, changes
nothing on the host, and leaves nothing behind.

    python3 tools/real_links.py --torus 4x4x4 --mbit 50
"""

import argparse
import concurrent.futures
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

DIRECTIONS = ("+x", "-x", "+y", "-y", "+z", "-z")
UNSHARE = ("unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child")
DEFAULT_PROGRAM = Path(__file__).resolve().parent.parent / "build/bin/hulmesh"
BURST_SECONDS = 0.004  # As on the emulated wire.
SLOW_FRACTION = 0.1
PROBE_INTERVAL_SECONDS = 5  # The longest one of a degraded link.

End = tuple[int, int]  # Machine and port.


def run_command(*command: object, lines: Iterable[str] = ()) -> str:
    words = [str(word) for word in command]
    process = subprocess.run(words, input="\n".join(lines) + "\n", capture_output=True, text=True)
    if process.returncode != 0:
        raise RuntimeError(f"{' '.join(words)}: {process.stderr.strip()}")
    return process.stdout


def format_ip(network: int, index: int) -> str:
    return f"10.{network}.{index // 256}.{index % 256}"


def format_mac(machine: int) -> str:
    return f"02:00:00:00:{machine // 256:02x}:{machine % 256:02x}"


def format_neighbor(ip: str, machine: int, device: str) -> str:
    """All namespaces share a table of 1,024 ARP entries, to which permanent ones do not count."""
    return f"neighbor add {ip} lladdr {format_mac(machine)} dev {device} nud permanent"


def list_cables(shape: list[int]) -> list[tuple[End, End]]:
    cables = []
    for machine in range(math.prod(shape)):
        for axis, size in enumerate(shape):
            stride = math.prod(shape[:axis])
            coordinate = machine // stride % size
            neighbor = machine + ((coordinate + 1) % size - coordinate) * stride
            if size > 1:
                cables.append(((machine, 2 * axis), (neighbor, 2 * axis + 1)))
    return cables


class NamespaceTorus:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        shape = [int(size) for size in options.torus.split("x")]
        self.machines = range(math.prod(shape))
        self.cables = list_cables(shape)
        self.ips = {
            end: format_ip(2, 4 * index + 1 + side)
            for index, cable in enumerate(self.cables)
            for side, end in enumerate(cable)
        }
        self.etcd_machines = [len(self.machines) * index // 3 for index in range(3)]
        self.cluster_flags = (
            *("--torus", options.torus, "--link-rate", f"{options.mbit}Mbit"),
            *("--compression", options.compression, "--experts", options.experts),
        )
        self.view = directory / "view"

    def create_network(self) -> None:
        cables = list(self.cables)
        if self.options.miswire:
            (first, first_end), (last, last_end) = cables[0], cables[-1]
            cables[0], cables[-1] = (first, last_end), (last, first_end)
        run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
        lines = ["link add management up type bridge"]
        lines.append(f"address add {format_ip(1, 65000)}/16 dev management")
        for machine in self.machines:
            lines.append(f"netns add m{machine}")
            lines.append(
                f"link add m{machine} up master management type veth"
                f" peer management netns m{machine}"
            )
        for (machine, port), (neighbor, neighbor_port) in cables:
            lines.append(
                f"link add port{port} netns m{machine} type veth"
                f" peer port{neighbor_port} netns m{neighbor}"
            )
        run_command("ip", "-batch", "-", lines=lines)
        far_ends = dict(cables) | {second: first for first, second in cables}
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(lambda m: self.configure_machine(m, far_ends), self.machines))

    def configure_machine(self, machine: int, far_ends: dict[End, End]) -> None:
        ports = [port for port in range(len(DIRECTIONS)) if (machine, port) in self.ips]
        identity = f"addrgenmode none address {format_mac(machine)}"
        lines = ["link set lo up", f"link set management {identity}", "link set management up"]
        lines.append(f"address add {format_ip(1, machine + 1)}/16 dev management")
        for other in self.machines if machine in self.etcd_machines else self.etcd_machines:
            lines.append(format_neighbor(format_ip(1, other + 1), other, "management"))
        for port in ports:
            # Without segmentation offload, the counters include the headers of each packet.
            lines.append(f"link set port{port} {identity} mtu {self.options.mtu} gso_max_segs 1")
            lines.append(f"link set port{port} up")
            lines.append(f"address add {self.ips[machine, port]}/30 dev port{port}")
            far_end = far_ends[machine, port]
            lines.append(format_neighbor(self.ips[far_end], far_end[0], f"port{port}"))
        run_command("ip", "-netns", f"m{machine}", "-batch", "-", lines=lines)
        self.set_rate(machine, ports, 1)

    def set_rate(self, machine: int, ports: list[int], fraction: float) -> None:
        bits_per_second = round(1e6 * self.options.mbit * fraction)
        burst = max(self.options.mtu + 100, round(bits_per_second / 8 * BURST_SECONDS))
        shaper = f"tbf rate {bits_per_second}bit burst {burst} limit 1mb"
        lines = [f"qdisc replace dev port{port} root {shaper}" for port in ports]
        run_command("tc", "-netns", f"m{machine}", "-batch", "-", lines=lines)

    def start_cluster(self) -> None:
        hosts, wiring, keys = (self.directory / name for name in ("hosts", "wiring", "keys"))
        hosts.write_text(
            "".join(
                f"m{m} {format_ip(1, m + 1)} machines={m} {'etcd' * (m in self.etcd_machines)}\n"
                for m in self.machines
            )
        )
        wiring.write_text(
            "".join(f"{m} {DIRECTIONS[port]} {ip}\n" for (m, port), ip in self.ips.items())
        )
        run_command(self.options.program, "credentials", "--host-file", hosts, "--output", keys)

        def start_host(machine: int) -> None:
            run_command(
                *("nsenter", f"--net=/run/netns/m{machine}", self.options.program, "up"),
                *("--state-dir", self.directory / f"m{machine}", *self.cluster_flags),
                *("--host-file", hosts, "--host", f"m{machine}", "--credentials", keys),
                *("--wiring", wiring, "--link-emulation=off", "--dispatch-dtype=fp8"),
                *("--allow-faults", "--create"),
            )

        with concurrent.futures.ThreadPoolExecutor(len(self.machines)) as executor:
            list(executor.map(start_host, self.machines))
        # Unix sockets ignore network namespaces, so one client can drive all machines. It counts as
        # running on the last host.
        (self.view / "machines").mkdir(parents=True)
        for name in ("cluster.json", "deployment.json", "credentials"):
            (self.view / name).symlink_to(self.directory / f"m{self.machines[-1]}" / name)
        for machine in self.machines:
            name = f"machines/{machine}"
            (self.view / name).symlink_to(self.directory / f"m{machine}" / name)

    def read_sent_bytes(self) -> dict[tuple[int, str], int]:
        counters = {}
        for machine in self.machines:
            pid = (self.view / f"machines/{machine}/pid").read_text().splitlines()[0]
            for line in Path(f"/proc/{pid}/net/dev").read_text().splitlines()[2:]:
                name, values = line.split(":")
                counters[machine, name.strip()] = int(values.split()[8])
        return counters

    def query_cluster(self, *command: object) -> Any:
        return json.loads(
            run_command(self.options.program, *command, "--state-dir", self.view, "--json")
        )

    def run_bench(self, step_count: int, *flags: object) -> Any:
        path = self.directory / "report.json"
        run_command(
            *(self.options.program, "bench", *flags, "--json", path, "--steps", step_count),
            *("--workload", self.options.workload, "--tokens", self.options.tokens),
        )
        return json.loads(path.read_text())["steps"]

    def measure_idle_rates(self, ends: Iterable[End]) -> dict[End, float]:
        """Returns the bytes per second of the heartbeats and probes that `ends` send."""
        start_time, start = time.monotonic(), self.read_sent_bytes()
        time.sleep(PROBE_INTERVAL_SECONDS)
        seconds, end = time.monotonic() - start_time, self.read_sent_bytes()
        return {
            (machine, port): (end[machine, f"port{port}"] - start[machine, f"port{port}"]) / seconds
            for machine, port in ends
        }

    def run_phase(
        self,
        step_count: int,
        capacities: dict[End, float],
        idle_rates: dict[End, float] | None = None,
    ) -> dict[str, Any]:
        """Runs steps, and relates the interfaces' counters to the ideal switch.

        The counters also run while `bench` starts, generates and verifies. So the bytes that a link
        sends at its entry of `idle_rates` are subtracted.
        """
        start_time, start = time.monotonic(), self.read_sent_bytes()
        steps = self.run_bench(step_count, "--state-dir", self.view)
        seconds = time.monotonic() - start_time
        sent_bytes = {key: value - start[key] for key, value in self.read_sent_bytes().items()}
        for (machine, port), rate in (idle_rates or {}).items():
            sent_bytes[machine, f"port{port}"] -= round(rate * seconds)
        ideal_bytes = sum(step["ideal_seconds"] for step in steps) * self.options.mbit * 1e6 / 8
        ratios = {
            (machine, port): sent_bytes[machine, f"port{port}"] / capacity / ideal_bytes
            for machine, port in self.ips
            if (capacity := capacities.get((machine, port), 1)) > 0
        }
        status = self.query_cluster("status")
        return {
            "step_seconds": [round(step["step_seconds"], 3) for step in steps],
            "load_ratios": [round(step["load_ratio"], 3) for step in steps],
            "verified_count": sum(step["verified_count"] for step in steps),
            "interface_ratio": round(max(ratios.values()), 3),
            "faulty_link_ratio": round(
                max((ratios.get(end, 0) for end in capacities), default=0), 3
            ),
            "link_bytes": sum(sent_bytes[machine, f"port{port}"] for machine, port in self.ips),
            "management_bytes": sum(sent_bytes[m, "management"] for m in self.machines),
            "degraded_links": summarize_links(status["degraded_links"]),
            "down_links": summarize_links(status["down_links"]),
            "ratios": ratios,
        }

    def wait_for_status(self, field: str, length: int) -> float:
        start = time.monotonic()
        while len(items := self.query_cluster("status")[field]) != length:
            if time.monotonic() > start + 60:
                raise RuntimeError(f"{field} has length={len(items)}, not {length}: {items[:6]}")
            time.sleep(0.1)
        return round(time.monotonic() - start, 1)


def summarize_links(links: list[dict[str, Any]]) -> dict[str, float]:
    return {
        f"{link['machine']} {link['direction']}": round(link["measured_fraction"], 3)
        for link in links
    }


def run_experiment(torus: NamespaceTorus) -> dict[str, Any]:
    step_count = torus.options.steps
    phases = {"healthy": torus.run_phase(step_count, {})}
    # The switch loses capacity too. For a link of median load, that does not change its time.
    cables = sorted(torus.cables, key=lambda cable: phases["healthy"]["ratios"][cable[0]])
    cable = cables[len(cables) // 2]
    slow_capacities = dict.fromkeys(cable, SLOW_FRACTION)
    for machine, port in cable:
        torus.set_rate(machine, [port], SLOW_FRACTION)
    phases["slowed"] = torus.run_phase(2, slow_capacities)
    idle_rates = torus.measure_idle_rates(cable)
    phases["drained"] = torus.run_phase(step_count, slow_capacities, idle_rates)
    measurement = torus.query_cluster("links", "measure")
    for machine, port in cable:
        torus.set_rate(machine, [port], 1)
    recovery_seconds = torus.wait_for_status("degraded_links", 0)
    run_command("ip", "-netns", f"m{cable[0][0]}", "link", "set", f"port{cable[0][1]}", "down")
    phases["down"] = torus.run_phase(step_count, dict.fromkeys(cable, 0))
    torus.wait_for_status("down_links", 2)
    for phase in phases.values():
        del phase["ratios"]
    rates = sorted(link["bits_per_second"] / 1e6 for link in measurement["links"])
    return phases | {
        "faulty_cable": [f"{machine} {DIRECTIONS[port]}" for machine, port in cable],
        "slow_link_idle_mbit": round(8 * max(idle_rates.values()) / 1e6, 3),
        "recovery_seconds": recovery_seconds,
        "measured_mbit": {"lowest": rates[:3], "highest": rates[-1]},
        "suggested_link_rate": measurement["suggested_link_rate"],
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--torus", default="4x4x4")
    parser.add_argument("--mbit", type=int, default=50, help="rate of each direction of a link")
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--compression", choices=("on", "off"), default="on")
    parser.add_argument("--experts", type=int, default=256)
    parser.add_argument("--workload", default="reference")
    parser.add_argument("--tokens", type=int, default=293)
    parser.add_argument("--steps", type=int, default=4, help="of each phase")
    parser.add_argument("--compare", action="store_true", help="also run on the emulated wire")
    parser.add_argument("--miswire", action="store_true", help="swap the ends of two cables")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--directory", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def main(experiment: Callable[[NamespaceTorus], dict[str, Any]] = run_experiment) -> int:
    options = parse_options()
    if options.directory is None:
        directory = tempfile.mkdtemp(prefix="hulmesh-")
        try:
            command = [*UNSHARE, sys.executable, *sys.argv, "--directory", directory]
            environment = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"}
            return subprocess.run(command, env=environment).returncode
        finally:
            shutil.rmtree(directory)
    torus = NamespaceTorus(options, options.directory)
    try:
        results = {}
        if options.compare:
            run_command("ip", "link", "set", "lo", "up")
            steps = torus.run_bench(options.steps, *torus.cluster_flags)
            results["emulated_step_seconds"] = [round(step["step_seconds"], 3) for step in steps]
        torus.create_network()
        torus.start_cluster()
        results |= experiment(torus)
    except RuntimeError as error:
        print(error, file=sys.stderr)
        return 1
    print(json.dumps(results, indent=2))
    return 0


if __name__ == "__main__":
    sys.exit(main())
