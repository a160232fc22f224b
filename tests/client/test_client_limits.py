"""At a limit on memory or threads, a client's step waits or raises, and its process survives."""

import contextlib
import os
import resource
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import hulmesh
from client_process import ClientProcess
from memory_limits import create_control_group, limit_process_memory, list_node_processes
from python_support import assert_results_equal, make_batch, run_script, start_small_cluster

FLAGS = {"hidden": 4096, "experts": 8, "expert_mode": "client", "data_threads": 1, "fsync": False}
EXPERT_CALLS = []  # The row count of each, in the worker's process.
MAY_RETURN = threading.Event()  # Also in that process.


def run_slow_expert(layer, expert, rows):
    time.sleep(0.005)
    return rows


def make_batch_for_machine_0(client, token_count):
    x, topk_idx, weights = make_batch(client.settings, token_count)
    topk_idx[:] = np.arange(4)
    return x, topk_idx, weights


def exchange_zeros(client, token_count):
    topk_idx = np.tile(np.arange(4), (token_count, 1))
    x = np.zeros((token_count, client.settings.hidden_size), np.uint16)
    client.exchange({1: (x, topk_idx, np.ones(topk_idx.shape, np.float32))})


def dispatch_no_tokens(client):
    handle = client.dispatch({0: make_batch(client.settings, 0)}, label=0)
    client.combine({0: handle[0].x}, handle)


@pytest.mark.parametrize("has_control_group", [False, True])
def test_worker_survives_large_step_of_another_job(has_control_group):
    with (
        create_control_group(80) if has_control_group else contextlib.nullcontext() as add_process,
        start_small_cluster("2x1x1", **FLAGS) as cluster,
        ClientProcess(cluster, [0], expert_fn=run_slow_expert) as worker,
        cluster.connect([1], timeout=300) as client,
    ):
        batches = {1: make_batch_for_machine_0(client, 2000)}
        if has_control_group:
            add_process(worker.pid)
        else:
            limit_process_memory(worker.pid, 48)
        result = client.exchange(batches)
        assert_results_equal(result, batches, expert_fn=lambda layer, expert, rows: rows)


def run_counted_expert(layer, expert, rows):
    if not EXPERT_CALLS:
        time.sleep(3)  # The other rows arrive meanwhile.
    EXPERT_CALLS.append(len(rows))
    return rows


def get_largest_call(client):
    return max(EXPERT_CALLS)


@pytest.mark.parametrize("has_control_group", [False, True])
def test_worker_does_not_divide_its_own_limit_among_the_machines(has_control_group):
    """An eighth of the limit would admit under 800 rows at a time."""
    flags = FLAGS | {"top_k": 1}
    with (
        create_control_group(400) if has_control_group else contextlib.nullcontext() as add_process,
        start_small_cluster("2x2x2", **flags) as cluster,
        ClientProcess(cluster, [0], expert_fn=run_counted_expert) as worker,
        cluster.connect([1, 2, 3, 4], timeout=300) as client,
    ):
        x, topk_idx, weights = make_batch(client.settings, 1000)
        batches = dict.fromkeys(client.ranks, (x, np.zeros_like(topk_idx), weights))
        if has_control_group:
            add_process(worker.pid)
        else:
            limit_process_memory(worker.pid, 400)
        result = client.exchange(batches)
        assert_results_equal(result, batches, expert_fn=lambda layer, expert, rows: rows)
        assert worker.call(get_largest_call) > 800


def run_blocking_expert(layer, expert, rows):
    if expert == 0:
        MAY_RETURN.wait()
    return rows


def release_expert(client):
    MAY_RETURN.set()


@pytest.mark.parametrize("limits_node", [False, True])
def test_requests_in_long_calls_stop_no_other_job(limits_node):
    with (
        start_small_cluster("2x2x1", **FLAGS | {"top_k": 1}) as cluster,
        ClientProcess(cluster, [0], expert_fn=run_blocking_expert, expert_concurrency=64) as worker,
        cluster.connect([2], timeout=300) as large_client,
        cluster.connect([3], timeout=60) as small_client,
    ):
        x, topk_idx, weights = make_batch(large_client.settings, 1500)
        large_step = large_client.submit({2: (x, np.zeros_like(topk_idx), weights)})
        try:
            time.sleep(2)  # The worker collects 12 MiB of rows.
            if limits_node:
                limit_process_memory(list_node_processes(cluster)[0], 48)
            else:
                limit_process_memory(worker.pid, 96)
            time.sleep(1.5)  # The measurement of the memory expires.
            batches = {3: (x[:4], np.ones_like(topk_idx[:4]), weights[:4])}
            result = small_client.exchange(batches)
            assert_results_equal(result, batches, expert_fn=lambda layer, expert, rows: rows)
        finally:
            worker.call(release_expert)
        large_step.result()


def test_outputs_that_fit_no_memory_raise_with_both_sizes():
    with (
        start_small_cluster("2x1x1", **FLAGS) as cluster,
        cluster.connect([0], expert_fn=run_slow_expert),
        ClientProcess(cluster, [1]) as client,
    ):
        limit_process_memory(client.pid, 100)
        with pytest.raises(hulmesh.Error, match=r"needs \d+ bytes of memory .* has \d+ bytes"):
            client.call(exchange_zeros, 8192)
        client.call(exchange_zeros, 8)


@pytest.mark.parametrize("token_count", [5000, 12000])
def test_received_tokens_that_fit_no_memory_cost_one_step(token_count):
    """The smaller batch fits as it arrives, but not a second time in the order of its sources."""
    with (
        start_small_cluster("2x1x1", **FLAGS) as cluster,
        ClientProcess(cluster, [0], world=[0, 1], model_id="model", timeout=300) as receiver,
        cluster.connect([1], world=[0, 1], model_id="model", timeout=300) as sender,
    ):

        def send_tokens(count):
            receiver.start_call(dispatch_no_tokens)
            handle = sender.dispatch(
                {1: make_batch_for_machine_0(sender, count)}, allow_refused=True, label=0
            )
            return sender.combine({1: handle[1].x}, handle)

        limit_process_memory(receiver.pid, 64)
        result = send_tokens(token_count)
        assert result[1].refused.all()
        assert result.lost_ranks == []
        with pytest.raises(hulmesh.Error, match=r"needs \d+ bytes of memory .* has \d+ bytes"):
            receiver.wait_for_call()
        # The sender might have had no token for the receiver, so the next step tells it.
        with pytest.raises(hulmesh.StepFailed):
            send_tokens(10)
        with pytest.raises(hulmesh.StepFailed):
            receiver.wait_for_call()
        assert not send_tokens(10)[1].refused.any()
        receiver.wait_for_call()


def test_dispatch_without_memory_to_decode_its_requests_refuses_them():  # JB1028
    """The requests take about 10 MiB as messages, and over 20 MiB decoded."""
    options = {"world": [0, 1], "model_id": "model", "timeout": 100}
    with (
        start_small_cluster("2x1x1", **FLAGS | {"hidden": 8}) as cluster,
        ClientProcess(cluster, [0], **options) as receiver,
        cluster.connect([1], **options) as sender,
    ):
        limit_process_memory(receiver.pid, 28)
        receiver.start_call(dispatch_no_tokens)
        batches = {1: make_batch_for_machine_0(sender, 100_000)}
        handle = sender.dispatch(batches, allow_refused=True, label=0)
        assert sender.combine({1: handle[1].x}, handle)[1].refused.all()
        with pytest.raises(MemoryError):
            receiver.wait_for_call()


def test_connect_names_the_thread_that_it_cannot_start():
    script = """
import resource, re
size = int(re.search(r"VmSize:\\s*(\\d+)", open("/proc/self/status").read())[1]) << 10
resource.setrlimit(resource.RLIMIT_AS, (size + (64 << 20), resource.RLIM_INFINITY))
try:
    hulmesh.connect(sys.argv[1], [0])
except hulmesh.Error as error:
    print(error)
"""

    def enlarge_stacks():
        resource.setrlimit(resource.RLIMIT_STACK, (128 << 20, resource.RLIM_INFINITY))

    with start_small_cluster("2x1x1") as cluster:
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
        process = run_script(script, cluster.state_dir, preexec_fn=enlarge_stacks, env=environment)
    assert "cannot start the client's thread" in process.stdout


PADDED_BATCH_SCRIPT = """
sys.path.insert(0, sys.argv[1])
import numpy as np
from memory_limits import limit_process_memory

def make_batches(token_count):
    ids = np.full((token_count, 32), -1, np.int16)
    ids[::1000, 0] = 3
    batch = (np.full((token_count, 8), 0x3F80, np.uint16), ids, np.ones(ids.shape, np.float32))
    return {0: batch, 1: batch}

with hulmesh.connect(sys.argv[2], [0, 1]) as client:
    client.exchange(make_batches(8))
    batches = make_batches(131072)
    limit_process_memory(os.getpid(), int(sys.argv[3]))
    try:
        client.exchange(batches)
    except MemoryError:
        pass
    del batches
    print(client.exchange(make_batches(8))[1].output[0, 0] > 0)
"""


def test_call_that_lacks_memory_for_its_expert_ids_fails_alone():  # JB1020
    """The ids and weights of the batches take 48 MiB."""
    with start_small_cluster("2x1x1", experts=32, top_k=32, hidden=8, fsync=False) as cluster:
        for mebibytes in (32, 72, 96):
            arguments = (Path(__file__).parents[1] / "support", cluster.state_dir, mebibytes)
            process = run_script(PADDED_BATCH_SCRIPT, *arguments, timeout=200)
            assert (process.returncode, process.stdout) == (0, "True\n")


def test_client_without_a_free_descriptor_has_memory_for_its_outputs():  # JB1021
    script = """
import resource, numpy as np
batch = (np.zeros((4096, 4096), np.uint16), np.full((4096, 4), -1), np.ones((4096, 4), np.float32))
with hulmesh.connect(sys.argv[1], [0]) as client:
    client.exchange({})
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
    print(client.exchange({0: batch})[0].output.shape)
"""
    with start_small_cluster("2x1x1", hidden=4096) as cluster:
        assert run_script(script, cluster.state_dir, timeout=200).stdout == "(4096, 4096)\n"


PIPELINING_SCRIPT = """
import numpy as np
token_count, steps = int(sys.argv[2]), []
client = hulmesh.connect(sys.argv[1], [0], world=[0, 1], timeout=300)  # No step can start.
ids = np.zeros((token_count, 4), np.int32) + np.arange(4)
batch = (np.zeros((token_count, 4096), np.uint16), ids, np.ones(ids.shape, np.float32))
try:
    while len(steps) * token_count < 40960:  # The outputs would take 320 MiB.
        steps.append(client.submit({0: batch}, copy=False))
except MemoryError as error:
    print(len(steps) * token_count * 8192 >> 20, error, flush=True)
os._exit(0)
"""


@pytest.mark.parametrize("token_count", [15, 64, 1024])
def test_outputs_of_pipelined_steps_are_admitted_together(token_count):  # JB1002, JB1077
    with (
        create_control_group(200) as add_process,
        start_small_cluster("2x1x1", hidden=4096) as cluster,
    ):
        options = {"preexec_fn": lambda: add_process(os.getpid()), "timeout": 200}
        process = run_script(PIPELINING_SCRIPT, cluster.state_dir, token_count, **options)
    assert "bytes of memory for rows" in process.stdout
    # The rings and a worker need the rest, unless the outputs are small and written at once.
    assert token_count == 15 or int(process.stdout.split()[0]) < 140


def test_unused_rings_leave_memory_for_small_steps():  # JB1226, JB1229
    """The kept results take 100 MiB."""
    script = """
import numpy as np
clients = [hulmesh.connect(sys.argv[1], [0], durable=False, timeout=300) for _ in range(16)]
ids = np.full((160, 4), -1, np.int32)
batch = (np.zeros((160, 4096), np.uint16), ids, np.ones(ids.shape, np.float32))
results = [clients[0].exchange({0: batch}) for _ in range(80)]
print(results[-1][0].output.shape)
"""
    with (
        create_control_group(200) as add_process,
        start_small_cluster("2x1x1", hidden=4096) as cluster,
    ):
        options = {"preexec_fn": lambda: add_process(os.getpid()), "timeout": 400}
        assert run_script(script, cluster.state_dir, **options).stdout == "(160, 4096)\n"
