"""The load limit on real processes. It needs an idle host, so only --runxfail runs it."""

import contextlib
import json

import numpy as np
import pytest

import hulmesh
from link_loads import compute_load_ratio, generate_trace, make_trace_batches, read_link_bytes
from python_support import list_hosted_experts

pytestmark = pytest.mark.xfail(run=False, reason="needs an idle host")

MAX_LOAD_RATIO = 1.2
SHAPE_FLAGS = ("--torus=3x3x3", "--experts=32", "--top-k=4")


@pytest.fixture
def run_bench(run_hulmesh, tmp_path):
    """Returns a function that returns the steps of the report."""

    def run_with_flags(*flags):
        run_hulmesh("bench", *flags, "--optimize=0", "--json", tmp_path / "report.json")
        return json.loads((tmp_path / "report.json").read_text())["steps"]

    return run_with_flags


def measure_load_ratios(cluster, clients, trace, expert_hosts):
    """Runs each step of `trace` on all `clients` at once."""
    machines, row_bytes = range(trace.shape[1]), 2 * clients[0].settings.hidden_size
    ratios = []
    for expert_ids in trace:
        batches = [make_trace_batches(client, expert_ids) for client in clients]
        initial_bytes = read_link_bytes(cluster.state_dir, machines)
        for step in list(map(hulmesh.Client.submit, clients, batches)):
            step.result()
        link_bytes = read_link_bytes(cluster.state_dir, machines) - initial_bytes
        ratios.append(compute_load_ratio(link_bytes, expert_ids, expert_hosts, row_bytes))
    return ratios


def test_small_batches_on_four_data_threads_meet_the_load_limit(run_bench):
    steps = run_bench(
        *("--workload=reference", "--torus=3x3x3", "--experts=27", "--top-k=4", "--hidden=7168"),
        *("--tokens=32", "--dispatch-dtype=bf16", "--compression=off", "--steps=6", "--no-fsync"),
        "--data-threads=4",
    )
    assert np.median([step["load_ratio"] for step in steps]) <= MAX_LOAD_RATIO


def test_one_job_for_each_rank_meets_the_load_limit(run_hulmesh, tmp_path):
    trace = generate_trace(run_hulmesh, tmp_path / "trace.npy", *SHAPE_FLAGS, "--steps=6")
    with (
        hulmesh.LocalCluster("3x3x3", experts=32, top_k=4) as cluster,
        contextlib.ExitStack() as stack,
    ):
        jobs = [[rank] for rank in range(27)]
        clients = [stack.enter_context(cluster.connect(job, timeout=120)) for job in jobs]
        expert_hosts = np.zeros(32, int)
        for machine in range(27):
            expert_hosts[list_hosted_experts(clients[0], machine)] = machine
        ratios = measure_load_ratios(cluster, clients, trace, expert_hosts)
    assert np.median(ratios[1:]) <= MAX_LOAD_RATIO


def test_step_after_one_with_a_single_source_meets_the_load_limit(run_hulmesh, run_bench, tmp_path):
    path = tmp_path / "trace.npy"
    full_steps = generate_trace(run_hulmesh, path, *SHAPE_FLAGS, "--tokens=64", "--steps=6")
    trace = np.full((11, 27, 600, 4), -1, np.int16)
    trace[::2, :, :64] = full_steps
    trace[1::2, 5] = full_steps.reshape(6, -1, 4)[1:, :600]
    np.save(path, trace)
    steps = run_bench(*SHAPE_FLAGS, "--layers=1", "--trace", path)
    assert np.median([step["load_ratio"] for step in steps[2::2]]) <= MAX_LOAD_RATIO


@pytest.mark.parametrize("model_ids", ["ab", "a"], ids=["second_model", "absent_workers"])
def test_unusable_replicas_keep_the_load_limit(run_hulmesh, tmp_path, model_ids):
    flags = ("--torus=4x4x2", "--experts=32", "--top-k=4", "--tokens=128", "--steps=5")
    trace = generate_trace(run_hulmesh, tmp_path / "trace.npy", *flags)
    machines = {
        model_id: [rank for rank in range(32) if (rank + rank // 4 + rank // 16) % 2 == parity]
        for parity, model_id in enumerate("ab")
    }
    slots = np.full((32, 2), -1)
    for ranks in machines.values():
        slots[ranks] = np.arange(32).reshape(2, -1).T
    options = {"experts": 32, "top_k": 4, "expert_mode": "client", "placement": [slots.ravel()]}
    with hulmesh.LocalCluster("4x4x2", **options) as cluster, contextlib.ExitStack() as stack:
        for model_id in model_ids:
            worker = cluster.connect(
                machines[model_id], expert_fn=lambda layer, expert, rows: rows, model_id=model_id
            )
            stack.enter_context(worker)
        client = stack.enter_context(cluster.connect(model_id="a", timeout=120))
        ratios = measure_load_ratios(cluster, [client], trace, np.array(machines["a"] * 2))
    assert np.median(ratios) <= MAX_LOAD_RATIO
