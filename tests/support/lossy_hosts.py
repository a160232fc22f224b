"""Hosts with one machine each, between which a process delays and drops packets.

Each host has a network namespace with a TUN device, so the kernel needs no netem. It runs under
real_links.UNSHARE, whose end removes all processes and devices.
"""

import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import struct
import time

from real_links import run_command

from hosts_support import CustomHosts, run_in_parallel

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001


def forward_packets(devices, round_trip_seconds, loss_probabilities):
    queue, sequence_numbers = [], itertools.count()
    while True:
        timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
        for device in select.select(devices, [], [], timeout)[0]:
            packet = os.read(device, 2048)
            hosts = packet[15] - 1, packet[19] - 1  # From the IPv4 source and destination.
            if packet[0] >> 4 != 4 or not all(0 <= host < len(devices) for host in hosts):
                continue
            if random.random() >= max(loss_probabilities[host] for host in hosts):
                due_time = time.monotonic() + round_trip_seconds.value / 2
                heapq.heappush(queue, (due_time, next(sequence_numbers), hosts[1], packet))
        while queue and queue[0][0] <= time.monotonic():
            *_, host, packet = heapq.heappop(queue)
            os.write(devices[host], packet)


class LossyHosts(CustomHosts):
    """The hosts h0, h1 and so on. The first three have an etcd member.

    Assign `round_trip_seconds.value`, and for a host's packets `loss_probabilities[index]`.
    """

    def __init__(self, directory, run_hulmesh, host_count, *flags):
        options = {f"h{i}": f"machines={i} {'etcd' * (i < 3)}" for i in range(host_count)}
        super().__init__(directory, run_hulmesh, options, flags)
        self.addresses = {name: f"10.77.0.{index + 1}" for index, name in enumerate(options)}
        self.write_host_file()
        devices = []
        for name, address in self.addresses.items():
            devices.append(os.open("/dev/net/tun", os.O_RDWR))
            fcntl.ioctl(
                devices[-1], TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN_WITHOUT_HEADER)
            )
            run_command(
                "ip", "-batch", "-", lines=[f"netns add {name}", f"link set tun0 netns {name}"]
            )
            lines = ["link set lo up", "link set tun0 txqueuelen 20000 up"]
            run_command(
                "ip",
                "-n",
                name,
                "-batch",
                "-",
                lines=[*lines, f"address add {address}/24 dev tun0"],
            )
        self.round_trip_seconds = multiprocessing.RawValue("d")
        self.loss_probabilities = multiprocessing.RawArray("d", host_count)
        arguments = (devices, self.round_trip_seconds, self.loss_probabilities)
        multiprocessing.Process(target=forward_packets, args=arguments, daemon=True).start()
        run_in_parallel(self.start, options)

    def run(self, name, *arguments, **options):
        return super().run(name, *arguments, namespace=name, **options)

    def get_status(self, name="h0"):
        return super().get_status(name)
