"""Links that keep failing only delay a step."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from python_support import assert_results_equal, make_batch, run_scaling_expert, start_small_cluster


def run_long_expert(layer, expert, rows):
    time.sleep(6)
    return run_scaling_expert(layer, expert, rows)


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
        # Machine 3 always has one link, and so stays a member.
        for direction in itertools.islice(itertools.cycle(["+x", "-x"]), 14):
            for kind in ("cut_link", "restore_link"):
                cluster.inject_fault(kind, machine=3, direction=direction)
                time.sleep(1.2)
            if future.done():
                break
        assert_results_equal(future.result(timeout=0), batches, expert_fn=run_scaling_expert)
