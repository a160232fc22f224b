"""Runs a test's function in the processes of a gloo group, or in threads."""

import os
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")
needs_gpu = pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no GPU")


def _run_rank(rank, rank_count, store_path, function, arguments):
    torch.set_num_threads(1)
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    distributed = torch.distributed
    distributed.init_process_group("gloo", f"file://{store_path}", rank=rank, world_size=rank_count)
    function(rank, *arguments)
    distributed.destroy_process_group()


def spawn_ranks(rank_count, function, *arguments):
    """Calls `function(rank, *arguments)` in each process."""
    with tempfile.TemporaryDirectory() as directory:
        shared_arguments = (rank_count, f"{directory}/store", function, arguments)
        torch.multiprocessing.spawn(_run_rank, shared_arguments, rank_count)


def run_thread_ranks(rank_count, function):
    """Returns `function(rank, comm)` of one thread per rank. `comm` acts as mpi4py's."""
    barrier, values = threading.Barrier(rank_count, timeout=200), [None] * rank_count

    def run_rank(rank):
        def gather_values(value):
            values[rank] = value
            barrier.wait()
            gathered = list(values)
            barrier.wait()
            return gathered

        comm = SimpleNamespace(Get_rank=lambda: rank, Get_size=lambda: rank_count)
        comm.allgather, comm.Barrier = gather_values, barrier.wait
        try:
            return function(rank, comm)
        except BaseException as error:
            errors.append(error)
            barrier.abort()

    errors = []
    with ThreadPoolExecutor(rank_count) as pool:
        results = list(pool.map(run_rank, range(rank_count)))
    if errors:
        raise errors[0]
    return results
