"""--min-replicas in `up`, `place` and the rebalancer, on three hosts."""

import json

import numpy as np
import pytest

import hulmesh
from python_support import assert_results_equal, make_batches, wait_until

MACHINE_COUNT = 8


def count_hosts(rows, host_by_machine):
    """Returns the least number of hosts that any expert has among `host_by_machine`."""
    slots = np.reshape(rows, (len(rows), MACHINE_COUNT, -1))
    return min(
        len({host for machine, host in host_by_machine.items() if expert in layer[machine]})
        for layer in slots
        for expert in range(slots.max() + 1)
    )


def start_all_hosts(start_host, tmp_path, *flags):
    """Returns each machine's host."""
    for name in "abc":
        start_host(name, "--hidden=16", "--top-k=2", *flags, *["--no-wait"] * (name != "c"))
    return {
        int(path.name): name for name in "abc" for path in (tmp_path / name / "machines").iterdir()
    }


def test_default_replicas_are_on_different_hosts_and_up_can_be_repeated(start_host, tmp_path):
    hosts = start_all_hosts(start_host, tmp_path, "--replicas=2")
    with hulmesh.connect(tmp_path / "a", ranks=[0]) as client:
        assert count_hosts(client.get_placement(), hosts) == 2
    assert "already running" in start_host("a", "--replicas=2").stdout
    assert "--replicas=3 contradicts" in start_host("a", "--replicas=3", check=False).stderr


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        (["--min-replicas=4"], "--min-replicas=4 is outside [1, 3], the number of hosts"),
        (["--min-replicas=2", "--replicas=1"], "needs each expert on 2 hosts, but expert 0"),
        (["--min-replicas=2", "--rebalance-slots=15"], "--rebalance-slots 15 is outside [16, "),
    ],
)
def test_up_rejects_settings_that_cannot_keep_the_replicas(start_host, tmp_path, flags, message):
    assert message in start_host("a", *flags, check=False).stderr
    assert not (tmp_path / "a" / "cluster.json").exists()


def test_rebalancer_keeps_the_hosts_and_restores_them_after_a_loss(
    start_host, run_hulmesh, tmp_path
):
    hosts = start_all_hosts(start_host, tmp_path, "--min-replicas=2", "--rebalance-slots=24")
    ranks = [machine for machine, host in hosts.items() if host == "a"]
    with hulmesh.connect(tmp_path / "a", ranks=ranks) as client:
        initial_rows = client.get_placement()

        def run_step():
            batches = make_batches(client, 500)
            for _, topk_idx, _ in batches.values():
                topk_idx[:, 0] = 3
            assert_results_equal(client.exchange(batches), batches)
            assert count_hosts(client.get_placement(), hosts) >= 2
            return client.get_placement()

        wait_until(lambda: run_step() != initial_rows)
        run_hulmesh("down", "--state-dir", tmp_path / "c")
        survivors = {machine: host for machine, host in hosts.items() if host != "c"}
        wait_until(lambda: count_hosts(run_step(), survivors) == 2)

    single_replicas = tmp_path / "placement.json"
    single_replicas.write_text(json.dumps({"physical_to_logical_map": [list(range(8))]}))
    arguments = ["place", "--state-dir", tmp_path / "a", "--placement", single_replicas, "--apply"]
    assert "--min-replicas=2 needs" in run_hulmesh(*arguments, check=False).stderr


def test_place_keeps_replicas_in_different_racks(run_hulmesh, tmp_path):
    (tmp_path / "hosts").write_text(
        "a 127.0.0.1 machines=0-2 rack=left\n"
        "b 127.0.0.2 machines=3-5 rack=left\n"
        "c 127.0.0.3 machines=6-7 rack=right\n"
    )
    run_hulmesh(
        *("place", "--torus=2x2x2", "--experts=8", "--top-k=2", "--slots=20", "--sweeps=10"),
        *("--workload=regional", "--min-replicas=2", "--host-file", tmp_path / "hosts"),
        *("--output", tmp_path / "placement.json"),
    )
    rows = json.loads((tmp_path / "placement.json").read_text())["physical_to_logical_map"]
    assert count_hosts(rows, {machine: machine < 6 for machine in range(MACHINE_COUNT)}) == 2
