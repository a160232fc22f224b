"""The cluster that the processes of a connector start together."""

import multiprocessing

import hulmesh
from hulmesh._cluster_directory import ClusterDirectory, start_shared_cluster
from python_support import wait_until


def start_cluster(state_dir):
    start_shared_cluster(state_dir, 3, [0, 1, 2], experts=3, top_k=1, hidden=16)


def test_start_outlasts_the_death_of_the_process_that_began_it():
    directory = ClusterDirectory()
    state_dir = directory.path / "state"
    try:
        process = multiprocessing.get_context("spawn").Process(
            target=start_cluster, args=[state_dir]
        )
        process.start()
        wait_until((state_dir / "cluster.json").exists)
        process.kill()
        process.join()
        start_cluster(state_dir)
        with hulmesh.connect(state_dir, range(3)) as client:
            assert client.exchange({}).lost_ranks == []
    finally:
        directory.remove()
