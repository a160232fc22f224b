"""Runs `hulmesh plan`, which also covers the trace reader and the workload flags."""

import json
import subprocess

import numpy as np
import pytest

TRACE = np.random.default_rng(1).integers(0, 100, (4, 6, 20, 3))
TRACE_FLAGS = ("--torus", "3x2x1", "--layers", 2)


@pytest.fixture
def run_plan(run_hulmesh, tmp_path):
    def run_command(*flags, compression="off"):
        flags += ("--compression", compression)
        run_hulmesh("plan", *flags, "--json", "report.json", cwd=tmp_path)
        return json.loads((tmp_path / "report.json").read_text())

    return run_command


@pytest.fixture
def get_plan_error(run_hulmesh, tmp_path):
    def run_command(*flags):
        process = run_hulmesh("plan", *flags, check=False, cwd=tmp_path)
        assert process.returncode == 1
        assert len(process.stderr.splitlines()) == 1
        return process.stderr

    return run_command


def list_loads(report):
    return [
        (step["layer"], step["load_ratio"], step["mean_link_bytes"]) for step in report["steps"]
    ]


def test_reference_keeps_load_promise_and_has_no_results_or_times(run_plan):
    for step in run_plan("--steps", 2)["steps"]:
        assert step["token_count"] == 150016
        assert 0 < step["bound_ratio"] <= step["load_ratio"] <= 1.2
        assert not {"verified_count", "step_seconds", "time_ratio"} & step.keys()


def test_step_above_promise_names_its_limit(run_plan):
    report = run_plan("--workload", "uniform", "--tokens", 50, "--steps", 1)
    step = report["steps"][0]
    assert report["summary"]["load_promise_missed_steps"] == [0]
    assert f"above 1.2: the {step['bound_limit']} limit is" in step["load_promise_note"]


def test_miss_is_blamed_on_routing_or_on_the_placement(run_plan):
    flags = ("--torus", "4x4x4", "--experts", 32, "--steps", 1)
    (baseline,) = run_plan(*flags, "--policy", "dimension_order")["steps"]
    assert baseline["bound_ratio"] <= baseline["achievable_ratio"] <= 1.1
    assert baseline["load_promise_cause"] == "routing"
    (uniform,) = run_plan("--workload", "uniform", "--torus", "4x4x4", "--steps", 1)["steps"]
    assert 1.2 < uniform["achievable_ratio"] <= uniform["load_ratio"]
    assert uniform["load_promise_cause"] == "placement"
    assert "is achievable; cause: placement" in uniform["load_promise_note"]


def assert_within_limit(steps):
    """The limit is 1.2. Only if the optimizer misses that, it is 1.1 times the achievable ratio."""
    for step in steps:
        achievable_ratio = step["achievable_ratio"] or 0
        limit = 1.2 if achievable_ratio <= 1.2 else 1.1 * achievable_ratio
        assert step["load_ratio"] <= limit, f"step={step['step']}"


def mark_known_miss(*values, reason):
    """Not strict, since the steps that miss may depend on the rounding of the C library's `exp`."""
    return pytest.param(*values, marks=pytest.mark.xfail(reason=reason, raises=AssertionError))


@pytest.mark.parametrize(
    "seed", [101, 102, mark_known_miss(103, reason="NW11: 1.22, optimizer 1.19"), 104, 105, 106]
)
def test_random_scenario_is_within_the_limit(run_plan, seed):
    assert_within_limit(run_plan("--workload", "random", "--seed", seed, "--steps", 2)["steps"])


@pytest.mark.parametrize("seed", [3006, 3008, 3011])
def test_random_scenario_is_within_the_limit_with_late_prices(run_plan, seed):
    """A price update is as slow as on saturated CPUs, so a step lasts one or two round trips."""
    flags = ("--workload", "random", "--seed", seed, "--steps", 4, "--link-latency", "5ms")
    assert_within_limit(run_plan(*flags, compression="on")["steps"])


def test_step_with_late_prices_and_a_low_mean_link_load_is_not_held(run_plan):
    flags = ("--steps", 4, "--optimize", 0, "--link-latency", "10ms")
    steps = run_plan(*flags, compression="on")["steps"]
    assert max(step["load_ratio"] for step in steps) <= 1.2
    # In virtual time, a held step sends for 0.98 or more of its busiest link's time.
    for step in steps[2:]:
        assert step["send_seconds"] <= 0.85 * step["busiest_link_seconds"]


def test_stretch_does_not_multiply_a_step_with_long_round_trips(run_plan):
    flags = "--torus 16x1x1 --experts 32 --top-k 2 --tokens 256 --link-latency 5ms"
    flags += " --link-rate 200Mbit --steps 4 --optimize 0"
    # In virtual time, 12 round trips are 12 times the busiest link's time. The hold adds to it.
    for step in run_plan(*flags.split(), compression="on")["steps"]:
        assert step["send_seconds"] <= 3.5 * step["busiest_link_seconds"]


def test_rebalanced_steps_are_neither_held_nor_stretched(run_hulmesh, run_plan, tmp_path):
    """The optimizer reaches 1.204 on this placement, and the router 1.25."""
    run_hulmesh(
        "place", "--slots", 512, "--output", "placement.json", "--workload=reference", cwd=tmp_path
    )
    flags = ("--placement", "placement.json", "--steps", 4, "--optimize", 0)
    # In virtual time, a held and stretched step sends for 1.15 times its busiest link's time.
    for step in run_plan(*flags, compression="on")["steps"][2:]:
        assert step["send_seconds"] <= 0.85 * step["busiest_link_seconds"]
        assert step["load_ratio"] <= 1.35


def test_first_steps_of_balanced_layers_are_neither_held_nor_stretched(run_plan):
    flags = ("--workload", "balanced", "--steps", 3, "--optimize", 0)
    for step in run_plan(*flags, compression="on")["steps"][1:]:
        assert step["send_seconds"] <= 0.9 * step["busiest_link_seconds"]


def test_prices_do_not_drift_in_steps_near_the_limit_for_pacing(run_plan):
    """If each source decides by itself whether to pace them, later ones have 15% more bytes."""
    flags = "--torus 4x4x4 --experts 32 --top-k 4 --layers 2 --workload balanced --seed 3"
    flags += " --link-rate 66Mbit --steps 24 --optimize 0"
    steps = run_plan(*flags.split(), compression="on")["steps"][::2]
    assert (
        max(step["busiest_link_bytes"] for step in steps) <= 1.08 * steps[0]["busiest_link_bytes"]
    )


def test_step_with_new_hot_hosts_loads_the_links_like_a_first_step(run_plan):
    flags = "--workload shifting --shift-period 3 --steps 4 --torus 6x6x6 --experts 128"
    report = run_plan(*flags.split(), "--link-latency", "10ms", "--optimize", 0, compression="on")
    first_bytes, *_, shifted_bytes = (step["busiest_link_bytes"] for step in report["steps"])
    # On the prices of the previous hot hosts, it has 27% more.
    assert shifted_bytes <= 1.12 * first_bytes


def test_first_pass_of_uneven_short_steps_keeps_the_limit_without_waiting(run_plan):
    flags = "--workload small_decode --torus 4x4x1 --tokens 64 --hidden 7168 --link-rate 10Gbit"
    steps = run_plan(*flags.split(), "--layers", 24, "--steps", 24, "--optimize", 0)["steps"]
    assert sum(step["send_seconds"] > 0 for step in steps) <= 6
    # With all backups of a large batch on one link, the mean is 1.08.
    assert np.mean([step["load_ratio"] for step in steps]) <= 0.95
    assert max(step["load_ratio"] for step in steps) <= 1.2


def plan_changing_thirds(run_plan, tmp_path, link_rate):
    """Returns the largest load ratio of steps whose tokens are on another third of the ranks."""
    log_weights = np.log(np.where(np.arange(27) == 5, 7.5, 1))
    scores = log_weights + np.random.default_rng(0).gumbel(size=(12, 27, 48, 27))
    trace = np.argsort(-scores)[..., :4]
    trace[np.arange(27) // 9 != np.arange(12)[:, None] % 3] = -1
    np.save(tmp_path / "trace.npy", trace)
    flags = f"--torus 3x3x3 --experts 27 --layers 1 --dispatch-dtype bf16 --link-rate {link_rate}"
    report = run_plan(*flags.split(), "--trace", "trace.npy", "--optimize", 0, compression="on")
    return max(step["load_ratio"] for step in report["steps"])


def test_long_steps_on_changing_thirds_of_the_ranks_keep_the_limit(run_plan, tmp_path):
    # If the root takes another third for the same demand, some steps have over 1.1.
    assert plan_changing_thirds(run_plan, tmp_path, "2Mbit") <= 1


@pytest.mark.xfail(reason="NW862: the prices are for all thirds", raises=AssertionError)
def test_short_steps_on_changing_thirds_of_the_ranks_keep_the_limit(run_plan, tmp_path):
    assert plan_changing_thirds(run_plan, tmp_path, "20Mbit") <= 1.2


def test_short_step_of_one_source_keeps_the_limit(run_plan, tmp_path):
    trace = np.argsort(np.random.default_rng(0).random((3, 27, 64, 27)))[..., :4]
    trace[2, 1:] = -1
    np.save(tmp_path / "trace.npy", trace)
    flags = "--torus 3x3x3 --experts 27 --layers 1 --link-rate 1Gbit --optimize 0"
    assert run_plan(*flags.split(), "--trace", "trace.npy")["steps"][2]["load_ratio"] <= 1.2


def test_batches_of_eight_tokens_follow_prices(run_plan):
    steps = run_plan("--tokens", 8, "--optimize", 0, compression="on")["steps"]
    ratios = [step["load_ratio"] for step in steps]
    # Without prices, the first step has 1.29 and the median is 1.25.
    assert ratios[0] <= 1.2
    assert np.median(ratios) <= 1.12


def test_sources_of_eight_tokens_rotate_over_the_ports_of_a_hot_host(run_plan):
    steps = run_plan("--tokens", 8, "--optimize", 0, compression="off")["steps"]
    # With independent choices, the median is 1.22.
    assert np.median([step["load_ratio"] for step in steps]) <= 1.18


@pytest.mark.parametrize(
    "compression", ["on", mark_known_miss("off", reason="NW12: sampling noise")]
)
def test_every_step_of_eight_tokens_keeps_the_load_promise(run_plan, compression):
    """The optimizer reaches 0.91 with compression and 1.06 without."""
    steps = run_plan("--tokens", 8, "--optimize", 0, compression=compression)["steps"]
    assert max(step["load_ratio"] for step in steps) <= 1.2


@pytest.mark.parametrize("workload", ["hot_ring", "reference"])
@pytest.mark.parametrize("kind", ["slow_link,direction=+y", "cut_link,direction=+y", "kill"])
def test_is_within_the_limit_in_every_step_after_a_fault(run_plan, kind, workload):
    flags = ("--workload", workload, "--torus", "4x4x4", "--experts", 64, "--steps", 10)
    report = run_plan(*flags, "--optimize", 10, "--fault", f"step=1,machine=0,kind={kind}")
    assert_within_limit(report["steps"][1:])


def test_traffic_does_not_return_to_a_slow_link_of_a_hot_machine(run_plan):
    flags = ("--workload", "random", "--seed", 1035, "--layers", 1, "--steps", 5, "--optimize", 0)
    report = run_plan(*flags, "--fault", "step=1,kind=slow_link,machine=219,direction=-z")
    assert max(step["load_ratio"] for step in report["steps"]) <= 1.2


def list_link_faults(kind, step, machine, directions, options=""):
    faults = (
        f"step={step},kind={kind},machine={machine},direction={direction}{options}"
        for direction in directions
    )
    return [f"--fault={fault}" for fault in faults]


ALL_DIRECTIONS = ("+x", "-x", "+y", "-y", "+z", "-z")
# Machine 13 hosts a hot expert, and machine 14 is its neighbor in +x.
HOT_MACHINE_FLAGS = ("--torus=4x4x4", "--experts=32", "--top-k=4", "--optimize=0", "--steps=5")
SLOW_NEIGHBOR_FAULTS = list_link_faults(
    "slow_link", 1, 14, ALL_DIRECTIONS, ",fraction=0.05,one_way"
)
LINK_RECOVERY = list_link_faults("restore_link", 4, 13, ["+x"])
CRASH_AND_RESTART = "--fault=step=1,kind=kill,machine={0} --fault=step=4,kind=restart,machine={0}"
RECOVERIES = {
    "slow_link": list_link_faults("slow_link", 1, 13, ["+x"]) + LINK_RECOVERY,
    "half_link": list_link_faults("slow_link", 1, 13, ["+x"], ",fraction=0.5") + LINK_RECOVERY,
    "cut_link": list_link_faults("cut_link", 1, 13, ["+x"]) + LINK_RECOVERY,
    "slow_neighbor": SLOW_NEIGHBOR_FAULTS + list_link_faults("restore_link", 4, 14, ALL_DIRECTIONS),
    "dead_neighbor": CRASH_AND_RESTART.format(14).split(),
    "dead_replica": [*CRASH_AND_RESTART.format(13).split(), "--workload=two_replicas"],
}


@pytest.mark.parametrize("faults", RECOVERIES.values(), ids=RECOVERIES.keys())
def test_step_after_a_recovery_does_not_flood_the_recovered_link(run_plan, faults):
    """On the decayed prices, a long step has 1.36 to 3.0, and a short one 6 to 12."""
    long_steps = run_plan(*HOT_MACHINE_FLAGS, *faults, "--link-latency=6ms", compression="on")
    assert long_steps["steps"][4]["load_ratio"] <= 1.2
    # These steps get no feedback, and have up to 1.3 without a fault.
    short_steps = run_plan(*HOT_MACHINE_FLAGS, *faults, "--link-rate=2Gbit", compression="on")
    assert short_steps["steps"][4]["load_ratio"] <= 1.5


def test_routes_avoid_a_slow_machine_beside_a_hot_one(run_plan):
    """If its links count as having detours, the steps have 3.8 to 4.2."""
    report = run_plan(*HOT_MACHINE_FLAGS, *SLOW_NEIGHBOR_FAULTS, compression="on")
    assert max(step["load_ratio"] for step in report["steps"]) <= 1.2


def test_compression_lowers_link_bytes_and_the_bound_but_not_the_switch(run_plan):
    flags = ("--torus", "4x4x4", "--experts", 32, "--steps", 1)
    plain, compressed = (run_plan(*flags, compression=mode)["steps"][0] for mode in ("off", "on"))
    assert compressed["switch_link_bytes"] == plain["switch_link_bytes"]
    assert compressed["busiest_link_bytes"] < 0.8 * plain["busiest_link_bytes"]
    assert compressed["bound_ratio"] <= compressed["load_ratio"] < plain["bound_ratio"]


def test_dead_machine_has_no_tokens_or_traffic(run_plan):
    flags = ("--workload", "hot_ring", "--torus", "3x3x3", "--experts", 16, "--steps", 2)
    report = run_plan(*flags, "--fault", "step=1,kind=kill,machine=4")
    assert [step["token_count"] for step in report["steps"]] == [27 * 293, 26 * 293]
    assert report["steps"][1]["unroutable_token_count"] > 0
    details = report["link_details"][-1]
    assert details["dead_machines"] == [4]
    assert details["dispatch_bytes"][24:30] == [0] * 6


@pytest.mark.parametrize("fraction", [0.01, 0.1, 0.5])
@pytest.mark.parametrize("link", ["machine=0,direction=+x", "machine=1,direction=-x"])
def test_keeps_load_promise_with_one_slow_direction_at_hot_host(run_plan, tmp_path, link, fraction):
    trace = np.random.default_rng(1).integers(1, 32, (3, 64, 300, 4))
    trace[..., 0] = 0
    np.save(tmp_path / "trace.npy", trace)
    flags = ("--torus", "4x4x4", "--experts", 32, "--trace", "trace.npy", "--layers", 1)
    fault = f"step=1,kind=slow_link,{link},fraction={fraction},one_way"
    steps = run_plan(*flags, "--fault", fault)["steps"]
    assert max(step["load_ratio"] for step in steps) <= 1.2


def test_static_tree_has_weights_that_balance_uniform_load(run_plan):
    flags = ("--workload", "uniform", "--topology", "random:64", "--experts", 64, "--steps", 1)
    report = run_plan(*flags, "--tokens", 2000, "--policy", "static_tree")
    assert len(report["config"]["static_link_prices"]) == 6 * 64
    # Equal weights give 1.56.
    assert report["steps"][0]["busiest_link_bytes"] < 1.15 * report["steps"][0]["mean_link_bytes"]


def test_saved_trace_repeats_workload(run_plan, tmp_path):
    flags = ("--workload", "layer_cycle", "--layers", 2, "--steps", 4, "--tokens", 9)
    named = run_plan(*flags, "--torus", "2x2x2", "--save-trace", "trace.npy")
    assert np.load(tmp_path / "trace.npy").shape == (2, 2, 8, 9, 8)
    assert list_loads(run_plan("--trace", "trace.npy", "--torus", "2x2x2")) == list_loads(named)


def test_padding_changes_no_metric(run_plan, tmp_path):
    def plan_trace(array):
        np.save(tmp_path / "trace.npy", array)
        steps = run_plan("--trace", "trace.npy", *TRACE_FLAGS)["steps"]
        fields = ("load_ratio", "bound_ratio", "total_link_bytes", "links_per_token")
        return [[step[field] for field in fields] for step in steps]

    padded = np.pad(TRACE, [(0, 0), (0, 0), (300, 700), (0, 0)], constant_values=-1)
    assert plan_trace(padded) == plan_trace(TRACE)


def test_random_workload_has_the_correlations_of_recorded_traffic(run_plan, tmp_path):
    statistics = {"correlated": [], "independent": []}
    for seed in range(1, 9):
        flags = ("--workload", "random", "--seed", seed, "--torus", "2x2x2", "--tokens", 2000)
        report = run_plan(*flags, "--steps", 1, "--policy", "ecmp", "--save-trace", "trace.npy")
        batch = max(np.load(tmp_path / "trace.npy")[0, 0], key=lambda rows: (rows >= 0).sum())
        picks = (batch[batch[:, 0] >= 0, :, None] == np.arange(256)).any(axis=1)
        assert (picks.sum(axis=1) == 8).all()
        shared_with_next = (picks[1:] & picks[:-1]).sum() / picks.sum()
        shared_with_distant = (picks[50:] & picks[:-50]).sum() / picks.sum()
        correlations = np.corrcoef(picks[:, picks.sum(axis=0) > 20].T)
        np.fill_diagonal(correlations, 0)
        kind = report["config"]["scenario"].split()[-2]
        statistics[kind].append(
            (shared_with_next - shared_with_distant, np.median(correlations.max(axis=1)))
        )
    assert (np.min(statistics["correlated"], axis=0) > [0.15, 0.15]).all()
    assert (np.max(statistics["independent"], axis=0) < [0.03, 0.12]).all()


def test_all_encodings_of_trace_give_same_plan(run_plan, tmp_path):
    def plan_trace(array, version=None):
        with open(tmp_path / "trace.npy", "wb") as file:
            np.lib.format.write_array(file, array, version)
        return list_loads(run_plan("--trace", "trace.npy", *TRACE_FLAGS))

    expected = plan_trace(TRACE)
    assert len(expected) == 4
    for dtype in ("i1", "u1", "<i2", ">i2", ">u2", "<i4", ">u4", ">i8", "<u8"):
        assert plan_trace(TRACE.astype(dtype)) == expected, dtype
    assert plan_trace(TRACE, (2, 0)) == plan_trace(TRACE, (3, 0)) == expected
    assert plan_trace(np.asfortranarray(TRACE)) == expected
    assert plan_trace(np.asfortranarray(TRACE.reshape(2, 2, 6, 20, 3))) == expected


@pytest.mark.parametrize(
    ("array", "expected"),
    [
        (TRACE.astype(np.float32), "element type '<f4'"),
        (TRACE[0], "shape [6, 20, 3]"),
        (TRACE[:0], "is empty"),
        (TRACE[:, :5], "has 5 machines, but 3x2x1 has 6"),
        (np.full_like(TRACE, 256), "expert id 256"),
        (np.full_like(TRACE, -2), "expert id -2"),
        (np.full(TRACE.shape, 2**64 - 1, np.uint64), "expert id"),
        (TRACE.reshape(1, 4, 6, 20, 3), "has 4 layers, but --layers is 2"),
    ],
)
def test_rejects_invalid_trace(get_plan_error, tmp_path, array, expected):
    np.save(tmp_path / "trace.npy", array)
    assert expected in get_plan_error("--trace", "trace.npy", *TRACE_FLAGS)


def test_rejects_damaged_trace_file(get_plan_error, tmp_path):
    path = tmp_path / "trace.npy"
    np.save(path, TRACE)
    content = path.read_bytes()
    for damaged, expected in [
        (content[:-1], "truncated"),
        (content[:30], "truncated"),
        (content * 2, "after its array"),
        (b"", "not a .npy file"),
    ]:
        path.write_bytes(damaged)
        assert expected in get_plan_error("--trace", path, *TRACE_FLAGS)


def test_trace_that_is_rewritten_during_run_has_no_effect(hulmesh_path, tmp_path):
    np.save(tmp_path / "trace.npy", TRACE)
    command = [hulmesh_path, "plan", "--trace", "trace.npy", *TRACE_FLAGS, "--steps", 2000]
    with subprocess.Popen(map(str, command), cwd=tmp_path, stdout=subprocess.PIPE) as process:
        # The remaining output exceeds the pipe's buffer, so the run cannot end earlier.
        assert process.stdout.readline().startswith(b"step   0")
        (tmp_path / "trace.npy").write_bytes(b"")
        assert b"2000 run" in process.stdout.read()
    assert process.returncode == 0


def test_trace_without_layer_axis_needs_layers(get_plan_error, tmp_path):
    np.save(tmp_path / "trace.npy", TRACE)
    assert "needs --layers" in get_plan_error("--trace", "trace.npy", "--torus", "3x2x1")


@pytest.mark.parametrize(
    ("flags", "expected"),
    [
        (("--workload", "skewed"), "--workload skewed is unknown"),
        (("--steps", 0), "--steps 0"),
        (("--fault", "step=10,kind=kill,machine=1"), "after the last step"),
        (("--fault", "step=1,kind=kill,machine=512"), "512"),
        (("--json", "missing/report.json"), "cannot write missing/report.json"),
    ],
)
def test_rejects_invalid_flags_before_first_step(get_plan_error, flags, expected):
    assert expected in get_plan_error(*flags)


@pytest.mark.parametrize(
    "flags",
    [
        "plan --trace input --layers 1 --json input",
        "plan --placement input --save-trace input",
        "simulate --placement input --json input",
        "bench --placement input --log input",
    ],
)
def test_output_never_overwrites_input(run_hulmesh, tmp_path, flags):
    with open(tmp_path / "input", "wb") as file:
        if "--trace" in flags:
            np.save(file, np.zeros((1, 2, 1, 1), int))
        else:
            file.write(b'{"physical_to_logical_map": [[0, 1]]}')
    content = (tmp_path / "input").read_bytes()
    arguments = f"{flags} --torus 2x1x1 --experts 2 --top-k 1".split()
    process = run_hulmesh(*arguments, check=False, cwd=tmp_path)
    assert process.returncode == 1
    assert f"{flags.split()[-2]} input is also an input" in process.stderr
    assert (tmp_path / "input").read_bytes() == content


def test_first_figure_of_a_step_is_the_time_of_its_busiest_link(run_hulmesh, run_plan):
    flags = ("--torus=3x3x3", "--experts=16", "--steps=1", "--link-rate=400Gbit")
    report = run_plan(*flags)
    seconds = report["steps"][0]["busiest_link_bytes"] / 50e9
    assert report["summary"]["busiest_link_seconds_max"] == pytest.approx(seconds)
    output = run_hulmesh("plan", *flags, "--compression=off").stdout
    assert output.startswith(f"step   0  busiest link {1e3 * seconds:.3f} ms")


def test_comparison_has_a_row_for_each_shape_and_slot_budget(run_plan, get_plan_error):
    flags = ("--experts=16", "--top-k=4", "--steps=2", "--tokens=100")
    rows = run_plan(*flags, "--compare-torus=3x3x3,9x3x1", "--compare-slots=16,54")["comparison"]
    seconds = {
        (row["topology"], row["slot_count"]): row["busiest_link_seconds_max"] for row in rows
    }
    assert list(seconds) == [("3x3x3", 16), ("3x3x3", 54), ("9x3x1", 16), ("9x3x1", 54)]
    assert seconds["3x3x3", 54] < seconds["3x3x3", 16] < seconds["9x3x1", 16]
    (row,) = run_plan(*flags, "--compare-torus=3x3x3")["comparison"]
    summary = run_plan(*flags, "--torus=3x3x3")["summary"]
    assert row["busiest_link_seconds_max"] == summary["busiest_link_seconds_max"]
    assert "slot" in get_plan_error(*flags, "--torus=3x3x3", "--compare-slots=15")
