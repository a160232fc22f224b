"""Interrupts, the exit and the garbage collector meet a worker's running functions."""

import gc
import signal
import threading
import weakref
from subprocess import PIPE

import pytest

import hulmesh
from python_support import (
    assert_results_equal,
    define_cluster_fixture,
    make_batches,
    run_scaling_expert,
    run_script,
)

cluster = define_cluster_fixture("function", torus="2x1x1", expert_mode="client")

PRELUDE = """
import threading, time
import numpy as np
signal.signal(signal.SIGINT, signal.default_int_handler)
def run_for_one_second():
    for _ in range(100):
        time.sleep(0.01)
    print("returned", flush=True)
"""


def test_exit_waits_for_the_load_of_a_daemon_thread_in_connect(cluster):
    script = """
is_loading = threading.Event()
def load_experts(rank, experts):
    is_loading.set()
    run_for_one_second()
options = {"expert_fn": print, "load_fn": load_experts}
threading.Thread(target=lambda: hulmesh.connect(sys.argv[1], [0], **options), daemon=True).start()
is_loading.wait()
"""
    process = run_script(PRELUDE + script, cluster.state_dir)
    assert (process.returncode, process.stdout) == (0, "returned\n")


def test_exit_waits_for_the_expert_function_after_an_interrupted_close(cluster):
    script = """
is_running, is_interrupted = threading.Event(), threading.Event()
def run_expert(layer, expert, rows):
    is_running.set()
    is_interrupted.wait()
    run_for_one_second()
    return rows
client = hulmesh.connect(sys.argv[1], [0, 1], expert_fn=run_expert)
client.submit({0: (np.zeros((1, 64), np.uint16), [[0, -1, -1, -1]], np.ones((1, 4)))})
is_running.wait()
signal.signal(signal.SIGALRM, signal.default_int_handler)
try:
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    client.close(wait=False)
except KeyboardInterrupt:
    is_interrupted.set()
"""
    process = run_script(PRELUDE + script, cluster.state_dir)
    assert (process.returncode, process.stdout) == (0, "returned\n")


def test_interrupts_end_connect_and_then_the_exit_during_an_endless_load(cluster):
    script = """
def load_experts(rank, experts):
    while True:
        time.sleep(1)
        os.kill(os.getpid(), signal.SIGINT)
try:
    hulmesh.connect(sys.argv[1], [0], expert_fn=print, load_fn=load_experts)
except KeyboardInterrupt:
    print("interrupted")
"""
    process = run_script(PRELUDE + script, cluster.state_dir, stderr=PIPE)
    assert (process.returncode, process.stdout) == (-signal.SIGINT, "interrupted\n")


def test_step_without_a_copy_can_be_freed_in_the_expert_function(cluster):
    steps, is_submitted = [], threading.Event()

    def run_expert(layer, expert, rows):
        is_submitted.wait()
        steps.clear()
        return rows

    with cluster.connect(expert_fn=run_expert, timeout=20) as client:
        batches = make_batches(client, 3)
        rows = weakref.ref(batches[0][0])
        steps.append(client.submit(batches, copy=False))
        del batches
        gc.collect()
        assert rows() is not None
        is_submitted.set()
        assert client.synchronize() == []
    assert rows() is None


def test_result_can_be_repeated_after_an_interrupt_that_follows_the_acknowledgement(
    cluster, monkeypatch
):
    def raise_interrupt(*arguments):
        raise KeyboardInterrupt

    with cluster.connect(expert_fn=run_scaling_expert) as client:
        batches = make_batches(client, 3)
        step = client.submit(batches)
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(hulmesh.StepResult, "__init__", raise_interrupt)
            step.result()
        assert_results_equal(step.result(), batches, expert_fn=run_scaling_expert)
