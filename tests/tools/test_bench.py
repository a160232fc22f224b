"""Runs `hulmesh bench` on real clusters of a few machines."""

import json
import re

import numpy as np
import pytest

SMALL = ("--experts", 32, "--top-k", 4, "--hidden", 256, "--tokens", 40, "--steps", 3)
UNLIMITED = ("--link-rate", "unlimited")
# Long enough for a fault to land in flight. Expert e is on machine e.
FAULT_CASE = (
    *("--workload", "hot_ring", "--torus", "3x3x3", "--experts", 16, "--top-k", 4),
    *("--hidden", 256, "--tokens", 100, "--link-rate", "10Mbit"),
)
COUNT_FIELDS = ("verified_count", "refused_count", "lost_count", "mismatch_count")


@pytest.fixture
def run_report(run_hulmesh, tmp_path):
    def run_command(command, *flags):
        path = tmp_path / "report.json"
        run_hulmesh(command, *flags, "--json", path, cwd=tmp_path)
        return json.loads(path.read_text())

    return run_command


def assert_all_verified(report):
    assert len(report["steps"]) == report["config"]["steps"]
    for index, step in enumerate(report["steps"]):
        assert (step["step"], step["status"]) == (index, "acknowledged")
        assert step["verified_count"] == step["token_count"] > 0


def assert_all_acknowledged(report):
    for step in report["steps"]:
        assert step["status"] == "acknowledged"
        assert sum(step[field] for field in COUNT_FIELDS) == step["token_count"]
        assert step["mismatch_count"] == 0


@pytest.mark.parametrize("torus", ["1x1x1", "2x1x1", "1x1x5", "2x2x2", "3x3x3", "5x2x1", "2x3x4"])
def test_verifies_every_token_on_any_torus(run_report, torus):
    assert_all_verified(run_report("bench", "--torus", torus, *SMALL, *UNLIMITED))


@pytest.mark.parametrize("policy", ["adaptive", "static_tree", "ecmp", "dimension_order"])
def test_verifies_every_policy_with_replicas(run_report, policy):
    flags = ("--torus", "3x2x2", "--policy", policy, "--replicas", 2, "--dispatch-dtype", "bf16")
    assert_all_verified(run_report("bench", *flags, *SMALL, *UNLIMITED))


def test_verifies_random_jobs_beside_another_model(run_report):
    flags = ("--workload", "random", "--seed", 9, "--torus", "2x2x2")
    report = run_report("bench", *flags, *SMALL, *UNLIMITED)
    assert "8 jobs, 2 hosts of another model, 2 data threads" in report["config"]["scenario"]
    assert_all_verified(report)


@pytest.mark.parametrize("workload", ["balanced", "small_decode", "prefill", "incast", "regional"])
def test_verifies_named_workloads(run_report, workload):
    flags = ("--workload", workload, "--torus", "2x2x3", "--layers", 2)
    report = run_report("bench", *flags, *SMALL, *UNLIMITED)
    assert_all_verified(report)
    assert [step["layer"] for step in report["steps"]] == [0, 1, 0]


@pytest.mark.parametrize(
    "flags",
    [
        ("--hidden", 1),
        ("--hidden", 200, "--top-k", 32),
        ("--hidden", 7168, "--copies", 3),
        ("--hidden", 64, "--window", 2),
        ("--hidden", 64, "--back-to-back", "--buffer-mib", 0),
        ("--hidden", 64, "--expert-mode", "client"),
        ("--expert-mode", "client", "--rebalance-slots", 288, "--expert-load-time", "1ms"),
    ],
    ids=str,
)
def test_verifies_other_settings(run_report, flags):
    assert_all_verified(
        run_report("bench", "--torus", "2x2x2", "--tokens", 20, "--steps", 4, *flags, *UNLIMITED)
    )


def test_replays_trace_with_unused_and_repeated_slots(run_report, tmp_path):
    trace = np.random.default_rng(1).integers(-1, 6, (1, 2, 8, 30, 3))
    trace[:, :, 3] = -1
    np.save(tmp_path / "trace.npy", trace)
    rows = [[0, 1, 2, 3, 4, 5, -1, 0], [5, 5, 4, 3, 2, 1, 0, -1]]
    (tmp_path / "placement.json").write_text(json.dumps({"physical_to_logical_map": rows}))
    flags = ("--trace", "trace.npy", "--placement", "placement.json", "--experts", 6)
    assert_all_verified(run_report("bench", *flags, "--torus", "2x2x2", "--steps", 5, *UNLIMITED))


def assert_loads_equal_plan(report, plan):
    for measured, planned in zip(report["steps"], plan["steps"], strict=True):
        for field in ("load_ratio", "overlapped_ratio", "mean_link_bytes", "links_per_token"):
            assert measured[field] == pytest.approx(planned[field], rel=0.03), field


@pytest.mark.parametrize("policy", ["adaptive", "static_tree"])
@pytest.mark.parametrize("compression", ["on", "off"])
def test_report_is_consistent_with_kernel_link_rate_and_planner(run_report, compression, policy):
    flags = ("--torus", "4x4x2", "--experts", 16, "--top-k", 4, "--tokens", 500, "--steps", 3)
    flags += ("--compression", compression, "--policy", policy, "--link-rate", "50Mbit")
    report = run_report("bench", *flags)
    assert_all_verified(report)
    summary = report["summary"]
    assert summary["kernel_counter_error"] < 0.01
    assert summary["link_rate_fraction_max"] <= 1
    assert min(summary["peak_memory_bytes"], summary["cpu_seconds"]) > 0
    assert summary["tokens_per_second"] <= summary["token_count"] / summary["step_seconds_total"]
    for step in report["steps"]:
        assert 0 < step["bound_ratio"] <= step["load_ratio"]
        assert step["overlapped_ratio"] <= step["time_ratio"]
        assert step["time_ratio"] == step["step_seconds"] / step["ideal_seconds"]
    plan = run_report("plan", *flags)
    for field in ("mean_link_bytes", "links_per_token"):
        measured, planned = (sum(step[field] for step in run["steps"]) for run in (report, plan))
        assert measured == pytest.approx(planned, rel=0.03), field
    if policy == "adaptive":
        # Its routes depend on when the prices arrive, which only virtual time makes repeatable.
        assert summary["load_ratio_p50"] <= 1.2
        report = run_report("simulate", *flags)
    assert_loads_equal_plan(report, plan)


@pytest.mark.parametrize("moment", ["dispatch", "combine", "commit"])
@pytest.mark.parametrize("machine", [0, 5, 20], ids=["root", "host", "relay"])
def test_survivors_are_acknowledged_after_kill(run_report, machine, moment):
    fault = f"step=1,kind=kill,machine={machine},at={moment}"
    report = run_report("bench", *FAULT_CASE, "--steps", 4, "--fault", fault)
    assert_all_acknowledged(report)
    assert [step["step"] for step in report["summary"]["fault_steps"]] == [1]
    last_step = report["steps"][-1]
    assert (last_step["token_count"], last_step["lost_count"]) == (2600, 0)
    assert (last_step["refused_count"] > 0) == (machine < 16)


def test_replica_serves_tokens_of_killed_host_with_two_steps_in_flight(run_report):
    flags = ("--replicas", 2, "--window", 2, "--fault", "step=1,kind=kill,machine=4")
    report = run_report("bench", *FAULT_CASE, "--steps", 5, *flags)
    assert_all_acknowledged(report)
    assert report["summary"]["refused_count"] == 0


@pytest.mark.parametrize(("failure", "recovery"), [("pause", "resume"), ("kill", "restart,wipe")])
def test_recovered_machine_submits_and_serves_again(run_report, failure, recovery):
    faults = (
        *("--fault", f"step=1,kind={failure},machine=5,at=dispatch"),
        *("--fault", f"step=3,kind={recovery},machine=5"),
    )
    report = run_report("bench", *FAULT_CASE, "--steps", 16, *faults)
    assert_all_acknowledged(report)
    assert report["steps"][2]["refused_count"] > 0
    assert report["steps"][-1]["verified_count"] == 2700


@pytest.mark.parametrize("kind", ["slow_link,fraction=0.1", "cut_link", "cut_link,one_way"])
def test_link_fault_loses_no_token(run_report, kind):
    faults = (
        *("--fault", f"step=1,kind={kind},machine=13,direction=+x,at=dispatch"),
        *("--fault", "step=3,kind=restore_link,machine=13,direction=+x"),
    )
    assert_all_verified(run_report("bench", *FAULT_CASE, "--steps", 5, *faults))


def test_uses_settings_and_faults_of_running_cluster(run_hulmesh, run_report, start_cluster):
    state_directory = start_cluster("--torus", "2x2x2", "--hidden", 64, "--allow-faults")
    flags = ("--state-dir", state_directory, "--tokens", 10, "--steps", 2)
    assert_all_verified(run_report("bench", *flags))
    assert "--hidden" in run_hulmesh("bench", *flags, "--hidden", 128, check=False).stderr

    run_hulmesh("fault", "--state-dir", state_directory, "kill", "--machine", 3)
    report = run_report("bench", *flags)
    assert_all_acknowledged(report)
    assert [step["cluster_step"] for step in report["steps"]] == [2, 3]
    assert all(step["token_count"] == 70 and step["refused_count"] for step in report["steps"])


def test_report_has_the_state_of_a_running_cluster(
    run_hulmesh, run_report, start_cluster, tmp_path
):
    directory = start_cluster("--torus=2x2x2", "--experts=8", "--top-k=2", "--allow-faults")
    row = [7, 6, 5, 4, 3, 2, 1, 0]
    path = tmp_path / "placement.json"
    path.write_text(json.dumps({"physical_to_logical_map": [row]}))
    run_hulmesh("place", "--state-dir", directory, "--placement", path, "--apply")
    flags = ("--state-dir", directory, "--tokens=10", "--steps=1")
    report = run_report("bench", *flags)
    assert report["config"]["placement"] == [row]
    assert "existing_faults" not in report["config"]
    experts = report["sample_tree"]["experts"]
    assert [row[each["machine"]] for each in experts] == [each["expert"] for each in experts] != []
    run_hulmesh("fault", "--state-dir", directory, "kill", "--machine=3")
    assert run_report("bench", *flags)["config"]["existing_faults"] == ["kind=kill,machine=3"]


def test_report_identifies_the_values_of_its_counts(run_report, tmp_path):
    path = tmp_path / "counts.json"
    configs = []
    for count in (1, 1, 100):
        path.write_text(json.dumps([count] + [1] * 7))
        flags = ("--torus=2x2x2", "--top-k=2", "--tokens=10", "--steps=1", "--counts", path)
        configs.append(run_report("plan", *flags)["config"])
    assert configs[0] == configs[1]
    assert [key for key in configs[0] if configs[0][key] != configs[2][key]] == ["counts_digest"]


def test_rejects_fault_on_cluster_that_does_not_allow_it(run_hulmesh, start_cluster):
    flags = ("--state-dir", start_cluster("--torus", "2x1x1"))
    process = run_hulmesh("bench", *flags, "--fault", "step=0,kind=kill,machine=1", check=False)
    assert process.returncode == 1
    assert "--allow-faults" in process.stderr


def test_fails_when_step_has_no_outcome_at_timeout(run_hulmesh):
    flags = ("--torus", "2x1x1", "--link-rate", "1Mbit", "--steps", 2, "--timeout", 1)
    process = run_hulmesh("bench", *flags, check=False)
    assert process.returncode == 1
    assert "hulmesh: step 0:" in process.stderr


EXPERT_MODULE = """
import numpy as np

def draw_random_rows(layer, expert, rows):
    values, scales = rows
    print("output of the expert's own")
    return np.random.default_rng().integers(0x3000, 0x4000, values.shape, dtype=np.uint16)

def raise_error(layer, expert, rows):
    raise RuntimeError("weights are missing")
"""


def test_verifies_sums_of_python_expert_that_does_not_repeat(run_report, tmp_path):
    (tmp_path / "experts.py").write_text(EXPERT_MODULE)
    flags = ("--torus", "2x2x1", "--expert", "experts:draw_random_rows")
    assert_all_verified(run_report("bench", *flags, *SMALL, *UNLIMITED))


@pytest.mark.parametrize(
    ("function", "pattern"),
    [
        ("experts:raise_error", "(?s)weights are missing.*step 0:.*unexplained refusals"),
        ("experts:missing", "hulmesh: --expert experts:missing: AttributeError"),
    ],
)
def test_reports_failure_of_python_expert(run_hulmesh, tmp_path, function, pattern):
    (tmp_path / "experts.py").write_text(EXPERT_MODULE)
    flags = ("--torus", "2x1x1", "--expert", function)
    process = run_hulmesh("bench", *flags, *SMALL, check=False, cwd=tmp_path)
    assert process.returncode == 1
    assert re.search(pattern, process.stderr), process.stderr


@pytest.mark.parametrize(
    "flags",
    [(), ("--expert-mode", "client"), ("--replicas", 2, "--fault", "step=40,kind=kill,machine=3")],
    ids=str,
)
def test_pipelined_passes_are_timed_and_verified(run_report, flags):
    workload = ("--workload", "small_decode", "--torus", "2x2x2", "--layers", 30, "--steps", 100)
    report = run_report("bench", "--pipelined", *workload, *flags, *UNLIMITED)
    assert_all_acknowledged(report)
    summary = report["summary"]
    assert len(report["steps"]) == 100 and len(summary["pass_seconds"]) == 3
    assert summary["step_seconds_p50"] < summary["pass_seconds_p50"] <= summary["pass_seconds_p99"]


@pytest.mark.parametrize("dtype", ["mxfp8", "fp4", "nvfp4"])
def test_torus_and_switch_carry_block_scaled_rows(run_report, dtype):
    flags = (*SMALL, "--torus", "2x2x2", "--dispatch-dtype", dtype)
    assert_all_verified(run_report("bench", *flags, "--expert-mode", "client"))
    assert_all_verified(run_report("simulate", *flags))
    step, bf16_step = (
        run_report("plan", *flags[:-1], name)["steps"][0] for name in (dtype, "bf16")
    )
    assert step["mean_link_bytes"] < bf16_step["mean_link_bytes"]
    assert step["switch_link_bytes"] < bf16_step["switch_link_bytes"]


def test_partial_block_of_one_byte_scales_is_refused(run_hulmesh):
    process = run_hulmesh("plan", "--dispatch-dtype", "nvfp4", "--hidden", 40, check=False)
    assert process.returncode == 1 and "needs a multiple of 16 values" in process.stderr
