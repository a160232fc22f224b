"""Runs `hulmesh place` on files and on a real cluster."""

import json

import numpy as np
import pytest

import hulmesh
from hulmesh import reference

SMALL_MODEL = ["--torus", "4x4x4", "--experts", 32, "--top-k", 4, "--layers", 2]


def load_rows(path):
    return np.array(json.loads(path.read_text())["physical_to_logical_map"])


def measure_placement_gain(run_hulmesh, tmp_path, seed):
    """Returns the links a token with the computed placement over those with `balanced`."""

    def plan_steps(*flags):
        workload = ["--workload", "balanced", "--seed", seed, "--optimize", 0]
        run_hulmesh("plan", *SMALL_MODEL, *workload, *flags, cwd=tmp_path)

    def measure_last_step(*flags):
        plan_steps("--steps", 8, "--json", "report.json", *flags)
        return json.loads((tmp_path / "report.json").read_text())["steps"][-1]

    plan_steps("--steps", 2, "--save-trace", "trace.npy")
    flags = ["--trace", "trace.npy", "--slots", 128, "--sweeps", 40, "--output", "placement.json"]
    run_hulmesh("place", *SMALL_MODEL, *flags, cwd=tmp_path)
    assert load_rows(tmp_path / "placement.json").shape == (2, 128)
    balanced, placed = measure_last_step(), measure_last_step("--placement", "placement.json")
    assert placed["busiest_link_bytes"] < 0.97 * balanced["busiest_link_bytes"]
    return placed["links_per_token"] / balanced["links_per_token"]


def test_placement_from_trace_beats_balanced_on_unseen_steps(run_hulmesh, tmp_path):
    ratios = [measure_placement_gain(run_hulmesh, tmp_path, seed) for seed in range(1, 5)]
    assert np.mean(ratios) < 0.91, ratios


def test_apply_keeps_results_exact_and_exclude_dead_ends_refusals(
    run_hulmesh, start_cluster, tmp_path
):
    flags = "--torus 2x2x2 --experts 8 --top-k 2 --hidden 64 --allow-faults"
    state_directory = start_cluster(*flags.split())
    x = reference.round_to_bf16(np.random.default_rng(0).standard_normal((4, 64)))
    batch = (x, np.arange(8).reshape(4, 2), np.full((4, 2), 0.5, np.float32))
    expected = reference.run_exchange(*batch)
    place = ["place", "--state-dir", state_directory]
    path = tmp_path / "placement.json"
    path.write_text(json.dumps({"physical_to_logical_map": [list(range(7, -1, -1))]}))

    with hulmesh.connect(state_directory, ranks=[0]) as client:
        run_hulmesh(*place, "--placement", path, "--apply")
        np.testing.assert_array_equal(client.exchange({0: batch})[0].output, expected)

        run_hulmesh("fault", "--state-dir", state_directory, "kill", "--machine", 5)
        refused = client.exchange({0: batch}, allow_refused=True)[0].refused_experts
        assert np.flatnonzero(refused).tolist() == [2]

        for demand_flags in [[], ["--workload", "uniform", "--slots", 14]]:
            run_hulmesh(*place, *demand_flags, "--exclude-dead", "--apply")
            np.testing.assert_array_equal(client.exchange({0: batch})[0].output, expected)
            run_hulmesh(*place, "--output", path)
            assert (load_rows(path).reshape(8, -1)[5] == -1).all()
