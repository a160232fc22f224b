"""A cluster whose etcd data is replaced with an older backup."""

import shutil

import hulmesh
from python_support import assert_results_equal, make_batches


def run_step(state_directory):
    with hulmesh.connect(state_directory, ranks=[0, 1]) as client:
        batches = make_batches(client, 5)
        return batches, client.exchange(batches)


def test_nodes_refuse_old_etcd_data_and_keep_their_results(start_cluster, run_hulmesh, tmp_path):
    state_directory = start_cluster("--torus", "2x1x1", "--experts", "8", "--hidden", "64")
    etcd_directory = state_directory / "etcd"

    def run_command(*arguments, check=True):
        return run_hulmesh(*arguments, "--state-dir", state_directory, check=check)

    run_step(state_directory)
    run_command("down")
    shutil.copytree(etcd_directory, tmp_path / "old", ignore=shutil.ignore_patterns("client:*"))
    run_command("up")
    batches, result = run_step(state_directory)
    run_command("down")

    shutil.move(etcd_directory, state_directory / "current")
    shutil.move(tmp_path / "old", etcd_directory)
    assert run_command("up", check=False).returncode == 1
    assert "etcd was restored from an old disk" in (state_directory / "cluster.log").read_text()

    shutil.rmtree(etcd_directory)
    shutil.move(state_directory / "current", etcd_directory)
    run_command("up")
    with hulmesh.connect(state_directory) as client:
        assert_results_equal({rank: client.fetch(result.step, rank) for rank in batches}, batches)
    assert run_step(state_directory)[1].step == result.step + 1
