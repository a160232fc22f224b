"""Expected failures of workers and of `LocalCluster`."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from python_support import make_batch, run_script, start_small_cluster

PREFILL_TOKEN_COUNT = 20000


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="JB417")
def test_prefill_on_another_rank_of_a_worker_yields_to_a_high_priority_job():
    batch_sizes = []

    def run_experts(layer, experts, row_counts, rows):
        batch_sizes.append(len(rows))
        time.sleep(len(rows) * 2e-4)
        return rows

    with (
        start_small_cluster("2x2x1", experts=4, top_k=1, expert_mode="client") as cluster,
        cluster.connect(batched_expert_fn=run_experts),
        cluster.connect([2], durable=False, timeout=120) as prefill_client,
        cluster.connect([3], durable=False, timeout=120, priority="high") as decode_client,
        ThreadPoolExecutor() as executor,
    ):
        prefill_batch = make_batch(prefill_client.settings, PREFILL_TOKEN_COUNT)
        decode_batch = make_batch(decode_client.settings, 2)
        prefill_batch[1][:], decode_batch[1][:] = 1, 0
        for _ in range(20):
            decode_client.exchange({3: decode_batch})
        prefills = executor.submit(
            lambda: [prefill_client.exchange({2: prefill_batch}) for _ in range(2)]
        )
        while not prefills.done():
            decode_client.exchange({3: decode_batch})
        prefills.result()
    # A decode step waits for one batch, which should take about 20 ms. This limit takes 1 s.
    assert max(batch_sizes) < PREFILL_TOKEN_COUNT / 4


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="JB422")
def test_local_cluster_raises_for_an_invalid_setting_while_sigchld_is_ignored():
    script = """
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
try:
    hulmesh.LocalCluster("2x1x1", experts=8, top_k=64, hidden=64).stop()
    print("no error")
except hulmesh.Error as error:
    print(error)
"""
    assert "top" in run_script(script, check=True).stdout
