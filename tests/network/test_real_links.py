"""Wiring files, links without emulation, link latency and `hulmesh links measure`."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
import real_links

import congested_uplink
import faulty_cables
import faulty_host_port
import saturated_network
from loopback_networks import reserve_loopback_network

SMALL_CLUSTER = ("--torus", "2x2x1", "--experts", 8, "--hidden", 64)


@pytest.fixture
def run_in_namespaces(hulmesh_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(real_links.__file__).parent))
    command = [*real_links.UNSHARE, "sh", "-c"]
    probe = "PATH=$PATH:/usr/sbin; ip link add type veth && tc qdisc add dev veth0 root tbf"
    process = subprocess.run(
        [*command, f"{probe} rate 1mbit burst 9k limit 9k"], capture_output=True
    )
    if process.returncode != 0:
        pytest.skip(f"namespaces, veth or tbf are not permitted: {process.stderr.decode()}")

    def run_with_flags(*flags, module=real_links):
        command = [sys.executable, module.__file__, "--program", hulmesh_path, *flags]
        return subprocess.run(command, capture_output=True, text=True, timeout=600)

    return run_with_flags


def test_torus_on_veth_pairs_avoids_links_that_the_kernel_slows_or_takes_down(run_in_namespaces):
    # The links are slow enough to be the bottleneck on 2 cores.
    process = run_in_namespaces("--mbit=3", "--mtu=1500", "--tokens=40", "--steps=2")
    assert process.returncode == 0, process.stderr
    results = json.loads(process.stdout)
    for phase in (results[name] for name in ("healthy", "slowed", "drained", "down")):
        assert phase["verified_count"] == 2 * 64 * 40
        assert phase["management_bytes"] < phase["link_bytes"] / 100
    cable = results["faulty_cable"]
    assert results["healthy"]["degraded_links"] == results["healthy"]["down_links"] == {}
    drained = results["drained"]
    assert drained["degraded_links"] == pytest.approx(dict.fromkeys(cable, 0.1), rel=0.4)
    assert drained["faulty_link_ratio"] <= 1.1
    assert results["slow_link_idle_mbit"] < 0.3 / 2
    assert results["down"]["down_links"] == dict.fromkeys(cable, 0)
    assert results["measured_mbit"]["lowest"][:2] == pytest.approx([0.3, 0.3], rel=0.4)
    assert results["measured_mbit"]["highest"] < 3.3


def test_cable_without_large_packets_or_address_stays_out_until_it_is_repaired(run_in_namespaces):
    process = run_in_namespaces("--torus=2x2x2", "--experts=8", "--tokens=40", module=faulty_cables)
    assert process.returncode == 0, process.stderr
    results = json.loads(process.stdout)
    assert results["verified_counts"] == [8 * 40] * 3
    assert all({"0 +x", "1 -x"} <= set(links) for links in results["down_links"])
    assert results["member_count"] == 8


def test_host_without_large_packets_is_evicted_until_it_is_repaired(run_in_namespaces):
    process = run_in_namespaces("--torus=2x2x2", "--experts=8", module=faulty_host_port)
    assert process.returncode == 0, process.stderr
    assert json.loads(process.stdout) == {"dead_machines": [[faulty_host_port.FAULTY_MACHINE]] * 10}


@pytest.fixture
def run_hosts_script(run_in_namespaces, hulmesh_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join(sys.path))

    def run_with_flags(module, *flags):
        command = [*real_links.UNSHARE, sys.executable, module.__file__, "--program", hulmesh_path]
        with tempfile.TemporaryDirectory(prefix="hulmesh-") as directory:
            output = subprocess.check_output(
                [*command, *flags, "--directory", directory], timeout=180
            )
        return json.loads(output)

    return run_with_flags


def test_congested_uplink_causes_no_epoch(run_hosts_script):
    epoch_count = run_hosts_script(congested_uplink, "--mbit=50", "--steps=1", "--tokens=100")
    assert epoch_count == 0


def test_saturated_unlimited_link_is_the_limit_of_its_step(run_hosts_script):
    step = max(run_hosts_script(saturated_network, "--tokens=600"), key=lambda each: each["step"])
    assert step["limit"] == "link" and "of machine 0," in step["waited_for"], step


def test_miswired_cable_is_reported_with_both_ends(run_in_namespaces):
    process = run_in_namespaces("--torus=3x2x1", "--miswire")
    assert process.returncode == 1
    message = "the cable of machine 0 +x leads to machine 2 -y, but should lead to machine 1 -x"
    assert message in process.stderr


def test_wired_cluster_on_one_host_serves_and_refuses_link_faults(
    start_cluster, run_hulmesh, tmp_path
):
    network = reserve_loopback_network()
    ends = [end for cable in real_links.list_cables([2, 2, 1]) for end in cable]
    path = tmp_path / "wiring"
    path.write_text(
        "".join(
            f"{machine} {real_links.DIRECTIONS[port]} {network}.{index + 1}\n"
            for index, (machine, port) in enumerate(ends)
        )
    )
    flags = ("--wiring", path, "--link-emulation=off", "--allow-faults")
    state_directory = start_cluster(*SMALL_CLUSTER, *flags)
    output = run_hulmesh("bench", "--state-dir", state_directory, "--tokens=9", "--steps=1").stdout
    assert "36/36 verified" in output
    fault = ("cut_link", "--machine=0", "--direction=+x")
    process = run_hulmesh("fault", "--state-dir", state_directory, *fault, check=False)
    assert "needs --link-emulation=on" in process.stderr


def test_measurement_finds_slow_and_cut_links_of_the_emulated_wire(start_cluster, run_hulmesh):
    state_directory = start_cluster(*SMALL_CLUSTER, "--link-rate=2Mbit", "--allow-faults")
    for kind, direction in (("slow_link", "+x"), ("cut_link", "+y")):
        fault = (kind, "--machine=0", "--direction", direction)
        run_hulmesh("fault", "--state-dir", state_directory, *fault)
    output = run_hulmesh("links", "measure", "--state-dir", state_directory, "--json").stdout
    links = json.loads(output)["links"]
    rates = {(link["machine"], link["direction"]): link["bits_per_second"] for link in links}
    assert len(rates) == 4 * 4
    assert rates.pop((0, "+y")) == rates.pop((2, "-y")) == 0
    slow_rates = [rates.pop((0, "+x")), rates.pop((1, "-x"))]
    assert 0 < max(slow_rates) < 0.25e6 < min(rates.values()) <= max(rates.values()) < 2.2e6
    output = run_hulmesh("links", "measure", "--state-dir", state_directory, "--seconds=0.2").stdout
    assert "Suggested: --link-rate" in output


def test_step_waits_for_the_link_latency(run_hulmesh, tmp_path):
    path = tmp_path / "report.json"
    flags = ("--link-rate=unlimited", "--link-latency=40ms", "--tokens=9", "--steps=3")
    run_hulmesh("bench", *SMALL_CLUSTER, *flags, "--json", path)
    steps = json.loads(path.read_text())["steps"]
    assert [step["verified_count"] for step in steps] == [36] * 3
    # The farthest expert is two hops away.
    assert min(step["step_seconds"] for step in steps) >= 4 * 0.04
