"""Three hosts of nine machines, one of which has an uplink of 5 Mbit/s.

It runs under real_links.UNSHARE, and uses only the management network of real_links.
"""

import json
import os

import real_links
from real_links import format_ip, run_command

import hulmesh
from hosts_support import run_in_parallel
from python_support import make_batches

HOSTS = range(3)


def start_hosts(options):
    host_file, keys = options.directory / "hosts", options.directory / "keys"
    host_file.write_text("".join(f"m{h} {format_ip(1, h + 1)} z={h} etcd\n" for h in HOSTS))
    run_command(options.program, "credentials", "--output", keys)

    def start_host(host):
        run_command(
            *("nsenter", f"--net=/run/netns/m{host}", options.program, "up", "--torus=3x3x3"),
            *("--state-dir", options.directory / f"m{host}", "--hidden=1024"),
            *("--create", "--link-rate", f"{options.mbit}Mbit"),
            *("--host-file", host_file, "--host", f"m{host}", "--credentials", keys),
        )

    run_in_parallel(start_host, HOSTS)


def count_epochs_during_steps(options):
    def get_epoch():
        flags = ("--json", "--state-dir", options.directory / "m1")
        return json.loads(run_command(options.program, "status", *flags))["epoch"]

    def run_steps(host):
        ranks = range(9 * host, 9 * host + 9)
        with hulmesh.connect(options.directory / f"m{host}", ranks, world=range(27)) as client:
            for step in range(options.steps):
                client.exchange(make_batches(client, options.tokens, step))

    initial_epoch = get_epoch()
    run_in_parallel(run_steps, HOSTS)
    return get_epoch() - initial_epoch


def main():
    os.environ["PATH"] += ":/usr/sbin"
    options = real_links.parse_options()
    options.torus = "3x1x1"  # One network namespace for each host.
    real_links.NamespaceTorus(options, options.directory).create_network()
    start_hosts(options)
    line = "qdisc add dev management root tbf rate 5mbit burst 32k latency 50ms"
    run_command("tc", "-netns", "m0", "-batch", "-", lines=[line])
    print(count_epochs_during_steps(options))


if __name__ == "__main__":
    main()
