"""End-to-end tests of `hulmesh simulate`."""

import json
import statistics

import numpy as np
import pytest

SMALL_RUN = (
    "--torus",
    "3x2x2",
    "--experts",
    "12",
    "--top-k",
    "2",
    "--hidden",
    "64",
    "--tokens",
    "8",
)


def test_same_seed_gives_same_report_with_a_crash(run_hulmesh, tmp_path):
    reports = []
    for name in ("first.json", "second.json"):
        fault = "step=1,kind=kill,machine=3,at=dispatch"
        run_hulmesh(
            "simulate", *SMALL_RUN, "--steps", "3", "--fault", fault, "--json", tmp_path / name
        )
        reports.append(json.loads((tmp_path / name).read_text()))
    assert reports[0]["steps"] == reports[1]["steps"]
    steps = reports[0]["steps"]
    assert [step["status"] for step in steps] == ["acknowledged"] * 3
    assert [step["lost_count"] for step in steps] == [0, 8, 0]
    assert steps[0]["verified_count"] == 96
    assert all(step["time_ratio"] >= 1 for step in steps)


def test_steps_on_a_ring_with_long_round_trips_fit_a_short_timeout(run_hulmesh, tmp_path):
    """In virtual time, version 0.3.0 needs 0.25-0.38 s for these steps."""
    flags = "--torus 16x1x1 --experts 32 --top-k 2 --tokens 256 --link-latency 5ms"
    flags += " --link-rate 200Mbit --steps 4 --optimize 0 --json report.json"
    run_hulmesh("simulate", *flags.split(), cwd=tmp_path)
    steps = json.loads((tmp_path / "report.json").read_text())["steps"]
    assert max(step["step_seconds"] for step in steps) <= 0.4


def test_data_threads_classify_a_batch_by_all_its_tokens(run_hulmesh, tmp_path):
    flags = "--torus 3x3x3 --experts 27 --top-k 4 --hidden 7168 --tokens 32 --dispatch-dtype bf16"
    flags += " --compression off --data-threads 4 --steps 3 --optimize 0 --json report.json"
    run_hulmesh("simulate", *flags.split(), cwd=tmp_path)
    steps = json.loads((tmp_path / "report.json").read_text())["steps"]
    # On the shallow trees of 8 tokens, each step has over 1.4.
    assert statistics.median(step["load_ratio"] for step in steps) <= 1.2


@pytest.mark.xfail(reason="NW867: repairs load the links", raises=AssertionError)
def test_short_steps_after_a_death_keep_the_load_promise(run_hulmesh, tmp_path):
    log_weights = np.log(np.where(np.arange(27) == 5, 7.5, 1))
    scores = log_weights + np.random.default_rng(0).gumbel(size=(8, 27, 12, 27))
    np.save(tmp_path / "trace.npy", np.argsort(-scores)[..., :4])
    flags = "--torus 3x3x3 --experts 27 --layers 1 --dispatch-dtype bf16 --link-rate 5Mbit"
    flags += " --trace trace.npy --fault step=3,kind=kill,machine=20 --json report.json"
    run_hulmesh("simulate", *flags.split(), "--optimize", "0", cwd=tmp_path)
    steps = json.loads((tmp_path / "report.json").read_text())["steps"]
    assert max(step["load_ratio"] for step in steps[4:]) <= 1.2


def test_campaign_prints_events_of_one_seed(run_hulmesh):
    output = run_hulmesh("simulate", "--campaign", "3", "--torus", "2x2x1", "--events").stdout
    assert "torus=2x2x1" in output
    assert "1 seeds, 0 violations" in output


def test_campaign_rejects_workload_flags(run_hulmesh):
    result = run_hulmesh("simulate", "--campaign", "0-9", "--steps", "3", check=False)
    assert result.returncode != 0
    assert "--steps does not apply to --campaign" in result.stderr


@pytest.mark.parametrize("directions", ["", ",one_way"])
def test_slow_link_of_a_hot_machine_stays_drained_in_short_steps(run_hulmesh, tmp_path, directions):
    flags = "--torus 4x4x4 --experts 32 --top-k 4 --hidden 256 --tokens 16 --layers 4 --steps 60"
    fault = f"step=4,kind=slow_link,machine=13,direction=-z{directions}"
    path = tmp_path / "report.json"
    flags += " --optimize 0 --link-rate 200Mbit"
    run_hulmesh("simulate", *flags.split(), "--fault", fault, "--json", path)
    steps = json.loads(path.read_text())["steps"]
    # Without a fault, these steps reach 1.5. Traffic on the slow link gives 3 to 5.
    assert max(step["load_ratio"] for step in steps[5:]) < 1.7


def simulate_slowdown_in_short_steps(run_hulmesh, tmp_path, fault, seed):
    """Returns the load ratios from step 4, in which a link of a hot machine slows down."""
    flags = "--torus 4x4x4 --experts 32 --top-k 4 --hidden 256 --tokens 16 --layers 4 --steps 7"
    flags += f" --optimize 0 --link-rate 200Mbit --seed {seed}"
    flags += f" --fault step=4,kind=slow_link,machine=13,direction=-z,{fault}"
    path = tmp_path / "report.json"
    run_hulmesh("simulate", *flags.split(), "--json", path)
    return [step["load_ratio"] for step in json.loads(path.read_text())["steps"][4:]]


@pytest.mark.parametrize("seed", [1, 3])
@pytest.mark.parametrize("moment", ["dispatch", "commit"])
def test_short_step_that_was_routed_before_a_slowdown_is_detoured(
    run_hulmesh, tmp_path, moment, seed
):
    # The step that first uses the slow link has 2.7 to 3.3 if that link keeps its queue.
    assert max(simulate_slowdown_in_short_steps(run_hulmesh, tmp_path, f"at={moment}", seed)) < 1.7


def test_short_step_is_detoured_around_a_link_at_half_of_its_rate(run_hulmesh, tmp_path):
    ratios = simulate_slowdown_in_short_steps(run_hulmesh, tmp_path, "at=commit,fraction=0.5", 1)
    # It has 1.62 if the link keeps a queue of 5 ms.
    assert max(ratios) < 1.5


@pytest.mark.xfail(reason="NW11: detours add 20% to 40%", raises=AssertionError)
def test_short_step_keeps_the_load_promise_during_a_slowdown(run_hulmesh, tmp_path):
    assert max(simulate_slowdown_in_short_steps(run_hulmesh, tmp_path, "at=dispatch", 1)) <= 1.2
