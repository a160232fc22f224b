"""Expected failures of the load limit and of hedging. --runxfail also runs the slow ones."""

import contextlib
import json
import os
import signal
import time

import numpy as np
import pytest

import hulmesh
from link_loads import compute_load_ratio, generate_trace, make_trace_batches, read_link_bytes
from memory_limits import list_node_processes
from python_support import list_hosted_experts, make_batch, make_batches

MAX_LOAD_RATIO = 1.2
MAX_HEDGED_SECONDS = 0.5  # An eviction takes longer.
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


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="NW406")
def test_small_batches_on_four_data_threads_meet_the_load_limit(run_bench):
    steps = run_bench(
        *("--workload=reference", "--torus=3x3x3", "--experts=27", "--top-k=4", "--hidden=7168"),
        *("--tokens=32", "--dispatch-dtype=bf16", "--compression=off", "--steps=6", "--no-fsync"),
        "--data-threads=4",
    )
    assert np.median([step["load_ratio"] for step in steps]) <= MAX_LOAD_RATIO


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="NW407")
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


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="NW408")
def test_step_after_one_with_a_single_source_meets_the_load_limit(run_hulmesh, run_bench, tmp_path):
    path = tmp_path / "trace.npy"
    full_steps = generate_trace(run_hulmesh, path, *SHAPE_FLAGS, "--tokens=64", "--steps=6")
    trace = np.full((11, 27, 600, 4), -1, np.int16)
    trace[::2, :, :64] = full_steps
    trace[1::2, 5] = full_steps.reshape(6, -1, 4)[1:, :600]
    np.save(path, trace)
    steps = run_bench(*SHAPE_FLAGS, "--layers=1", "--trace", path)
    assert np.median([step["load_ratio"] for step in steps[2::2]]) <= MAX_LOAD_RATIO


@pytest.mark.parametrize(
    "model_ids",
    [
        pytest.param(ids, marks=pytest.mark.xfail(strict=False, raises=AssertionError, reason=bug))
        for ids, bug in (("ab", "NW409"), ("a", "NW410"))
    ],
    ids=["second_model", "absent_workers"],
)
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


# It starts five clusters, and depends on the host's speed.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="NW413", run=False)
def test_short_step_avoids_a_cut_link_beside_a_slow_one(run_bench):
    flags = (
        *("--torus=3x3x3", "--hidden=7168", "--link-rate=500Mbit", "--tokens=16", "--replicas=2"),
        "--steps=50",
        "--fault=step=20,kind=slow_link,machine=12,direction=+x,fraction=0.25",
        "--fault=step=40,kind=cut_link,machine=13,direction=+x",
    )
    durations = [run_bench(*flags, f"--seed={seed}")[40]["step_seconds"] for seed in range(5)]
    assert np.median(durations) <= MAX_HEDGED_SECONDS


def measure_step_during_pause(machine, is_durable, interval_seconds):
    """Returns the seconds of rank 5's longest step while `machine` is paused."""
    with (
        hulmesh.LocalCluster("4x4x1", experts=16, top_k=2, replicas=2) as cluster,
        cluster.connect([5], durable=is_durable) as client,
    ):
        batch = make_batch(client.settings, 32)
        batch[1][:, 0], batch[1][:, 1] = np.arange(32) % 16, -1

        def time_steps(duration, min_step_count):
            durations, deadline = [], time.monotonic() + duration
            while time.monotonic() < deadline or len(durations) < min_step_count:
                start_time = time.monotonic()
                client.exchange({5: batch})
                durations.append(time.monotonic() - start_time)
                time.sleep(interval_seconds)
            return durations

        time_steps(1.5, 5)
        process_id = list_node_processes(cluster)[machine]
        os.kill(process_id, signal.SIGSTOP)
        try:
            return max(time_steps(1, 1))
        finally:
            os.kill(process_id, signal.SIGCONT)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="NW414")
def test_durable_step_avoids_a_paused_relay_of_its_backup():
    durations = [measure_step_during_pause(machine, True, 0) for machine in (1, 9, 10)]
    assert np.median(durations) <= MAX_HEDGED_SECONDS


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="NW415")
def test_step_after_an_idle_interval_avoids_a_paused_relay():
    assert measure_step_during_pause(6, False, 0.5) <= MAX_HEDGED_SECONDS


# It needs 200 processes for two minutes.
@pytest.mark.xfail(strict=False, raises=hulmesh.StepFailed, reason="NW405", run=False)
def test_inquiries_of_200_machines_do_not_starve_a_slow_link(large_cluster_lock):
    flags = {"experts": 200, "top_k": 8, "hidden": 256, "link_rate": "1Mbit", "allow_faults": True}
    with (
        hulmesh.LocalCluster(topology="mesh:200x1x1", **flags) as cluster,
        cluster.connect(timeout=90) as client,
    ):
        batches = make_batches(client, 1)
        for _ in range(2):
            client.exchange(batches)
        cluster.inject_fault("slow_link", machine=100, direction="+x", fraction=0.1)
        client.exchange(batches)  # Its tokens need at most 25 s of that link.
