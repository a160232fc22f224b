"""Many jobs keep their windows full."""

import collections

import pytest

from python_support import make_batch, start_small_cluster


# It takes half a minute and needs a host with idle cores, so only --runxfail runs it.
@pytest.mark.xfail(reason="it depends on the host's speed", run=False)
def test_256_durable_jobs_with_full_windows_meet_the_default_timeout():
    with start_small_cluster("2x1x1", hidden=256, data_threads=1) as cluster:
        clients = [cluster.connect(timeout=30) for _ in range(256)]
        batches = dict.fromkeys([0, 1], make_batch(clients[0].settings, 8))
        steps = collections.deque()
        for client in clients * 256:
            if len(steps) >= 128 * len(clients):
                steps.popleft().result()
            steps.append(client.submit(batches, copy=False))
        for step in steps:
            step.result()
        for client in clients:
            client.close()
