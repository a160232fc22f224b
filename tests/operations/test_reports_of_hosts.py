"""`bench` and `links measure` give one report for a cluster of several hosts."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

HOST_NAMES = "abc"
MACHINE_COUNT = 8
TOKEN_COUNT = 40


def run_on_all_hosts(function):
    with ThreadPoolExecutor(len(HOST_NAMES)) as executor:
        return dict(zip(HOST_NAMES, executor.map(function, HOST_NAMES), strict=True))


@pytest.fixture
def run_bench(start_host, run_hulmesh, tmp_path):
    """Starts three hosts. Returns a function that runs `bench` on all, and gives their reports."""
    run_on_all_hosts(lambda name: start_host(name, "--allow-faults", "--link-rate=5Mbit"))

    def run_with_flags(*flags):
        def run_on_host(name):
            path = tmp_path / f"{name}.json"
            run_hulmesh(
                *("bench", "--state-dir", tmp_path / name, "--json", path, "--optimize=0"),
                *("--workload=uniform", f"--tokens={TOKEN_COUNT}", *flags),
            )
            return json.loads(path.read_text())

        return run_on_all_hosts(run_on_host)

    return run_with_flags


@pytest.mark.parametrize("flags", [(), ("--back-to-back",), ("--buffer-mib=0",)])
def test_first_host_reports_tokens_links_and_usage_of_all_hosts(run_bench, flags):
    reports = run_bench("--steps=3", *flags)
    summary = reports["a"]["summary"]
    assert summary["covers_all_hosts"]
    assert summary["verified_count"] == 3 * MACHINE_COUNT * TOKEN_COUNT
    assert [host["host"] for host in summary["hosts"]] == list(HOST_NAMES)
    assert summary["control_bytes"] == sum(host["control_bytes"] for host in summary["hosts"]) > 0
    assert all(reports["a"]["link_details"][0]["combine_bytes"])
    for name in "bc":
        assert not reports[name]["summary"]["covers_all_hosts"]
        assert reports[name]["summary"]["reporting_host"] == "a"
        for step, local_step in zip(reports["a"]["steps"], reports[name]["steps"], strict=True):
            assert step["step_seconds"] >= local_step["step_seconds"]
            assert step["load_ratio"] > 0
            assert local_step["load_ratio"] is None
            assert "limit" not in local_step


def test_report_is_collected_through_and_from_the_surviving_machines(run_bench, tmp_path):
    machines = sorted(int(path.name) for path in (tmp_path / "a/machines").iterdir())
    faults = [f"--fault=step=1,kind=kill,machine={machine}" for machine in machines[:-1]]
    reports = run_bench("--steps=3", *faults, "--fault=step=1,kind=kill,machine=7")
    summary = reports["a"]["summary"]
    assert summary["covers_all_hosts"]
    assert (
        reports["a"]["steps"][2]["token_count"] == (MACHINE_COUNT - len(faults) - 1) * TOKEN_COUNT
    )
    counts = [summary[f"{name}_count"] for name in ("verified", "refused", "lost")]
    assert sum(counts) == summary["token_count"]


def test_report_knows_a_link_that_another_host_had_slowed(run_bench, run_hulmesh, tmp_path):
    machine = min(int(path.name) for path in (tmp_path / "c/machines").iterdir())
    run_hulmesh(
        *("fault", "--state-dir", tmp_path / "c", "slow_link", "--machine", machine),
        *("--direction=+x", "--fraction=0.5", "--one-way"),
    )
    capacities = run_bench("--steps=1")["a"]["link_details"][0]["capacities"]
    assert {link: value for link, value in enumerate(capacities) if value < 1} == {6 * machine: 0.5}


def test_only_a_paused_machine_is_evicted_from_several_hosts(run_bench):
    reports = run_bench("--steps=3", "--fault=step=1,kind=pause,machine=7")
    assert [step["lost_ranks"] for step in reports["a"]["steps"]][::2] == [[], [7]]


def test_measurement_on_one_host_covers_the_links_of_all(start_host, run_hulmesh, tmp_path):
    run_on_all_hosts(lambda name: start_host(name, "--allow-faults", "--link-rate=5Mbit"))
    run_hulmesh(
        *("fault", "--state-dir", tmp_path / "a", "slow_link", "--machine=0", "--direction=+z"),
        *("--fraction=0.1", "--one-way"),
    )
    output = run_hulmesh("links", "measure", "--state-dir", tmp_path / "c", "--json").stdout
    links = sorted(json.loads(output)["links"], key=lambda link: link["bits_per_second"])
    assert len(links) == 6 * MACHINE_COUNT
    assert (links[0]["machine"], links[0]["direction"]) == (0, "+z")
    assert 0 < links[0]["bits_per_second"] < 1e6 < links[1]["bits_per_second"]


def test_new_cluster_of_several_hosts_is_not_throttled(start_host, run_hulmesh, tmp_path):
    run_on_all_hosts(start_host)
    status = json.loads(run_hulmesh("status", "--state-dir", tmp_path / "a", "--json").stdout)
    assert status["link_rate"] == "unlimited"
