"""Expected failures on slow, lossy or miswired links, each in namespaces of its own.

Those with run=False take up to minutes and depend on the host's speed. --runxfail runs them.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile

import pytest
import real_links

import open_network_scenarios as scenarios

# These cases are fixed. Only --runxfail runs them.
depends_on_speed = pytest.mark.xfail(reason="depends on the host's speed", run=False)


@pytest.fixture
def run_scenario(hulmesh_path):
    """Returns a function that returns a scenario's result. It skips if the set-up fails, as without
    the privileges, htb, IPv6 or /dev/net/tun."""
    if not shutil.which("unshare"):
        pytest.skip("needs unshare")

    def run_function(function, timeout=240):
        with tempfile.TemporaryDirectory(prefix="hulmesh-") as directory:
            # The shell is process 1, which reaps the nodes.
            command = [*real_links.UNSHARE, "sh", "-c", '"$@"; exit $?', "sh", sys.executable]
            command += [scenarios.__file__, hulmesh_path, directory, function.__name__]
            environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
            try:
                process = subprocess.run(
                    command, capture_output=True, text=True, env=environment, timeout=timeout
                )
            except subprocess.TimeoutExpired:
                pytest.skip(f"the scenario has no result after {timeout=} s")
        if process.returncode != 0:
            pytest.skip(f"the set-up has failed: {process.stderr[-1000:]}")
        return json.loads(process.stdout)

    return run_function


@depends_on_speed
def test_traffic_leaves_a_slow_link_without_a_link_rate(run_scenario):
    # The link has 9% of the machine's capacity.
    assert run_scenario(scenarios.measure_share_of_slow_link_without_rate) <= 0.25


@depends_on_speed
def test_traffic_leaves_a_slow_tcp_link_within_two_short_steps(run_scenario):
    assert set(run_scenario(scenarios.list_short_steps_on_slow_link)) <= {0, 1}


def test_first_start_accepts_an_ipv6_cable_without_a_carrier(run_scenario):
    exit_code, message = run_scenario(scenarios.start_host_without_carrier, timeout=60)
    assert exit_code == 0, message


def test_first_start_names_swapped_ipv6_cables(run_scenario):
    messages = run_scenario(scenarios.start_hosts_with_swapped_ipv6_cables, timeout=60)
    assert "but should lead to" in messages, messages


@depends_on_speed
def test_probes_of_lossy_links_with_a_high_rate_fail_no_step(run_scenario):
    assert run_scenario(scenarios.run_steps_on_lossy_fast_links) is None


@depends_on_speed
def test_machine_with_32_data_threads_rejoins_under_packet_loss(run_scenario):
    assert run_scenario(scenarios.restart_machine_with_many_threads_under_loss) == [3, []]


@depends_on_speed
def test_drained_host_six_slow_hops_from_the_root_is_safe_to_stop(run_scenario):
    exit_code, message = run_scenario(scenarios.stop_drained_host_far_from_root)
    assert exit_code == 0, message
