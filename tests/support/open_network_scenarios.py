"""The scenarios of test_open_network_bugs.py, which run under real_links.UNSHARE.

Usage: open_network_scenarios.py PROGRAM DIRECTORY FUNCTION. Prints the function's result as JSON.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from real_links import run_command

import hulmesh
from hosts_support import CustomHosts, run_in_parallel
from link_loads import PORT_COUNT, generate_trace, make_trace_batches, read_link_bytes
from lossy_hosts import LossyHosts
from python_support import make_batch, make_batches

SMALL_MODEL_FLAGS = ("--experts=12", "--top-k=2", "--hidden=64")


def run_hulmesh(*arguments, namespace=None, check=True):
    prefix = ["nsenter", f"--net=/run/netns/{namespace}"] if namespace else []
    command = [*prefix, sys.argv[1], *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode == 0 or not check, f"{command}\n{process.stderr}"
    return process


def run_batch(program, *lines, namespace=None):
    run_command(program, *(["-n", namespace] if namespace else []), "-batch", "-", lines=lines)


def read_node_process_id(directory, machine):
    (path,) = directory.glob(f"*/machines/{machine}/pid")
    return int(path.read_text().split()[0])


def limit_links(directory, links, mbit):
    """Limits each direction of the TCP connections between each pair of machines in `links`."""
    owners = {
        (fields[3], fields[4]): int(re.search(r"pid=(\d+)", fields[5])[1])
        for fields in map(str.split, run_command("ss", "-tnpH").splitlines())
        if len(fields) > 5
    }
    for first, second in [*links, *(link[::-1] for link in links)]:
        process_ids = [read_node_process_id(directory, machine) for machine in (first, second)]
        class_id = f"1:{0x100 * (first + 1) + second:x}"
        parameters = f"htb rate {mbit}mbit burst 3000 cburst 3000"
        lines = [f"class replace dev lo parent 1: classid {class_id} {parameters}"]
        for addresses, owner in owners.items():
            if [owner, owners.get(addresses[::-1])] == process_ids:
                source, destination = (address.split(":")[1] for address in addresses)
                lines.append(
                    f"filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff match ip"
                    f" sport {source} 0xffff match ip dport {destination} 0xffff flowid {class_id}"
                )
        assert len(lines) > 1, f"machines {first} and {second} have no TCP connection"
        run_batch("tc", *lines)


def start_three_hosts(directory, *flags):
    run_batch("ip", "link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1")
    run_batch("tc", "qdisc add dev lo root handle 1: htb")
    options = {name: f"z={index} etcd" for index, name in enumerate("abc")}
    hosts = CustomHosts(directory, run_hulmesh, options, flags)
    run_in_parallel(hosts.start, options)


def measure_share_of_slow_link_without_rate(directory):
    """Returns the slow link's share of machine 0's bytes in the steps after the second."""
    (directory / "placement.json").write_text('{"physical_to_logical_map": [[-1, 0, -1]]}')
    flags = ("--torus=1x1x3", "--experts=1", "--top-k=1", "--hidden=1024", "--copies=1")
    start_three_hosts(directory, *flags, f"--placement={directory}/placement.json")
    limit_links(directory, [(0, 1), (0, 2), (1, 2)], 42)
    with hulmesh.connect(directory / "a", [0], timeout=60) as client:
        batches = {0: make_batch(client.settings, 2048)}

        def run_steps(step_count):
            for _ in range(step_count):
                client.exchange(batches)
            return read_link_bytes(directory / "a", [0])[:, 0]

        run_steps(4)
        limit_links(directory, [(0, 1)], 4.2)
        initial_bytes = run_steps(2)
        sent_bytes = run_steps(3) - initial_bytes
    return sent_bytes[4] / sent_bytes.sum()  # Port 4 is +z.


def list_short_steps_on_slow_link(directory):
    """Returns the steps since a link's slowdown in which it has over 30% of its earlier bytes."""
    flags = ("--torus=3x3x3", "--experts=32", "--top-k=4")
    trace = generate_trace(run_hulmesh, directory / "trace.npy", *flags, "--tokens=8", "--steps=30")
    start_three_hosts(directory, *flags, "--link-rate=50Mbit")
    machines = {directory / name: range(9 * z, 9 * z + 9) for z, name in enumerate("abc")}
    with contextlib.ExitStack() as stack:
        clients = [
            stack.enter_context(hulmesh.connect(path, ranks, world=range(27), launch_id="a"))
            for path, ranks in machines.items()
        ]

        def read_token_bytes():
            counters = np.concatenate([read_link_bytes(*each) for each in machines.items()])
            return counters[:, :2].sum(axis=1)

        def run_steps(steps):
            counters = [read_token_bytes()]
            for ids in steps:
                for step in [each.submit(make_trace_batches(each, ids)) for each in clients]:
                    step.result()
                counters.append(read_token_bytes())
            return np.diff(counters, axis=0)

        mean_bytes = run_steps(trace[:10]).mean(axis=0)
        machine = int(mean_bytes[4::PORT_COUNT].argmax())  # Port 4 is +z, which joins two hosts.
        link = PORT_COUNT * machine + 4
        limit_links(directory, [(machine, (machine + 9) % 27)], 5)
        return np.flatnonzero(run_steps(trace[10:])[:, link] > 0.3 * mean_bytes[link]).tolist()


def start_host_without_carrier(directory):
    """Returns the exit code and the message of `up`."""
    options = {"a": "", "b": ""}
    flags = ("--torus=2x1x1", *SMALL_MODEL_FLAGS, f"--wiring={directory}/wiring", "--no-wait")
    hosts = CustomHosts(directory, run_hulmesh, options, flags)
    for cable in (1, 2):
        run_batch(
            "ip",
            f"link add cable{cable} type veth peer far{cable}",
            f"address add fd02:{cable}::1/64 dev cable{cable}",
            f"link set cable{cable} up",
        )
    time.sleep(3)  # Longer than duplicate address detection.
    ends = {"0 +x": "1::1", "1 -x": "1::2", "0 -x": "2::1", "1 +x": "2::2"}
    (directory / "wiring").write_text("".join(f"{k} fd02:{v}/64\n" for k, v in ends.items()))
    process = hosts.start("a", check=False)
    return process.returncode, process.stderr


def start_hosts_with_swapped_ipv6_cables(directory):
    """Returns the messages of `up`."""
    names = ["h0", "h1", "h2"]
    run_batch("ip", "link add bridge0 up type bridge", *(f"netns add {name}" for name in names))
    wiring_lines = []
    for index, name in enumerate(names):
        run_batch(
            "ip",
            f"link add {name} up master bridge0 type veth peer eth0 netns {name}",
            f"link add next netns {name} type veth peer previous netns {names[(index + 1) % 3]}",
        )
    for index, name in enumerate(names):
        addresses = [f"fd02:{index}::1/64", f"fd02:{(index - 1) % 3}::2/64"]
        wiring_lines += [f"{index} +x {addresses[0]}\n", f"{index} -x {addresses[1]}\n"]
        devices = ["previous", "next"] if index == 0 else ["next", "previous"]
        lines = [f"link set {device} up" for device in ("lo", "eth0", *devices)]
        lines += [f"address add {a} dev {d} nodad" for a, d in zip(addresses, devices, strict=True)]
        run_batch("ip", *lines, f"address add 10.9.0.{index + 1}/24 dev eth0", namespace=name)
        script = "echo 2 >/proc/sys/net/ipv4/conf/all/rp_filter"  # As systemd sets it.
        run_command("nsenter", f"--net=/run/netns/{name}", "sh", "-c", script)
    (directory / "wiring").write_text("".join(wiring_lines))
    (directory / "hosts").write_text("".join(f"h{i} 10.9.0.{i + 1}\n" for i in range(3)))
    run_hulmesh("credentials", "--output", directory / "keys")

    def start_host(name):
        return run_hulmesh(
            *("up", "--torus=3x1x1", *SMALL_MODEL_FLAGS, "--create", "--timeout=15"),
            *(
                f"--host-file={directory}/hosts",
                f"--credentials={directory}/keys",
                f"--host={name}",
            ),
            *(f"--wiring={directory}/wiring", f"--state-dir={directory}/{name}"),
            namespace=name,
            check=False,
        ).stderr

    return "".join(run_in_parallel(start_host, names))


def run_steps_on_lossy_fast_links(directory):
    """Returns the first error, or None."""
    flags = ("--torus=2x2x1", "--experts=8", "--top-k=2", "--hidden=2048", "--link-rate=100Gbit")
    hosts = LossyHosts(directory, run_hulmesh, 4, *flags)
    hosts.round_trip_seconds.value, hosts.loss_probabilities[:] = 0.1, [0.05] * 4
    client = hulmesh.connect(directory / "h3", [3])
    try:
        for seed in range(5):  # Each takes about 7 s with the default rate.
            client.exchange(make_batches(client, 512, seed), timeout=20)
    except (hulmesh.StepFailed, hulmesh.OutcomeUnknown) as error:
        return str(error)
    finally:
        client.close(wait=False)


def restart_machine_with_many_threads_under_loss(directory):
    """Returns the member count and the links' problems after the first restart that leaves any."""
    flags = ("--torus=3x1x1", *SMALL_MODEL_FLAGS, "--data-threads=32")
    hosts = LossyHosts(directory, run_hulmesh, 3, *flags)
    hosts.loss_probabilities[2] = 0.1

    def summarize_status():
        status = hosts.get_status()
        problems = [each["message"] for each in status["problems"] if "link" in each["kind"]]
        return [status.get("member_count"), problems]

    for _ in range(2):
        os.kill(read_node_process_id(directory, 2), signal.SIGKILL)
        time.sleep(2)
        deadline = time.monotonic() + 70
        hosts.run("h2", "up", "--timeout=70", check=False)
        while (summary := summarize_status()) != [3, []]:
            if time.monotonic() > deadline:
                return summary
            time.sleep(1)
    return summary


def stop_drained_host_far_from_root(directory):
    """Returns the exit code and the message of `down --if-safe`."""
    flags = ("--torus=12x1x1", *SMALL_MODEL_FLAGS, "--replicas=2", "--data-threads=1")
    hosts = LossyHosts(directory, run_hulmesh, 12, *flags)
    name = f"h{(hosts.get_status()['root'] + 6) % 12}"
    hosts.round_trip_seconds.value = 0.29
    hosts.run(name, "drain", f"--host={name}")
    for _ in range(2):
        if (process := hosts.run(name, "down", "--if-safe", check=False)).returncode == 0:
            break
    return process.returncode, process.stderr


if __name__ == "__main__":
    os.environ["PATH"] += ":/usr/sbin"
    # A stall of the disk must not look like an effect of the network.
    for path in (sys.argv[2], "/run"):
        run_command("mount", "-t", "tmpfs", "tmpfs", path)
    run_batch("ip", "link set lo up")
    print(json.dumps(globals()[sys.argv[3]](Path(sys.argv[2]))))
