"""The metrics and output files of `bench` and `plan` under faults, overlap and conflicts."""

import json

import numpy as np
import pytest

RING_EDGES = "0 1\n1 2\n2 3\n3 4\n4 5\n5 6\n6 7\n7 0\n0 4\n2 6\n"
TREE_EDGES = "0 1\n0 2\n0 3\n2 4\n0 5\n"


@pytest.mark.parametrize(
    ("edges", "machine"), [(RING_EDGES, 0), (TREE_EDGES, 2)], ids=["ring", "tree"]
)
def test_no_ratio_is_below_the_bound_after_a_kill(run_hulmesh, tmp_path, edges, machine):
    (tmp_path / "edges.txt").write_text(edges)
    path = tmp_path / "report.json"
    flags = ("--experts=16", "--top-k=2", "--tokens=50", "--steps=4", "--optimize-all")
    fault = f"--fault=step=1,kind=kill,machine={machine},at=commit"
    run_hulmesh("bench", "--topology", tmp_path / "edges.txt", *flags, fault, "--json", path)
    steps = [step for step in json.loads(path.read_text())["steps"] if step["bound_ratio"]]
    assert {0, 3} <= {step["step"] for step in steps}
    for step in steps:
        assert step["bound_ratio"] <= step["achievable_ratio"] <= step["load_ratio"]


def test_link_throughput_counts_overlapping_steps_once(run_hulmesh, tmp_path):
    path = tmp_path / "report.json"
    run_hulmesh("bench", "--torus=2x2x1", "--tokens=5", "--steps=32", "--window=32", "--json", path)
    report = json.loads(path.read_text())
    summary = report["summary"]
    seconds = summary["token_count"] / summary["tokens_per_second"]
    byte_count = sum(step["total_link_bytes"] for step in report["steps"])
    assert summary["link_bytes_per_second"] == pytest.approx(byte_count / seconds)


@pytest.mark.parametrize(("command", "option"), [("bench", "--log"), ("plan", "--save-trace")])
def test_two_outputs_cannot_share_a_path(run_hulmesh, tmp_path, command, option):
    flags = ("--torus=2x1x1", "--steps=1", "--json", tmp_path / "output", option, "./output")
    process = run_hulmesh(command, *flags, cwd=tmp_path, check=False)
    assert process.returncode == 1
    assert f"{option} and --json both name ./output" in process.stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("command", ["bench", "simulate", "plan"])
def test_throughput_excludes_padding_and_refused_tokens(run_hulmesh, tmp_path, command):
    # Each machine has 3 tokens for expert 0, 2 for expert 3, whose host dies, and 95 of padding.
    trace = np.full((3, 4, 100, 1), -1)
    trace[:, :, :5, 0] = [0, 0, 0, 3, 3]
    np.save(tmp_path / "trace.npy", trace)
    (tmp_path / "placement.json").write_text('{"physical_to_logical_map": [[0, 1, 2, 3]]}')
    flags = "--torus 2x2x1 --experts 4 --top-k 1 --layers 1 --trace trace.npy --json report.json"
    flags += " --placement placement.json --fault step=1,kind=kill,machine=3"
    run_hulmesh(command, *flags.split(), cwd=tmp_path)
    report = json.loads((tmp_path / "report.json").read_text())
    seconds = sum(step["busiest_link_seconds"] for step in report["steps"])
    summary = report["summary"]
    served_count = round(summary["tokens_per_second_limit"] * seconds)
    # Step 2 refuses 2 tokens of each live machine. Step 1 may have served them before the kill.
    # On a loaded host, it can even commit before the signal arrives.
    has_committed = command == "bench" and report["steps"][1]["lost_ranks"] == []
    assert served_count - (4 * 5 + 3 * 3) in ([4 * 5] if has_committed else range(3 * 3, 3 * 5 + 1))
    if command != "plan":
        assert 0 < summary["tokens_per_second"] * summary["step_seconds_total"] < served_count + 1
