"""Members have no space quota, so none is ever defragmented."""

import os
import shutil
from http.client import HTTPException

import pytest
from history_checker.etcd_gateway import post_to_etcd

import hulmesh
from python_support import assert_results_equal, make_batches

CLUSTER_FLAGS = "--torus=2x1x1", "--experts=2", "--top-k=1", "--hidden=8"
VALUE = "A" * 200_000


@pytest.fixture
def quota_path(tmp_path, monkeypatch):
    """Members start with the quota in this file, and write their flags beside it."""
    path = tmp_path / "quota"
    path.write_text("--quota-backend-bytes=4000000")
    wrapper = tmp_path / "etcd"
    wrapper.write_text(
        f'#!/bin/sh\necho "$@" > {tmp_path}/flags$1\n'
        f'exec {shutil.which("etcd")} "$@" $(/bin/cat {path})\n'
    )
    wrapper.chmod(0o700)
    monkeypatch.setenv("PATH", f"{tmp_path}{os.pathsep}{os.environ['PATH']}")
    return path


def test_database_reuses_the_pages_of_compacted_revisions(start_cluster):
    directory = start_cluster(*CLUSTER_FLAGS)
    sizes = []
    for _ in range(6):
        for _ in range(40):
            response = post_to_etcd(directory, 0, "/v3/kv/put", {"key": "AAAA", "value": VALUE})
        request = {"revision": response["header"]["revision"], "physical": True}
        post_to_etcd(directory, 0, "/v3/kv/compaction", request)
        sizes.append(int(post_to_etcd(directory, 0, "/v3/maintenance/status", {})["dbSize"]))
    assert sizes[-1] < 3 * 40 * len(VALUE), sizes  # Without reuse, the factor is over 4.5.


# No compaction frees distinct keys, as none frees outcomes.
@pytest.mark.parametrize("key_format", ["AAAA", "AAAA{:04}"], ids=["revisions", "live_keys"])
def test_cluster_that_has_filled_the_quota_of_an_earlier_release_restarts(
    quota_path, start_cluster, run_hulmesh, key_format
):
    directory = start_cluster(*CLUSTER_FLAGS)
    with hulmesh.connect(directory, [0]) as client:
        batches = make_batches(client, 5)
        first_step = client.submit(batches)
        expected = first_step.result()
    with pytest.raises(HTTPException, match="database space exceeded"):
        for index in range(1000):
            put = {"key": key_format.format(index), "value": VALUE}
            post_to_etcd(directory, 0, "/v3/kv/put", put)
    run_hulmesh("down", "--state-dir", directory)
    # A defragmentation would replace the file. The links keep the inode numbers in use.
    databases = sorted(directory.glob("etcd/*/data/member/snap/db"))
    links = [quota_path.with_name(f"db{index}") for index in range(3)]
    for database, link in zip(databases, links, strict=True):
        link.hardlink_to(database)

    quota_path.write_text("")
    run_hulmesh("up", "--state-dir", directory)
    flags = (quota_path.parent / "flags--name=member0").read_text()
    assert "--quota-backend-bytes=-1 " in flags
    with hulmesh.connect(directory, [0]) as client:
        assert client.get_outcome(first_step.ticket).step == expected.step
        assert (client.fetch(expected.step, 0).output == expected[0].output).all()
        assert_results_equal(client.exchange(batches), batches)
    assert all(map(os.path.samefile, databases, links))
