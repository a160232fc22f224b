"""Compares `bound_ratio` and the planner with the exact optimum on small tori.

The optimum is the smallest load of the busiest link over all fractional mixes of multicast trees.
Column generation solves that LP: HiGHS prices the links, and the Dreyfus-Wagner algorithm finds
the cheapest tree at those prices. `pytest -s` prints the three values of each case.
"""

import collections
import itertools
import json

import numpy as np
import pytest
from scipy import optimize, sparse
from scipy.sparse import csgraph

HIDDEN_SIZE = 7168
SHAPE = (4, 3, 3)
MACHINE_COUNT = 36


def list_links():
    """Returns the (sender, receiver) of each LinkId."""
    indexes = np.arange(MACHINE_COUNT).reshape(SHAPE[::-1])
    neighbors = [np.roll(indexes, -step, axis).ravel() for axis in (2, 1, 0) for step in (1, -1)]
    return [(sender, port[sender]) for sender in range(MACHINE_COUNT) for port in neighbors]


LINKS = list_links()
LINK_IDS = {link: link_id for link_id, link in enumerate(LINKS)}


class TreeFinder:
    """Finds the cheapest trees from any root to one host of each expert."""

    def __init__(self, prices, hosts):
        graph = sparse.csr_matrix((prices + 1e-12, tuple(zip(*LINKS, strict=True))))
        self.distances, self.predecessors = csgraph.dijkstra(graph, return_predecessors=True)
        self.hosts = hosts
        self.solutions = {}

    def solve_subset(self, experts):
        """Returns the cost and first junction of each root, and the split at each junction."""
        if experts not in self.solutions:
            splits = [
                (part, tuple(expert for expert in experts if expert not in part))
                for size in range(1, len(experts))
                for part in itertools.combinations(experts, size)
            ]
            if splits:
                costs = np.array([sum(self.solve_subset(x)[0] for x in split) for split in splits])
                junction_costs = costs.min(axis=0)
                splits = [splits[index] for index in costs.argmin(axis=0)]
            else:
                junction_costs = np.full(MACHINE_COUNT, np.inf)
                junction_costs[self.hosts[experts[0]]] = 0
                splits = [()] * MACHINE_COUNT
            totals = self.distances + junction_costs
            self.solutions[experts] = totals.min(axis=1), totals.argmin(axis=1), splits
        return self.solutions[experts]

    def list_tree_links(self, root, experts):
        _, junctions, splits = self.solve_subset(experts)
        machine = junction = junctions[root]
        links = [link for part in splits[junction] for link in self.list_tree_links(junction, part)]
        while machine != root:
            links.append(LINK_IDS[self.predecessors[root, machine], machine])
            machine = self.predecessors[root, machine]
        return links


def solve_minimum_load(trace, hosts, capacities):
    """Returns the optimal number of tokens on the busiest link, divided by its capacity."""
    demands = collections.Counter(
        (source, tuple(sorted(token))) for source, batch in enumerate(trace) for token in batch
    )
    prices = 1 / capacities
    demand_prices = np.full(len(demands), np.inf)
    trees = []  # Pairs of a demand's index and a list of LinkIds.
    while True:
        finder = TreeFinder(prices, hosts)
        new_trees = [
            (index, finder.list_tree_links(source, experts))
            for index, (source, experts) in enumerate(demands)
            if finder.solve_subset(experts)[0][source] < demand_prices[index] - 1e-7
        ]
        if not new_trees:
            return demand_prices @ list(demands.values())
        trees += new_trees
        usage = np.array([np.bincount(links, minlength=len(LINKS)) for _, links in trees]).T
        coverage = ([1] * len(trees), ([index for index, _ in trees], range(len(trees))))
        solution = optimize.linprog(
            [0] * len(trees) + [1],
            A_ub=sparse.csr_matrix(np.column_stack([usage, -capacities])),
            b_ub=np.zeros(len(LINKS)),
            A_eq=sparse.csr_matrix(coverage, shape=(len(demands), len(trees) + 1)),
            b_eq=list(demands.values()),
            method="highs-ipm",
        )
        prices = np.maximum(-solution.ineqlin.marginals, 0)
        demand_prices = solution.eqlin.marginals


def draw_trace(popularity, top_k, pattern_count, token_count):
    """Returns [machines, tokens, top_k]. Few patterns per machine keep the LP small."""
    random = np.random.default_rng(0)
    keys = np.log(popularity) + random.gumbel(size=(MACHINE_COUNT, pattern_count, len(popularity)))
    return np.tile(np.argsort(-keys)[..., :top_k], (1, token_count // pattern_count, 1))


SPREAD_HOSTS = [[0], [18], [5], [27], [10], [32], [13], [35]]
CASES = {
    "hot_host": (SPREAD_HOSTS, [8] + [1] * 7, False),
    "slow_link_at_hot_host": (SPREAD_HOSTS, [8] + [1] * 7, True),
    "adjacent_hot_hosts": ([[0], [1], *SPREAD_HOSTS[2:]], [4, 4] + [0.5] * 6, False),
    "hot_ring": ([[host] for host in range(16)], [8] * 4 + [1] * 12, False),
    "two_replicas": ([[host, 35 - 2 * host] for host in range(8)], [6, 6] + [1] * 6, False),
    "uniform": ([[host] for host in range(36)], [1] * 36, False),
}


# By tokens a machine: the limit of the planner's dispatch ratio, as a multiple of the optimum.
PLANNER_LIMITS = {56: 1.35, 294: 1.25}


@pytest.mark.parametrize("token_count", PLANNER_LIMITS)
@pytest.mark.parametrize("case", CASES)
def test_bound_is_below_optimum_and_planner_is_above(run_hulmesh, tmp_path, case, token_count):
    hosts, popularity, has_slow_link = CASES[case]
    trace = draw_trace(popularity, top_k=3, pattern_count=7, token_count=token_count)
    np.save(tmp_path / "trace.npy", trace[None])
    row = [-1] * MACHINE_COUNT
    for expert, machines in enumerate(hosts):
        for machine in machines:
            row[machine] = expert
    (tmp_path / "placement.json").write_text(json.dumps({"physical_to_logical_map": [row]}))
    capacities = np.ones(len(LINKS))
    flags = f"--torus 4x3x3 --experts {len(hosts)} --layers 1 --steps 12 --copies 1"
    flags += f" --hidden {HIDDEN_SIZE} --dispatch-dtype bf16 --compression off --optimize 0"
    flags += " --trace trace.npy --placement placement.json --json report.json"
    if has_slow_link:
        capacities[[LINK_IDS[0, 1], LINK_IDS[1, 0]]] = 0.25
        flags += " --fault step=0,kind=slow_link,machine=0,direction=+x,fraction=0.25"
    run_hulmesh("plan", *flags.split(), cwd=tmp_path)
    step = json.loads((tmp_path / "report.json").read_text())["steps"][-1]

    optimum = solve_minimum_load(trace.tolist(), hosts, capacities)
    optimum *= 2 * HIDDEN_SIZE / step["switch_dispatch_link_bytes"]
    print(
        f"\n{case}, {token_count} tokens: bound {step['bound_ratio']:.3f} "
        f"({step['bound_limit']}), optimum {optimum:.3f}, planner {step['dispatch_ratio']:.3f}"
    )
    assert 0.8 * optimum <= step["bound_ratio"] <= optimum * (1 + 1e-4)
    assert optimum * (1 - 1e-4) <= step["dispatch_ratio"] <= PLANNER_LIMITS[token_count] * optimum
