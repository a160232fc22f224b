"""Copies on real processes: they avoid a slow disk, and lie in different racks."""

import contextlib
import shutil
import subprocess
import time

import numpy as np
import pytest

import hulmesh
from loopback_networks import reserve_loopback_network
from python_support import (
    assert_results_equal,
    make_batches,
    start_small_cluster,
    wait_until,
)

# Blocks each write and sync of a file while the parent of its directory has a file
# named `stalled`.
STALLED_DISK_LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

static void wait_for_disk(int descriptor) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  char* suffix = readlink(link, path, 4000) > 0 ? strstr(path, "/data/log-") : NULL;
  if (suffix == NULL) return;
  strcpy(suffix, "/stalled");
  while (access(path, F_OK) == 0) usleep(10000);
}
#define CALL_NEXT(name, ...) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

int fdatasync(int descriptor) {
  wait_for_disk(descriptor);
  return CALL_NEXT(fdatasync, descriptor);
}
ssize_t pwritev(int descriptor, const struct iovec* vectors, int count, off_t offset) {
  wait_for_disk(descriptor);
  return CALL_NEXT(pwritev, descriptor, vectors, count, offset);
}
"""
RACKS = {"a": 1, "b": 1, "c": 2, "d": 2}


@pytest.fixture
def stalled_disk_library(tmp_path, monkeypatch):
    library_path = tmp_path / "stalled_disk.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=STALLED_DISK_LIBRARY, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")


@pytest.mark.usefixtures("stalled_disk_library")
@pytest.mark.parametrize("machine", [0, 5])
def test_stalled_disk_is_named_and_steps_are_stored_elsewhere(machine):
    with start_small_cluster(allow_faults=True) as cluster, cluster.connect() as client:
        batches = make_batches(client, 300)
        client.exchange(batches)
        marker_path = cluster.state_dir / "machines" / str(machine) / "stalled"
        marker_path.touch()
        for _ in range(20):
            result = client.exchange(batches)
            assert_results_equal(result, batches)
        wait_until(lambda: machine in cluster.get_status()["slow_disks"])
        wait_until(lambda: cluster.get_status()["under_replicated_result_count"] == 0)
        for rank in client.ranks:
            np.testing.assert_array_equal(
                client.fetch(result.step, rank).output, result[rank].output
            )

        marker_path.unlink()
        wait_until(lambda: machine not in cluster.get_status()["slow_disks"])


@pytest.mark.usefixtures("stalled_disk_library")
def test_disk_that_delays_a_step_is_named_as_its_limit():
    with start_small_cluster("2x1x1") as cluster, cluster.connect() as client:
        batches = make_batches(client, 10)
        client.exchange(batches)
        marker_path = cluster.state_dir / "machines/1/stalled"
        marker_path.touch()
        pending = client.submit(batches)
        pending.get_outputs()
        time.sleep(2)
        marker_path.unlink()
        pending.result()
        step = cluster.get_status()["recent_steps"][-1]
        assert step["limit"] == "disk" and "the disk of machine 1" in step["waited_for"]


@pytest.mark.usefixtures("stalled_disk_library")
@pytest.mark.parametrize("ranks", [[0], range(8)], ids=["one_rank", "all_ranks"])
def test_steps_are_stored_on_the_last_two_healthy_disks(ranks):
    with start_small_cluster(allow_faults=True) as cluster, cluster.connect(ranks) as client:
        batches = make_batches(client, 300)
        client.exchange(batches)
        marker_paths = [cluster.state_dir / f"machines/{machine}/stalled" for machine in range(6)]
        for path in marker_paths:
            path.touch()
        for _ in range(5):
            result = client.exchange(batches)
            assert_results_equal(result, batches)
        assert_results_equal({rank: client.fetch(result.step, rank) for rank in ranks}, batches)
        assert cluster.get_status()["member_count"] == 8
        for path in marker_paths:
            path.unlink()


@pytest.mark.parametrize("lost_rack", [1, 2])
def test_results_survive_the_loss_of_all_disks_of_a_rack(tmp_path, run_hulmesh, lost_rack):
    # Each host has a slice of the ring, so that every machine has a neighbor in its own rack.
    network = reserve_loopback_network()
    host_path = tmp_path / "hosts"
    host_path.write_text(
        "".join(
            f"{name} {network}.{index + 1} x={2 * index}-{2 * index + 1} rack={rack}\n"
            for index, (name, rack) in enumerate(RACKS.items())
        )
    )
    run_hulmesh("credentials", "--host-file", host_path, "--output", tmp_path / "keys")

    def start_hosts():
        for name in RACKS:
            run_hulmesh(
                *("up", "--state-dir", tmp_path / name, "--host-file", host_path, "--host", name),
                *("--credentials", tmp_path / "keys", "--torus=8x1x1", "--experts=8", "--top-k=2"),
                "--create",
                *("--hidden=64", "--retain-steps=100", *(["--no-wait"] if name != "d" else [])),
            )

    def stop_hosts(*flags):
        for name in RACKS:
            run_hulmesh("down", "--state-dir", tmp_path / name, *flags, check=False)

    with contextlib.ExitStack() as cleanup:
        cleanup.callback(stop_hosts, "--remove")
        start_hosts()
        results = []
        for index, name in enumerate(RACKS):
            with hulmesh.connect(tmp_path / name, [2 * index, 2 * index + 1]) as client:
                results.append((client.ranks, client.exchange(make_batches(client, 20))))
        stop_hosts()
        for name in (name for name, rack in RACKS.items() if rack == lost_rack):
            data_directories = list((tmp_path / name).glob("machines/*/data"))
            assert len(data_directories) == 2
            for directory in data_directories:
                shutil.rmtree(directory)

        start_hosts()
        with hulmesh.connect(tmp_path / "d", [7]) as client:
            for ranks, result in results:
                for rank in ranks:
                    fetched = client.fetch(result.step, rank)
                    np.testing.assert_array_equal(fetched.output, result[rank].output)
