"""Flags as scripts write them: with leading zeros, empty, and with the value false."""

import json

import hulmesh
from python_support import assert_results_equal, make_batches


def test_release_frees_only_the_selected_steps(start_cluster, run_hulmesh):
    directory = start_cluster("--torus=1x1x1", "--experts=8", "--hidden=64", "--retain-steps=020")
    with hulmesh.connect(directory, [0]) as client:
        for _ in range(20):
            client.exchange(make_batches(client, 1))
    for flag in ("--all=false", "--unclaimed=false", "--step=010,009"):
        run_hulmesh("results", "release", "--state-dir", directory, flag)
    output = run_hulmesh("results", "list", "--state-dir", directory, "--json").stdout
    assert [entry["step"] for entry in json.loads(output)] == [*range(9), *range(11, 20)]


def test_empty_number_does_not_lower_the_retention(start_cluster, run_hulmesh):
    directory = start_cluster("--torus=1x1x1", "--experts=8", "--hidden=64", "--retain-steps=100")
    with hulmesh.connect(directory, [0]) as client:
        batches = make_batches(client, 1)
        for _ in range(5):
            client.exchange(batches)
    run_hulmesh("down", "--state-dir", directory)
    process = run_hulmesh("up", "--state-dir", directory, "--retain-steps", "", check=False)
    assert process.returncode != 0 and "--retain-steps: the value is empty" in process.stderr
    run_hulmesh("up", "--state-dir", directory)
    with hulmesh.connect(directory, [0]) as client:
        client.exchange(batches)
        assert_results_equal({0: client.fetch(0, 0)}, batches)


def test_recovery_needs_a_true_confirmation(run_hulmesh, tmp_path):
    process = run_hulmesh("recover", "--state-dir", tmp_path, "--accept-loss=false", check=False)
    assert process.returncode == 1 and "--accept-loss is false" in process.stderr
