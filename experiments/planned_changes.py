"""Measures what each planned change costs a job on another host.

Usage: PYTHONPATH=build/python python3 experiments/planned_changes.py PROGRAM HOST_COUNT CHANGE...
The hosts are loopback addresses with 4 machines each. One rank of the last host runs steps of 8
tokens back to back, and a refusal, a failure or a wrong row ends the run.
"""

import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import hulmesh
from hulmesh import reference

PROGRAM, HOST_COUNT, CHANGES = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
NETWORK = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
HOSTS = range(HOST_COUNT)
OBSERVER = HOST_COUNT - 1
DEFERRED_HOST = OBSERVER - 1 if "grow" in CHANGES else None
temporary = tempfile.TemporaryDirectory(prefix="hulmesh-")
root = Path(temporary.name)
keys = root / "keys"
addresses = {host: host + 1 for host in HOSTS}


def run_command(host: int, *arguments: object) -> str:
    words = [PROGRAM, *map(str, arguments), f"--state-dir={root / str(host)}"]
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def run_everywhere(*arguments: object) -> None:
    with ThreadPoolExecutor(HOST_COUNT) as executor:
        list(executor.map(lambda host: run_command(host, *arguments), HOSTS))


def create_host(host: int) -> None:
    path = root / f"hosts{host}"
    marks = ["etcd" if index < 3 else "" for index in HOSTS]
    if DEFERRED_HOST is not None:
        marks[DEFERRED_HOST] = "deferred"
    path.write_text("".join(f"{i} {NETWORK}.{addresses[i]} {marks[i]}\n" for i in HOSTS))
    flags = (f"--torus={HOST_COUNT}x2x2", "--experts=8", "--hidden=64", "--link-rate=unlimited")
    if HOST_COUNT % 16 == 0:
        flags = (f"--torus={HOST_COUNT // 4}x4x4", *flags[1:])
    flags += (f"--host-file={path}", f"--host={host}", f"--credentials={keys}", "--create")
    run_command(host, "up", *flags)


def create_credentials() -> None:
    shutil.rmtree(keys, ignore_errors=True)
    subprocess.run([PROGRAM, "credentials", f"--output={keys}"], stdout=subprocess.DEVNULL)


def rotate_credentials() -> None:
    create_credentials()
    run_everywhere("rotate", f"--credentials={keys}")


def find_leader() -> tuple[int, int]:
    """Returns the member and its host."""
    members = json.loads(run_command(OBSERVER, "status", "--json"))["etcd_members"]
    return next((item["member"], int(item["host"])) for item in members if item["is_leader"])


def restart_host(has_spare: bool) -> None:
    host = find_leader()[1]
    run_command(OBSERVER, "drain", f"--host={host}")
    run_command(host, "down", "--if-safe", *(["--remove"] if has_spare else []))
    if has_spare:
        addresses[host] = max(addresses.values()) + 1
        create_host(host)
    else:
        run_command(host, "up")
    run_command(OBSERVER, "undrain", f"--host={host}")


ACTIONS = {
    "none": lambda: time.sleep(2),
    "restart": lambda: restart_host(has_spare=False),
    "spare": lambda: restart_host(has_spare=True),
    "move": lambda: run_command(3, "move-etcd", f"--member={find_leader()[0]}"),
    "rotate": rotate_credentials,
    "grow": lambda: create_host(DEFERRED_HOST),
    "limit": lambda: run_command(0, "configure", "--link-rate=1Gbit", "--retain-steps=64"),
    "unlimit": lambda: run_command(0, "configure", "--link-rate=unlimited", "--retain-steps=8"),
}

create_credentials()
try:
    with ThreadPoolExecutor(HOST_COUNT) as pool:
        list(pool.map(create_host, set(HOSTS) - {DEFERRED_HOST}))
        rank = int(next((root / str(OBSERVER) / "machines").glob("[0-9]*")).name)
        generator = np.random.default_rng(1)
        x = reference.round_to_bf16(generator.standard_normal((8, 64)))
        batch = x, np.tile(np.arange(8), (8, 1)), generator.random((8, 8), np.float32)
        expected = reference.run_exchange(*batch, layer=0, expert_fn=reference.run_builtin_expert)
        with hulmesh.connect(root / str(OBSERVER), [rank]) as client:
            client.exchange({rank: batch})
            for change in CHANGES:
                start, seconds = time.monotonic(), []
                action = pool.submit(ACTIONS[change])
                while not action.done():
                    step_start = time.monotonic()
                    assert np.array_equal(client.exchange({rank: batch})[rank].output, expected)
                    seconds.append(time.monotonic() - step_start)
                action.result()
                print(
                    f"{change}: {time.monotonic() - start:.2f} s, {len(seconds)} steps, median "
                    f"{np.median(seconds) * 1000:.1f} ms, longest {max(seconds) * 1000:.0f} ms"
                )
finally:
    run_everywhere("down")
    temporary.cleanup()
