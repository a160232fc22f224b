"""Parallelized models in the processes of torchrun, of multiprocessing and of a shell."""

import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import hulmesh
from python_support import start_small_cluster, wait_until
from transformers_support import start_model_cluster

PRELUDE = """
import os, signal, sys, time
from hulmesh.transformers import parallelize
from transformers_support import *

def assert_model_is_plain(model, seed=0):
    assert_logits_are_close(compute_logits(model), compute_logits(create_model(seed=seed)))
"""
ENVIRONMENT = os.environ | {
    "PYTHONPATH": f"{Path(hulmesh.__file__).parent.parent}:{Path(__file__).parents[1]}/support",
    "HULMESH_LAUNCH_ID": "",
    "GLOO_SOCKET_IFNAME": "lo",
    "OMP_NUM_THREADS": "1",
}


def write_script(directory, text):
    (directory / "script.py").write_text(PRELUDE + text)
    return directory / "script.py"


def run_processes(*launches):
    """Takes pairs of Python's arguments and further variables. Returns the exit codes."""
    processes = [
        subprocess.Popen([sys.executable, *map(str, arguments)], env=ENVIRONMENT | variables)
        for arguments, variables in launches
    ]
    try:
        return [process.wait(300) for process in processes]
    finally:
        for process in processes:
            process.terminate()
        wait_until(lambda: all(process.poll() is not None for process in processes))


def test_models_follow_each_other_under_torchrun(tmp_path):
    script = """
for seed in range(3):
    time.sleep(seed and int(os.environ["RANK"]) == seed % 2)
    model = parallelize(create_model(seed=seed), timeout=60)
    with model.expert_parallelism:
        assert_model_is_plain(model, seed)
"""
    launcher = ["-m", "torch.distributed.run", "--nproc-per-node=2", "--rdzv-backend=c10d"]
    launcher += ["--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    assert run_processes(([*launcher, write_script(tmp_path, script)], {})) == [0]


def test_forked_process_serves_until_the_other_has_finished_unless_it_fails(tmp_path):
    script = """
import multiprocessing

def run_rank(rank, is_failing):
    os.environ.update(RANK=str(rank), WORLD_SIZE="2")
    model = parallelize(create_model(), sys.argv[1], timeout=60)
    barrier.wait()
    if rank == 0:
        assert not is_failing
    elif is_failing:
        barrier.wait()
    else:
        time.sleep(2)
        assert_model_is_plain(model)

context = multiprocessing.get_context("fork")
for is_failing in (False, True):
    barrier = context.Barrier(2, timeout=200)
    first, second = (context.Process(target=run_rank, args=(rank, is_failing)) for rank in range(2))
    first.start()
    second.start()
    first.join()
    if is_failing:
        barrier.wait()
    second.join()
    assert (first.exitcode, second.exitcode) == (is_failing, 0)
"""
    with start_model_cluster() as cluster:
        assert run_processes(([write_script(tmp_path, script), cluster.state_dir], {})) == [0]


def test_processes_of_a_shell_generate_through_the_death_of_the_first(tmp_path):
    script = """
model = parallelize(create_model(), replicas=2, timeout=60)
process_ids = [None] * 3
torch.distributed.all_gather_object(process_ids, os.getpid())
if os.environ["RANK"] == "0":
    time.sleep(1)
    os.kill(os.getpid(), signal.SIGKILL)
while os.path.exists(f"/proc/{process_ids[0]}"):
    assert_model_is_plain(model)
assert_model_is_plain(model)
"""
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
    variables = {"WORLD_SIZE": "3", "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(port)}
    path = write_script(tmp_path, script)
    launches = [([path], variables | {"RANK": str(rank)}) for rank in range(3)]
    assert run_processes(*launches) == [-signal.SIGKILL, 0, 0]


def test_torchrun_on_one_host_gives_its_processes_a_launch_id(tmp_path):
    script = tmp_path / "script.py"
    script.write_text("""
import os, sys, hulmesh
assert os.environ["TORCHELASTIC_RUN_ID"] == "none"
with hulmesh.connect(sys.argv[1], [int(os.environ["RANK"])], world=[0, 1]) as client:
    assert client.exchange({}).lost_ranks == []
""")
    launcher = ["-m", "torch.distributed.run", "--nproc-per-node=2", "--rdzv-backend=c10d"]
    launcher += ["--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    with start_small_cluster("2x1x1") as cluster:
        assert run_processes(([*launcher, script, cluster.state_dir], {})) == [0]
