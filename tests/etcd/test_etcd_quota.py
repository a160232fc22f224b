"""etcd's space quota, with real members whose quota is lowered."""

import os
import shutil
from http.client import HTTPException

import pytest
from history_checker.etcd_gateway import post_to_etcd

import hulmesh
from python_support import assert_results_equal, make_batches, start_small_cluster, wait_until


@pytest.fixture
def quota_path(tmp_path, monkeypatch):
    """Members start with the quota in this file, and write their own flags to `flags` beside it."""
    path = tmp_path / "quota"
    path.write_text("--quota-backend-bytes=4000000")
    wrapper = tmp_path / "etcd"
    wrapper.write_text(
        f'#!/bin/sh\necho "$@" > {tmp_path}/flags\n'
        f'exec {shutil.which("etcd")} "$@" $(/bin/cat {path})\n'
    )
    wrapper.chmod(0o700)
    monkeypatch.setenv("PATH", f"{tmp_path}{os.pathsep}{os.environ['PATH']}")
    return path


def test_steps_continue_after_etcd_exceeds_its_space_quota(quota_path):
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
        wait_until(
            lambda: (
                "etcd has exceeded its space quota"
                in (cluster.state_dir / "cluster.log").read_text()
            )
        )


def test_cluster_whose_live_keys_have_filled_a_smaller_quota_restarts(
    quota_path, start_cluster, run_hulmesh
):
    directory = start_cluster("--torus=2x1x1", "--experts=2", "--top-k=1", "--hidden=8")
    with hulmesh.connect(directory, [0]) as client:
        batches = make_batches(client, 5)
        first_step = client.submit(batches)
        expected = first_step.result()
    with pytest.raises(HTTPException, match="database space exceeded"):
        for index in range(1000):  # No compaction frees these keys, as none frees outcomes.
            put = {"key": f"AAAA{index:04}", "value": "A" * 200_000}
            post_to_etcd(directory, 0, "/v3/kv/put", put)
    run_hulmesh("down", "--state-dir", directory)

    quota_path.write_text("")
    run_hulmesh("up", "--state-dir", directory)
    assert f"--quota-backend-bytes={8 << 30} " in (quota_path.parent / "flags").read_text()
    with hulmesh.connect(directory, [0]) as client:
        assert client.get_outcome(first_step.ticket).step == expected.step
        assert (client.fetch(expected.step, 0).output == expected[0].output).all()
        assert_results_equal(client.exchange(batches), batches)
