"""`hulmesh steps` and `hulmesh events` on a running cluster."""

import json
import time

import pytest

from python_support import define_cluster_fixture, make_batches, wait_for_member_count, wait_until

cluster = define_cluster_fixture("function", allow_faults=True, expert_mode="client")


@pytest.fixture
def read_history(cluster, run_hulmesh):
    def run_command(command, *flags):
        return json.loads(
            run_hulmesh(command, "--state-dir", cluster.state_dir, "--json", *flags).stdout
        )

    return run_command


def test_history_names_slow_phase_and_eviction_after_the_root_has_died(
    cluster, read_history, run_hulmesh
):
    delay_seconds = [0.0]

    def run_slow_expert(layer, expert, rows):
        time.sleep(delay_seconds.pop() if delay_seconds else 0)
        return rows

    with cluster.connect(expert_fn=run_slow_expert) as client:
        batches = make_batches(client, 2)
        steps = [client.exchange(batches).step for _ in range(3)]
        delay_seconds.append(3.0)
        steps.append(client.exchange(batches).step)
    root = cluster.get_status()["root"]
    cluster.inject_fault("kill", machine=root)
    wait_for_member_count(cluster, 7)

    assert [step["step"] for step in read_history("steps", "--since", "1h")] == steps
    assert [step["step"] for step in read_history("steps", "--limit", "2")] == steps[-2:]
    slow_step = read_history("steps", "--slower-than", "2s")[-1]
    assert slow_step["step"] == steps[-1]
    assert slow_step["phase_seconds"]["exchange"] > 2
    assert "experts" in slow_step["waited_for"]
    assert "waited for" in run_hulmesh("steps", "--state-dir", cluster.state_dir).stdout

    def has_eviction():
        messages = [event["message"] for event in read_history("events")]
        return any(f"evicted [{root}] (connections closed)" in message for message in messages)

    wait_until(has_eviction)
    assert f"evicted [{root}]" in run_hulmesh("events", "--state-dir", cluster.state_dir).stdout


def test_history_rejects_invalid_period_and_names_stopped_etcd(cluster, run_hulmesh):
    def read_error(*flags):
        process = run_hulmesh("steps", "--state-dir", cluster.state_dir, *flags, check=False)
        assert process.returncode != 0
        return process.stderr

    assert "--since" in read_error("--since", "yesterday")
    run_hulmesh("down", "--state-dir", cluster.state_dir)
    assert "while the cluster is up" in read_error("--timeout", "0.3")
