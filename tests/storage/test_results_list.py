"""`hulmesh results` beside running jobs."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

from python_support import make_batches, start_small_cluster, wait_until


def test_results_list_ends_while_jobs_commit(run_hulmesh):
    stop_event = threading.Event()

    def run_steps(rank):
        with cluster.connect([rank]) as client:
            batches, steps = make_batches(client, 1), []
            while not stop_event.wait(0.02):
                steps.append(client.submit(batches))
                if len(steps) > 60:
                    steps.pop(0).result()

    with start_small_cluster(link_latency="40ms") as cluster, ThreadPoolExecutor() as pool:
        jobs = [pool.submit(run_steps, rank) for rank in range(4)]
        try:
            wait_until(lambda: cluster.get_status()["decided_step_count"] > 300)
            process = run_hulmesh("results", "list", "--json", "--state-dir", cluster.state_dir)
            assert json.loads(process.stdout) and not any(job.done() for job in jobs)
        finally:
            stop_event.set()
        for job in jobs:
            job.result()
