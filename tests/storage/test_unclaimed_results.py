"""A result whose wait has timed out stays unclaimed until its caller takes it."""

import os
import signal

import pytest

import hulmesh
from python_support import assert_results_equal, make_batches, start_small_cluster, wait_until


def test_result_outlasts_the_timeout_of_its_wait():
    with start_small_cluster("2x1x1", retain_steps=1) as cluster, cluster.connect([0]) as client:

        def signal_etcd(signal_number):
            for path in cluster.state_dir.glob("etcd/*/pid"):
                os.kill(int(path.read_text().split()[0]), signal_number)

        batches = make_batches(client, 5)
        client.exchange(batches)
        signal_etcd(signal.SIGSTOP)
        try:
            step = client.submit(batches)
            with pytest.raises(hulmesh.OutcomeUnknown) as timeout:
                step.result(timeout=0.2)
        finally:
            signal_etcd(signal.SIGCONT)
        outcome = client.get_outcome(timeout.value)
        for _ in range(3):
            client.exchange(batches)
        wait_until(lambda: cluster.get_status()["unclaimed_result_count"] == 1, timeout=20)
        assert_results_equal({0: client.fetch(outcome.step, 0)}, batches)
        assert_results_equal(step.result(), batches)
        wait_until(lambda: cluster.get_status()["unclaimed_result_count"] == 0)
