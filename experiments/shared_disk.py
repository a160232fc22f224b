"""Measures steps on a saturated disk that all machines share; see journal/slow-disks.md.

A preloaded library passes the writes of all result logs through one FIFO queue of a fixed rate.
Run it with the `python` directory of a build in PYTHONPATH.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import hulmesh

HIDDEN_SIZE = 1024
SHARED_DISK_LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static _Atomic long* state;  // The end of the queue in ns, and the number of written bytes.

__attribute__((constructor)) static void map_state(void) {
  int descriptor = open(STATE_PATH, O_RDWR);
  state = mmap(NULL, 16, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

static void wait_for_queue(long byte_count) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  long start = now.tv_sec * 1000000000L + now.tv_nsec, old_end = state[0], end;
  do end = (old_end > start ? old_end : start) + byte_count * 1000 / MEGABYTES_PER_SECOND;
  while (!atomic_compare_exchange_weak(state, &old_end, end));
  state[1] += byte_count;
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME,
                  &(struct timespec){end / 1000000000L, end % 1000000000L}, NULL);
}

ssize_t pwritev(int descriptor, const struct iovec* vectors, int count, off_t offset) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, 4000) > 0 && strstr(path, "/data/log-")) {
    long rest = 0;
    for (int index = 0; index < count; ++index) rest += vectors[index].iov_len;
    for (; rest > 0; rest -= REQUEST_BYTES)
      wait_for_queue(rest < REQUEST_BYTES ? rest : REQUEST_BYTES);
  }
  return ((__typeof__(&pwritev))dlsym(RTLD_NEXT, "pwritev"))(descriptor, vectors, count, offset);
}
"""


def measure_steps(arguments: argparse.Namespace, directory: Path) -> None:
    state = np.memmap(directory / "state", np.int64, "w+", shape=2)
    os.environ["LD_PRELOAD"] = library_path = str(directory / "shared_disk.so")
    definitions = [
        f'-DSTATE_PATH="{directory}/state"',
        f"-DMEGABYTES_PER_SECOND={arguments.megabytes_per_second}",
        f"-DREQUEST_BYTES={arguments.request_bytes}",
    ]
    command = ["cc", "-shared", "-fPIC", *definitions, "-xc", "-", "-o", library_path]
    environment = os.environ | {"LD_PRELOAD": ""}
    subprocess.run(command, input=SHARED_DISK_LIBRARY, text=True, check=True, env=environment)
    random = np.random.default_rng(0)
    flags = {"experts": 32, "top_k": 1, "hidden": HIDDEN_SIZE, "link_rate": "unlimited"}
    with (
        hulmesh.LocalCluster("4x4x2", **flags) as cluster,
        cluster.connect(range(arguments.ranks), timeout=120) as client,
    ):
        shape = (arguments.tokens // arguments.ranks, 1)
        batches = {
            rank: (
                random.integers(0x3C00, 0x4000, (shape[0], HIDDEN_SIZE), np.uint16),
                random.integers(0, 32, shape),
                np.ones(shape, np.float32),
            )
            for rank in client.ranks
        }
        step_seconds = []
        for _ in range(arguments.steps):
            start_time = time.monotonic()
            client.exchange(batches)
            step_seconds.append(time.monotonic() - start_time)
        print(
            f"median {statistics.median(step_seconds):.2f} s, maximum {max(step_seconds):.2f} s, "
            f"{state[1] / arguments.steps / 1e6:.1f} MB written in each step"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=32, help="of the 32 machines")
    parser.add_argument("--tokens", type=int, default=8192, help="of all ranks together")
    parser.add_argument("--megabytes-per-second", type=int, default=6)
    parser.add_argument("--request-bytes", type=int, default=1 << 20, help="largest queue entry")
    parser.add_argument("--steps", type=int, default=4)
    with tempfile.TemporaryDirectory() as directory:
        measure_steps(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
