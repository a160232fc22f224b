"""Stored results under full disks, etcd's space quota and absences longer than the history."""

import os
import shutil
import time
from http.client import HTTPException

import numpy as np
import pytest
from history_checker.cluster import limit_file_size
from history_checker.etcd_gateway import post_to_etcd
from history_checker.recorder import wait_until

import hulmesh
from python_support import (
    assert_results_equal,
    compute_expected,
    exchange_until_no_rank_is_lost,
    make_batch,
    make_batches,
    start_small_cluster,
)

HISTORY_LENGTH = 128


def read_log(cluster):
    return (cluster.state_dir / "cluster.log").read_text()


@pytest.mark.parametrize("fsync", [False, True])
def test_holder_with_a_full_disk_stops_and_another_stores_the_copy(fsync):
    # Only machine 0 hosts experts, so that the loss of its backup holder refuses no token.
    placement = [list(range(16)) + [-1] * 32]
    with (
        start_small_cluster(
            "3x1x1", placement=placement, allow_faults=True, fsync=fsync
        ) as cluster,
        cluster.connect([0]) as client,
    ):
        batch = make_batch(client.settings, 2000)  # 288 kB a copy.
        client.exchange({0: batch})
        paths = cluster.state_dir.glob("machines/[12]/data/segment-*")
        [holder] = {int(path.parts[-3]) for path in paths if path.stat().st_size > 0}
        limit_file_size(cluster.state_dir, holder, 100_000)
        result = client.exchange({0: batch})
        assert_results_equal(result, {0: batch})
        assert f"machines/{holder}/data/segment-" in read_log(cluster)
        assert "File too large" in read_log(cluster)

        # The acknowledged step must be on the third machine, since the other two have no copy.
        cluster.inject_fault("kill", machine=0)
        cluster.inject_fault("restart", machine=0, wipe=True)
        cluster.inject_fault("restart", machine=holder)
        np.testing.assert_array_equal(client.fetch(result.step, 0).output, result[0].output)


def test_source_with_a_full_disk_is_not_acknowledged():
    with start_small_cluster(allow_faults=True) as cluster, cluster.connect() as client:
        batches = make_batches(client, 10) | {5: make_batch(client.settings, 2000)}
        limit_file_size(cluster.state_dir, 5, 100_000)
        result = client.exchange(batches, allow_refused=True)
        assert result.lost_ranks == [5]
        with pytest.raises(hulmesh.RankLost):
            client.fetch(result.step, 5)
        assert "File too large" in read_log(cluster)

        cluster.inject_fault("restart", machine=5)
        exchange_until_no_rank_is_lost(client, batches)
        assert_results_equal(client.exchange(batches), batches)


def restart_and_await_membership(cluster, machine):
    cluster.inject_fault("restart", machine=machine)
    assert wait_until(lambda: not cluster.get_status()["dead_machines"])


def kill_holder_during_commit(cluster, batch):
    """Runs a step of rank 2, kills that machine while etcd is paused, and returns the outcome."""
    with cluster.connect([2]) as client:
        client.exchange({2: batch})
        for member in range(3):
            cluster.inject_fault("pause", etcd_member=member)
        step = client.submit({2: batch})
        time.sleep(1)  # The root's write then waits in etcd's socket.
        cluster.inject_fault("kill", machine=2)
        for member in range(3):
            cluster.inject_fault("resume", etcd_member=member)
        return client.get_outcome(step)


def test_result_survives_when_its_only_holder_misses_the_outcome_and_the_history():
    with (
        start_small_cluster("3x1x1", copies=1, allow_faults=True) as cluster,
        cluster.connect([0]) as client,
    ):
        batch = make_batch(client.settings, 5)
        outcome = kill_holder_during_commit(cluster, batch)
        for _ in range(5):  # On a busy host, the kill can precede the root's write.
            if not outcome.is_committed:
                restart_and_await_membership(cluster, 2)
                outcome = kill_holder_during_commit(cluster, batch)
        assert outcome.is_committed
        for _ in range(HISTORY_LENGTH + 40):
            client.exchange({})
        with pytest.raises(hulmesh.ResultLost):
            client.fetch(outcome.step, 2)
        with pytest.raises(hulmesh.RankLost):
            client.fetch(outcome.step + 1, 2)
        restart_and_await_membership(cluster, 2)
        np.testing.assert_array_equal(client.fetch(outcome.step, 2).output, compute_expected(batch))


def test_steps_continue_after_etcd_exceeds_its_space_quota(tmp_path, monkeypatch):
    wrapper = tmp_path / "etcd"
    wrapper.write_text(
        f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --quota-backend-bytes=4000000\n'
    )
    wrapper.chmod(0o700)
    monkeypatch.setenv("PATH", f"{tmp_path}{os.pathsep}{os.environ['PATH']}")
    with start_small_cluster("2x1x1") as cluster, cluster.connect(timeout=120) as client:
        batches = make_batches(client, 5)
        before = client.exchange(batches)
        with pytest.raises(HTTPException, match="database space exceeded"):
            for _ in range(1000):  # Each revision of the key stays until it is compacted.
                post_to_etcd(
                    cluster.state_dir, 0, "/v3/kv/put", {"key": "AAAA", "value": "A" * 200_000}
                )
        result = client.exchange(batches)
        assert result.step == before.step + 1
        assert_results_equal(result, batches)
        assert "etcd has exceeded its space quota" in read_log(cluster)
