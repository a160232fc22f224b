"""Hedging and slow links on real processes."""

import json
import os
import signal
import time

import numpy as np
import pytest

import hulmesh
from memory_limits import list_node_processes
from python_support import make_batch, make_batches

MAX_HEDGED_SECONDS = 0.5  # An eviction takes longer.

# These cases are fixed. Only --runxfail runs them.
depends_on_speed = pytest.mark.xfail(reason="depends on the host's speed", run=False)


@pytest.fixture
def run_bench(run_hulmesh, tmp_path):
    """Returns a function that returns the steps of the report."""

    def run_with_flags(*flags):
        run_hulmesh("bench", *flags, "--optimize=0", "--json", tmp_path / "report.json")
        return json.loads((tmp_path / "report.json").read_text())["steps"]

    return run_with_flags


# It starts five clusters, and depends on the host's speed.
@depends_on_speed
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


@depends_on_speed
def test_durable_step_avoids_a_paused_relay_of_its_backup():
    durations = [measure_step_during_pause(machine, True, 0) for machine in (1, 9, 10)]
    assert np.median(durations) <= MAX_HEDGED_SECONDS


@depends_on_speed
def test_step_after_an_idle_interval_avoids_a_paused_relay():
    assert measure_step_during_pause(6, False, 0.5) <= MAX_HEDGED_SECONDS


@depends_on_speed
def test_short_step_of_1000_tokens_avoids_a_paused_relay():
    flags = {"experts": 12, "top_k": 1, "link_rate": "10Gbit", "data_threads": 1}
    with (
        hulmesh.LocalCluster(topology="mesh:4x3x1", **flags) as cluster,
        cluster.connect([4], durable=False) as client,
    ):
        batch = make_batch(client.settings, 1000)
        batch[1][:] = 7  # Rank 4 reaches it through machines 5 and 6.

        def time_step():
            start_time = time.monotonic()
            client.exchange({4: batch})
            return time.monotonic() - start_time

        assert np.median([time_step() for _ in range(50)]) < MAX_HEDGED_SECONDS / 5
        process_id = list_node_processes(cluster)[6]
        os.kill(process_id, signal.SIGSTOP)
        try:
            assert max(time_step() for _ in range(10)) <= MAX_HEDGED_SECONDS
        finally:
            os.kill(process_id, signal.SIGCONT)


# It needs 200 processes for two minutes.
@depends_on_speed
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
