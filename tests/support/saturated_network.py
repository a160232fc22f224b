"""Prints the limit of a step on the unlimited links of two hosts, one of which sends 2 Mbit/s.

It runs under real_links.UNSHARE, and uses only the management network of real_links.
"""

import json
import os

import real_links
from real_links import format_ip, run_command

import hulmesh
from hosts_support import run_in_parallel
from python_support import make_batches


def main():
    os.environ["PATH"] += ":/usr/sbin"
    options = real_links.parse_options()
    options.torus = "3x1x1"  # One network namespace for each host.
    real_links.NamespaceTorus(options, options.directory).create_network()
    host_file, keys = options.directory / "hosts", options.directory / "keys"
    host_file.write_text(f"m0 {format_ip(1, 1)} x=0\nm1 {format_ip(1, 2)} x=1 etcd\n")
    run_command(options.program, "credentials", "--output", keys)

    def start_host(host):
        run_command(
            *("nsenter", f"--net=/run/netns/{host}", options.program, "up", "--torus=2x1x1"),
            *("--state-dir", options.directory / host, "--hidden=1024", "--create", "--copies=1"),
            *("--host-file", host_file, "--host", host, "--credentials", keys),
        )

    run_in_parallel(start_host, ["m0", "m1"])
    line = "qdisc add dev management root tbf rate 2mbit burst 32k latency 50ms"
    run_command("tc", "-netns", "m0", "-batch", "-", lines=[line])
    with hulmesh.connect(options.directory / "m0", [0]) as client:
        client.exchange(make_batches(client, 1))
        client.exchange(make_batches(client, options.tokens))
    flags = ("--json", "--state-dir", options.directory / "m1")
    print(json.dumps(json.loads(run_command(options.program, "status", *flags))["recent_steps"]))


if __name__ == "__main__":
    main()
