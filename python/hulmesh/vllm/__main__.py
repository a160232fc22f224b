"""Starts a cluster on this host and a vLLM server for each of its machines."""

import argparse
import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import torch
from vllm import envs
from vllm.entrypoints.common.cli_args import make_arg_parser
from vllm.utils.argparse_utils import FlexibleArgumentParser

from hulmesh._cluster_directory import PROGRAM_PATH, ClusterDirectory
from hulmesh.vllm._flags import complete_flags, make_loader_flags
from hulmesh.vllm._launch_files import mark_draining

_POLL_INTERVAL_SECONDS = 0.2
_STOP_TIMEOUT_SECONDS = 10
_REPAIR_INTERVAL_SECONDS = 2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m hulmesh.vllm",
        description=__doc__,
        epilog="All other flags go to `vllm serve`.",
        allow_abbrev=False,
    )
    parser.add_argument("model", help="a checkpoint's directory, or its name on Hugging Face")
    parser.add_argument("--engines", type=int, required=True, help="number of engines")
    parser.add_argument("--replicas", type=int, help="engines per expert (default: 2)")
    parser.add_argument("--rebalance-slots", type=int, default=0, help="as for `hulmesh up`")
    parser.add_argument("--host", default="127.0.0.1", help="address (default: 127.0.0.1)")
    parser.add_argument("--port", type=int, default=8000, help="engine 0's port (default: 8000)")
    arguments, vllm_flags = parser.parse_known_args()
    if arguments.replicas is None:
        arguments.replicas = min(arguments.engines, 2)
    if not 1 <= arguments.replicas <= arguments.engines:
        parser.error(f"--replicas {arguments.replicas} is outside [1, {arguments.engines} engines]")
    vllm_parser = make_arg_parser(FlexibleArgumentParser(prog=parser.prog))
    arguments.vllm_flags = complete_flags(vllm_parser, vllm_flags, ("host", "port", "uds"))
    arguments.shutdown_timeout = vllm_parser.parse_args(vllm_flags).shutdown_timeout
    return arguments


def make_environment(rank: int, engine_count: int) -> dict[str, str]:
    """Gives an engine one GPU, or its share of the cores."""
    if (gpu_count := torch.cuda.device_count()) > 0:
        names = os.environ.get("CUDA_VISIBLE_DEVICES", ",".join(map(str, range(gpu_count))))
        return {**os.environ, "CUDA_VISIBLE_DEVICES": names.split(",")[rank % gpu_count]}
    thread_count = max(len(os.sched_getaffinity(0)) // engine_count, 1)
    # By default, each engine would bind its threads to the same cores.
    return {
        "VLLM_CPU_OMP_THREADS_BIND": "nobind",
        "OMP_NUM_THREADS": str(thread_count),
        **os.environ,
    }


class EngineProcess:
    """One `vllm serve` and its children, in a process group of their own."""

    def __init__(self, arguments: argparse.Namespace, state_dir: Path, rank: int) -> None:
        self.address = (arguments.host, arguments.port + rank)
        self.is_ready = False
        new_cluster = {
            "machine_count": arguments.engines,
            "replica_count": arguments.replicas,
            "rebalance_slots": arguments.rebalance_slots,
        }
        command = ["setpriv", "--pdeathsig", "TERM", sys.executable, "-m"]
        command += ["vllm.entrypoints.cli.main", "serve", arguments.model, *arguments.vllm_flags]
        command += make_loader_flags(state_dir=str(state_dir), rank=rank, new_cluster=new_cluster)
        command += [f"--host={self.address[0]}", f"--port={self.address[1]}"]
        environment = make_environment(rank, arguments.engines)
        if arguments.shutdown_timeout > 0:  # A worker serves its experts until all have drained.
            seconds = max(arguments.shutdown_timeout, envs.VLLM_WORKER_SHUTDOWN_TIMEOUT_SECONDS)
            environment["VLLM_WORKER_SHUTDOWN_TIMEOUT_SECONDS"] = str(seconds)
        self.process = subprocess.Popen(command, env=environment, stdout=2, start_new_session=True)

    def signal_group(self, number: int) -> bool:
        """Returns False if all processes have ended."""
        self.process.poll()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)
            return True
        return False


def stop_engines(engines: list[EngineProcess]) -> None:
    """SIGKILL alone would leave vLLM's shared memory and sockets behind."""
    engines = [each for each in engines if each.signal_group(signal.SIGTERM)]
    deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
    while engines and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_SECONDS)
        engines = [each for each in engines if each.signal_group(0)]
    for engine in engines:
        engine.signal_group(signal.SIGKILL)


def has_ended(pid_path: Path) -> bool:
    try:
        pid = pid_path.read_text().split()[0]
        return "State:\tZ" in Path("/proc", pid, "status").read_text()
    except (FileNotFoundError, IndexError, ProcessLookupError):
        return True


class ClusterRepair:
    """Restarts the cluster's nodes and etcd members that end."""

    def __init__(self, state_dir: Path) -> None:
        self._state_dir = state_dir
        self._process: subprocess.Popen[bytes] | None = None
        self._next_start_time = 0.0

    def poll_processes(self) -> None:
        """Does not wait for `up`, which returns only when the cluster serves."""
        is_running = self._process is not None and self._process.poll() is None
        if is_running or time.monotonic() < self._next_start_time:
            return
        paths = [*self._state_dir.glob("machines/[0-9]*"), *self._state_dir.glob("etcd/[0-9]*")]
        names = [f"{each.parent.name}/{each.name}" for each in paths if has_ended(each / "pid")]
        if names:
            print(f"restarting the cluster's {', '.join(sorted(names))}", flush=True)
            command = ["setpriv", "--pdeathsig", "TERM", str(PROGRAM_PATH), "up"]
            self._process = subprocess.Popen([*command, f"--state-dir={self._state_dir}"], stdout=2)
            self._next_start_time = time.monotonic() + _REPAIR_INTERVAL_SECONDS

    def stop_repair(self) -> None:
        if self._process is not None:
            self._process.terminate()
            self._process.wait()


def drain_engines(
    state_dir: Path, engines: list[EngineProcess], timeout: float, repair: ClusterRepair
) -> None:
    """Lets running requests finish. A worker process would exit at a signal of its own."""
    mark_draining(state_dir)
    for engine in engines:
        engine.process.terminate()
    deadline = time.monotonic() + timeout + _STOP_TIMEOUT_SECONDS
    while any(each.process.poll() is None for each in engines) and time.monotonic() < deadline:
        if any(each.is_ready for each in engines):  # The cluster's first start has ended.
            repair.poll_processes()
        time.sleep(_POLL_INTERVAL_SECONDS)


def is_listening(address: tuple[str, int]) -> bool:
    """vLLM listens only once its engine has started."""
    with contextlib.suppress(OSError), socket.create_connection(address, _POLL_INTERVAL_SECONDS):
        return True
    return False


def supervise_engines(
    arguments: argparse.Namespace,
    state_dir: Path,
    engines: dict[int, EngineProcess],
    repair: ClusterRepair,
) -> None:
    """Restarts each engine that ends, and exits if a first start fails. A restart that fails, as it
    does while etcd is down, is repeated. vLLM's own start takes long enough to pace that."""
    restarted_ranks: set[int] = set()
    while True:
        if restarted_ranks or any(each.is_ready for each in engines.values()):
            repair.poll_processes()  # The cluster's first start has ended.
        for rank, engine in list(engines.items()):
            if (exit_code := engine.process.poll()) is not None:
                stop_engines([engines.pop(rank)])
                if not engine.is_ready and rank not in restarted_ranks:
                    sys.exit(f"engine {rank} has failed to start, with exit code {exit_code}")
                print(f"engine {rank} has ended with exit code {exit_code}", flush=True)
                engines[rank] = EngineProcess(arguments, state_dir, rank)
                restarted_ranks.add(rank)
            elif not engine.is_ready and is_listening(engine.address):
                engine.is_ready = True
                host, port = engine.address
                url = f"http://[{host}]:{port}" if ":" in host else f"http://{host}:{port}"
                print(f"engine {rank} is ready at {url}, pid {engine.process.pid}", flush=True)
        time.sleep(_POLL_INTERVAL_SECONDS)


def main() -> None:
    arguments = parse_arguments()
    for port in range(arguments.port, arguments.port + arguments.engines):
        # vLLM sets SO_REUSEPORT, so it would share the port with another vLLM server.
        if is_listening((arguments.host, port)):
            sys.exit(f"port {port} of {arguments.host} is in use; pass another --port")
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: sys.exit(0))
    directory = ClusterDirectory()
    state_dir = directory.path / "state"
    engines: dict[int, EngineProcess] = {}
    with contextlib.ExitStack() as cleanup:
        # A second signal ends only the current stage, such as the draining.
        cleanup.callback(directory.remove)
        cleanup.callback(lambda: stop_engines(list(engines.values())))
        repair = ClusterRepair(state_dir)
        cleanup.callback(repair.stop_repair)
        if (timeout := arguments.shutdown_timeout) > 0:
            cleanup.callback(lambda: drain_engines(state_dir, [*engines.values()], timeout, repair))
        print(f"state directory: {state_dir}", flush=True)
        for rank in range(arguments.engines):
            engines[rank] = EngineProcess(arguments, state_dir, rank)
        supervise_engines(arguments, state_dir, engines, repair)


if __name__ == "__main__":
    main()
