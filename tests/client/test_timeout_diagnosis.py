"""Tests the cause that a timeout names at long round trips."""

import pytest

import hulmesh


def test_timeout_names_a_distant_late_rank():
    settings = {"experts": 8, "top_k": 1, "hidden": 64, "link_latency": "100ms"}
    with (
        hulmesh.LocalCluster("8x1x1", **settings) as cluster,
        hulmesh.connect(cluster.state_dir, [0], world=[0, 4]) as client,
        hulmesh.connect(cluster.state_dir, [4], world=[0, 4]) as late_client,
    ):
        for step in [client.submit({}), late_client.submit({})]:
            step.result()
        with pytest.raises(hulmesh.StepFailed, match=r"ranks \[4\] have not submitted"):
            client.exchange({}, timeout=3)
