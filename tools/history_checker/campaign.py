"""A fixed set of runs that covers all modes, each in a process of its own."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .change_episodes import CHANGE_EPISODES
from .client_episodes import CLIENT_EPISODES
from .episodes import UNPRIVILEGED_KINDS

MACHINE_FAULTS = "crash crash_wiped crash_old crash_corrupt second_crash pause isolation storm"
PROCESS_FAULTS = "job_restart rolling_restart worker_death worker_pause"
HOST_FAULTS = "host_wiped host_power_loss power_loss full_host full_disks split"
LARGE_FLAGS = (
    "--experts 256 --top-k 8 --hidden 1024 --dispatch-dtype fp8 --distinct-tokens 2048 --clients 4 "
    "--link-rate 50Mbit --call-timeout 30 --retain-steps 12 "
    f"--kinds {MACHINE_FAULTS} {PROCESS_FAULTS} receive_only slow_link cut_link split etcd_member "
    "placement_crash full_disks power_loss"
)
# A step of up to 4 tokens a rank has too little traffic for the episode `drain`.
SMALL_STEP_KINDS = " ".join(kind for kind in UNPRIVILEGED_KINDS if kind != "drain")
JOB_KINDS = " ".join(
    [*CLIENT_EPISODES, "placement_change", "placement_crash", "drained_crash", "crash", "pause"]
)
CHANGE_KINDS = " ".join(CHANGE_EPISODES)
STREAMING_FLAGS = "--expert-api streaming --replicas 2"
WORKER_FLAGS = f"{STREAMING_FLAGS} --workers 16 --model-id model --window 2 --pipelined"
REBALANCING_KINDS = f"crash pause rehosting split {PROCESS_FAULTS}"
DECODING_FLAGS = "--tokens 4 --layers 16 --window 16 --pipelined --link-rate unlimited"
# A batch of over 32 of these tokens goes to the data threads.
THREAD_FLAGS = (
    "--data-threads 3 --torus 3x2x2 --hidden 4096 --tokens 64 --link-rate 200Mbit --retain-steps 32"
)

# The runs of a stage are concurrent. Stages follow each other.
STAGES: dict[str, dict[str, str]] = {
    "small": {
        "one_client": "",
        "window_2": "--torus 3x3x3 --window 2 --clients 3 --dispatch-dtype fp8",
        "replicas": "--torus 4x4x4 --experts 32 --top-k 8 --hidden 32 --replicas 2 --window 2",
        "groups": "--torus 3x3x3 --clients 2 --separate-groups --retain-steps 8",
        "streaming": "--torus 3x3x2 --expert-api streaming --clients 2 --window 2 --replicas 2 "
        "--model-id model",
        "two_call": "--torus 3x3x2 --expert-api two_call --clients 2",
        # A local link sends a frame of at least 16 KiB without a copy.
        "large_frames": "--torus 3x3x2 --hidden 1024 --tokens 64 --link-rate 50Mbit --window 2",
        "small_steps": "--torus 3x3x2 --tokens 4 --window 2 --clients 2 "
        f"--kinds {SMALL_STEP_KINDS}",
    },
    "jobs": {
        "workers": f"--torus 3x2x2 {STREAMING_FLAGS} --clients 3 --workers 1 --kinds {JOB_KINDS}",
        "model_ids": f"--torus 3x2x2 {STREAMING_FLAGS} {DECODING_FLAGS} --clients 3 --workers 4 "
        f"--model-id model --kinds {JOB_KINDS}",
        "rank_a_process": f"--torus 2x2x1 {STREAMING_FLAGS} {DECODING_FLAGS} --clients 4 "
        f"--model-id model --kinds {JOB_KINDS}",
        "rebalancing": f"--torus 4x3x2 {STREAMING_FLAGS} --replicas 1 --rebalance-slots 24 "
        "--hidden 512 --workers 4 --model-id model --window 4 --pipelined "
        f"--kinds {REBALANCING_KINDS}",
        "non_durable": f"--torus 3x3x2 {DECODING_FLAGS} --non-durable-jobs "
        f"--kinds {MACHINE_FAULTS} cut_link etcd_member etcd_majority cluster_restart",
        "non_durable_workers": f"--torus 3x2x2 {STREAMING_FLAGS} --workers 4 --window 2 "
        f"--non-durable-jobs --kinds {JOB_KINDS} etcd_majority",
        "decoding": f"--torus 3x3x2 {DECODING_FLAGS} --clients 2 --kinds {SMALL_STEP_KINDS}",
    },
    "threads": {
        "threads": f"{THREAD_FLAGS} --window 2",
        "threads_two_call": f"{THREAD_FLAGS} --expert-api two_call --clients 2",
        "threads_jobs": f"{THREAD_FLAGS} {STREAMING_FLAGS} --clients 3 --workers 4 "
        f"--kinds {JOB_KINDS}",
        "threads_hosts": f"{THREAD_FLAGS} --hosts 3 {STREAMING_FLAGS} --workers 1 --model-id model "
        f"--window 4 --pipelined --kinds {MACHINE_FAULTS} {PROCESS_FAULTS} cut_link slow_link "
        "split",
    },
    "hosts": {
        "one_host": "--torus 3x2x2 --clients 2 --window 4 --pipelined "
        "--kinds power_loss full_host full_disks crash",
        "four_hosts": f"--torus 4x3x2 --hosts 4 --kinds {HOST_FAULTS} {MACHINE_FAULTS} cut_link "
        "slow_link etcd_member cluster_restart drained_crash",
        "three_hosts_decoding": f"--torus 3x3x2 --hosts 3 {STREAMING_FLAGS} {DECODING_FLAGS} "
        f"--workers 1 --model-id model --kinds {HOST_FAULTS} {PROCESS_FAULTS} crash pause",
    },
    "changes": {
        "changes": f"--torus 4x3x2 --hosts 4 --kinds {CHANGE_KINDS} crash etcd_member",
        "changes_decoding": f"--torus 3x3x2 --hosts 3 {STREAMING_FLAGS} {DECODING_FLAGS} "
        f"--workers 1 --model-id model --kinds {CHANGE_KINDS}",
        "growth": "--torus 4x3x2 --hosts 4 --deferred-hosts 1 --data-threads 2 "
        "--rebalance-slots 36 --kinds settings_change host_wiped host_replacement cluster_restart",
        "growth_workers": f"--torus 4x2x2 --hosts 4 --deferred-hosts 3 {STREAMING_FLAGS} "
        "--workers 1 --model-id model --rebalance-slots 36 --kinds settings_change crash",
    },
    **{
        name: {name: f"{LARGE_FLAGS} {flags}"}
        for name, flags in {
            "512": "--torus 8x8x8 --tokens 293 --window 2",
            "512_workers": f"--torus 8x8x8 --tokens 293 {WORKER_FLAGS}",
            "512_rebalancing": f"--torus 8x8x8 --tokens 293 {WORKER_FLAGS} --replicas 1 "
            f"--rebalance-slots 512 --kinds {REBALANCING_KINDS}",
            "512_decoding": f"--torus 8x8x8 {WORKER_FLAGS} {DECODING_FLAGS} --retain-steps 64",
            "512_small_steps": "--torus 8x8x8 --tokens 2 --link-rate unlimited --retain-steps 512",
            "512_two_call": "--torus 8x8x8 --tokens 32 --expert-api two_call",
            "512_hosts": "--torus 8x8x8 --tokens 293 --hosts 4 --clients 2 "
            f"--kinds {HOST_FAULTS} crash pause",
            "1000": "--torus 10x10x10 --tokens 293 --clients 8",
            "1000_workers": f"--torus 10x10x10 --tokens 150 {WORKER_FLAGS}",
        }.items()
    },
}
STAGE_SECONDS = dict.fromkeys(STAGES, 80) | {"small": 100, "jobs": 60}


def run_campaign(stages: list[str], seed: int, program: Path, record_directory: Path) -> bool:
    """Prints the report of each run, and returns whether all of them passed."""

    def run_scenario(name: str, flags: str) -> bool:
        command = [sys.executable, "-m", __package__, "run", *flags.split()]
        command += ["--program", str(program), "--record-dir", str(record_directory / name)]
        process = subprocess.run(command, stdout=subprocess.PIPE, text=True)
        print(f"== {name}: run {flags}\n{process.stdout}", flush=True)
        return process.returncode == 0

    results: list[bool] = []
    for stage in stages:
        flags = [
            f"--seed {100 * seed + len(results) + index} --seconds {STAGE_SECONDS[stage]} {text}"
            for index, text in enumerate(STAGES[stage].values())
        ]
        with ThreadPoolExecutor(len(flags)) as executor:
            results += executor.map(run_scenario, STAGES[stage], flags)
    print(f"{sum(results)} of {len(results)} runs passed")
    return all(results)
