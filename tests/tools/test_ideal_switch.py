"""Compares the ideal switch's split of replicated experts with an exact linear program."""

import collections
import itertools
import json

import numpy as np
import pytest
from scipy import optimize, sparse

DISPATCH_BYTES = 1056
COMBINE_BYTES = 2048
LINK_COUNT = 6


def solve_switch_load(trace, row):
    """Returns the least load of the busiest port, with each token split over all sets of hosts."""
    machine_count = len(trace)
    hosts = collections.defaultdict(set)
    for slot, expert in enumerate(row):
        hosts[expert].add(slot // (len(row) // machine_count))
    token_counts = collections.Counter(
        (source, frozenset(token)) for source, batch in enumerate(trace.tolist()) for token in batch
    )
    # Column 0 is the load. Rows 2m and 2m + 1 are machine m's outbound and inbound port.
    port_entries = [(port, 0, -LINK_COUNT) for port in range(2 * machine_count)]
    token_entries = []
    for index, (source, experts) in enumerate(token_counts):
        for choice in {frozenset(c) for c in itertools.product(*(hosts[e] for e in experts))}:
            column = len(token_entries) + 1
            token_entries.append((index, column, 1))
            for host in choice - {source}:
                port_entries += [
                    (2 * source, column, DISPATCH_BYTES),
                    (2 * host + 1, column, DISPATCH_BYTES),
                    (2 * host, column, COMBINE_BYTES),
                    (2 * source + 1, column, COMBINE_BYTES),
                ]

    def make_matrix(entries):
        rows, columns, values = zip(*entries, strict=True)
        return sparse.coo_matrix((values, (rows, columns)))

    return optimize.linprog(
        np.eye(1, len(token_entries) + 1)[0],
        A_ub=make_matrix(port_entries),
        b_ub=np.zeros(2 * machine_count),
        A_eq=make_matrix(token_entries),
        b_eq=list(token_counts.values()),
    ).fun


@pytest.mark.parametrize(
    ("workload", "expert_count", "tolerance"),
    [("two_replicas", 9, 1e-6), ("two_replicas", 16, 0.01), ("balanced", 9, 0.01)],
    ids=["one_expert_a_machine", "shared_hosts", "replicas_by_load"],
)
def test_switch_load_is_optimal(run_hulmesh, tmp_path, workload, expert_count, tolerance):
    run_hulmesh(
        *("plan", "--workload", workload, "--torus", "3x3x2", "--experts", expert_count),
        *("--top-k", 3, "--layers", 1, "--steps", 1),
        *("--save-trace", "trace.npy", "--json", "report.json"),
        cwd=tmp_path,
    )
    report = json.loads((tmp_path / "report.json").read_text())
    row = report["config"]["placement"][0]
    optimum = solve_switch_load(np.load(tmp_path / "trace.npy")[0, 0], row)
    assert report["steps"][0]["switch_link_bytes"] == pytest.approx(optimum, rel=tolerance)
