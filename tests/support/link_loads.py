"""Workloads of `hulmesh plan`, and the bytes that their steps put on each link."""

import socket
import struct

import numpy as np

from python_support import make_batch

PORT_COUNT = 6
PORT_REPORT_BYTES = 88


def generate_trace(run_hulmesh, path, *flags):
    """Returns expert ids as [steps, machines, tokens, top_k], and saves them at `path`."""
    run_hulmesh("plan", *flags, "--optimize=0", "--save-trace", path)
    trace = np.load(path)
    return trace.reshape(-1, *trace.shape[-3:])


def make_trace_batches(client, expert_ids):
    """`expert_ids` is one step of a trace."""
    batches = {}
    for rank in client.ranks:
        rows, _, weights = make_batch(client.settings, len(expert_ids[rank]), rank)
        batches[rank] = (rows, expert_ids[rank], weights)
    return batches


def read_link_bytes(state_directory, machines):
    """Returns [6 * index + port, (dispatch, combine, storage)], from each machine's NodeReport."""
    counters = []
    for machine in machines:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(60)
            connection.connect(f"{state_directory}/machines/{machine}/admin.sock")
            connection.sendall(struct.pack("<QB7xqQH6x", 1, 0, 0, 0, 0xFFFF))  # AdminRequest.
            ports = connection.recv(1 << 16)[-PORT_COUNT * PORT_REPORT_BYTES :]
        for port in range(PORT_COUNT):
            counters.append(struct.unpack_from("<8x3Q", ports, port * PORT_REPORT_BYTES))
    return np.array(counters, np.int64)


def compute_load_ratio(link_bytes, expert_ids, expert_hosts, row_bytes):
    """Returns the busiest link's bytes in either phase, over those of an ideal switch."""
    input_counts, output_counts = np.zeros((2, len(expert_ids)))
    for machine, tokens in enumerate(expert_ids):
        for token in tokens:
            hosts = set(expert_hosts[token[token >= 0]]) - {machine}
            output_counts[machine] += len(hosts)
            input_counts[list(hosts)] += 1
    switch_bytes = max(input_counts.max(), output_counts.max()) * row_bytes / PORT_COUNT
    return max(link_bytes[:, 0].max(), link_bytes[:, 1:].sum(axis=1).max()) / switch_bytes
