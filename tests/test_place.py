"""Runs `hulmesh place` on files and on a real cluster."""

import json

import numpy as np
import pytest

import hulmesh
from hulmesh import reference

SMALL_MODEL = ["--torus", "4x4x4", "--experts", 32, "--top-k", 4, "--layers", 2]


def load_rows(path):
    return np.array(json.loads(path.read_text())["physical_to_logical_map"])


def test_placement_from_trace_beats_balanced_on_unseen_steps(run_hulmesh, tmp_path):
    def plan_steps(*flags):
        run_hulmesh("plan", *SMALL_MODEL, "--workload", "balanced", *flags, cwd=tmp_path)

    def measure_last_step(*flags):
        plan_steps("--steps", 8, "--json", "report.json", *flags)
        return json.loads((tmp_path / "report.json").read_text())["steps"][-1]

    plan_steps("--steps", 2, "--save-trace", "trace.npy")
    flags = ["--trace", "trace.npy", "--slots", 128, "--sweeps", 40, "--output", "placement.json"]
    run_hulmesh("place", *SMALL_MODEL, *flags, cwd=tmp_path)
    assert load_rows(tmp_path / "placement.json").shape == (2, 128)
    balanced, placed = measure_last_step(), measure_last_step("--placement", "placement.json")
    assert placed["links_per_token"] < 0.92 * balanced["links_per_token"]
    assert placed["busiest_link_bytes"] < 0.97 * balanced["busiest_link_bytes"]


@pytest.mark.parametrize("dtype", ["<i8", "<f4", ">f8"])
def test_counts_file_sets_experts_and_layers(run_hulmesh, tmp_path, dtype):
    counts = np.ones((3, 12), dtype)
    counts[[0, 1, 2], [4, 5, 6]] = 6
    np.save(tmp_path / "counts.npy", np.asfortranarray(counts))
    flags = "--counts counts.npy --torus 3x3x2 --top-k 2 --slots 18 -o placement.json"
    run_hulmesh("place", *flags.split(), cwd=tmp_path)
    replica_counts = [np.bincount(row) for row in load_rows(tmp_path / "placement.json")]
    assert np.argmax(replica_counts, axis=1).tolist() == [4, 5, 6]
    assert np.min(replica_counts) == 1


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"0,1,2,3,4,5,6,7\n9,9,9,9,9,9,9,9\n", "counts:1: the line holds the column indexes"),
        (b"PK\x03\x04", "numpy.save"),
        (b"", "has no counts"),
    ],
)
def test_invalid_counts_file_names_the_cause(run_hulmesh, tmp_path, content, message):
    (tmp_path / "counts").write_bytes(content)
    process = run_hulmesh("place", "--counts", "counts", "-o", "out", cwd=tmp_path, check=False)
    assert process.returncode != 0
    assert message in process.stderr


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        ("--workload uniform", "give --output"),
        ("-o out.json", "give --trace, --workload or --counts"),
        ("--counts counts.csv -o counts.csv", "is also an input"),
        ("--counts counts.csv --experts 9 -o out.json", "has 3 experts; expected 9"),
        ("--counts counts.csv --layers 5 -o out.json", "has 2 layers; expected 1 or 5"),
        ("--counts counts.csv --slots 2 -o out.json", "--slots 2 is outside"),
        ("--workload layer_cycle --steps 3 -o out.json", "3 steps do not cover"),
    ],
)
def test_invalid_arguments_are_named_and_write_nothing(run_hulmesh, tmp_path, flags, message):
    (tmp_path / "counts.csv").write_text("1,2,3\n4,5,6\n")
    process = run_hulmesh("place", *flags.split(), cwd=tmp_path, check=False)
    assert process.returncode != 0
    assert message in process.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["counts.csv"]
    assert (tmp_path / "counts.csv").read_text() == "1,2,3\n4,5,6\n"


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
