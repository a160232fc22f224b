"""Links that keep failing only delay a step."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import hulmesh
from python_support import (
    assert_results_equal,
    make_batch,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_until,
)


def run_long_expert(layer, expert, rows):
    time.sleep(6)
    return run_scaling_expert(layer, expert, rows)


def flap_links_until_done(cluster, future, max_cut_count):
    # Machine 3 always has one link, and so stays a member.
    for direction in itertools.islice(itertools.cycle(["+x", "-x"]), max_cut_count):
        for kind in ("cut_link", "restore_link"):
            cluster.inject_fault(kind, machine=3, direction=direction)
            time.sleep(1.2)
        if future.done():
            break


def test_long_expert_call_finishes_while_all_links_of_another_machine_keep_failing():
    flags = {"experts": 5, "top_k": 1, "expert_mode": "client", "allow_faults": True}
    with (
        start_small_cluster("5x1x1", **flags) as cluster,
        ThreadPoolExecutor() as executor,
        cluster.connect([0], expert_fn=run_long_expert) as client,
    ):
        batches = {0: make_batch(client.settings, 1)}
        batches[0][1][:] = client.get_placement()[0][0]
        future = executor.submit(client.exchange, batches)
        flap_links_until_done(cluster, future, max_cut_count=14)
        assert_results_equal(future.result(timeout=0), batches, expert_fn=run_scaling_expert)


def test_long_dispatch_finishes_while_all_links_of_another_machine_keep_failing():
    flags = {"experts": 5, "top_k": 1, "expert_mode": "client", "allow_faults": True}
    with (
        start_small_cluster("5x1x1", hidden=1024, link_rate="1Mbit", **flags) as cluster,
        cluster.connect([0, 1]) as client,
        ThreadPoolExecutor() as executor,
    ):
        batches = {0: make_batch(client.settings, 1200)}  # At least 5 s on the links.
        batches[0][1][:] = client.get_placement()[0][1]
        future = executor.submit(client.dispatch, batches)
        flap_links_until_done(cluster, future, max_cut_count=8)
        assert len(future.result(timeout=0)[1].topk_idx) == 1200


def test_crash_beside_a_link_that_is_held_down_cuts_off_no_result(tmp_path):
    # Machine 0 has the branches 1-3, 4-5 and 6-7. Link +x of machine 5 joins the last two.
    edges_path = tmp_path / "edges.txt"
    edges_path.write_text("5 7\n0 1\n1 2\n2 3\n0 4\n4 5\n0 6\n6 7\n")
    flags = {"experts": 16, "top_k": 4, "hidden": 64, "allow_faults": True}
    with hulmesh.LocalCluster(topology=str(edges_path), **flags) as cluster:
        for kind in ["cut_link", "restore_link"] * 2:
            cluster.inject_fault(kind, machine=5, direction="+x")
            time.sleep(3)
        with cluster.connect() as client:
            result = client.exchange(make_batches(client, 10))
        wait_until(lambda: cluster.get_status()["under_replicated_result_count"] == 0)
        cluster.inject_fault("kill", machine=0)
        wait_until(lambda: cluster.get_status().get("member_count") in (3, 4))
        with cluster.connect([]) as client:
            for rank in range(8):
                assert np.array_equal(client.fetch(result.step, rank).output, result[rank].output)
