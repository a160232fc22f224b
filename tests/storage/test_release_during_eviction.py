"""A release that an evicted machine has missed."""

import os
import signal
import threading

import pytest

import hulmesh
from python_support import make_batches, start_small_cluster, wait_for_member_count


@pytest.mark.xfail(reason="ST1032: the node cannot know of the release", run=False)
@pytest.mark.parametrize("attempt_index", range(8))
def test_evicted_node_serves_no_released_result(attempt_index):
    with start_small_cluster("2x2x1") as cluster, cluster.connect([3]) as client:
        step = client.exchange(make_batches(client, 4, seed=attempt_index)).step
        pid = int((cluster.state_dir / "machines/3/pid").read_text().split()[0])
        with cluster.connect([]) as observer:
            os.kill(pid, signal.SIGSTOP)
            try:
                wait_for_member_count(cluster, 3)
                observer.release(step)
            finally:
                threading.Timer(0.01, os.kill, (pid, signal.SIGCONT)).start()
            with pytest.raises(hulmesh.ResultExpired):
                observer.fetch(step, 3)
