"""Flags as scripts write them: with leading zeros, and with the value false."""

import json

import hulmesh
from python_support import make_batches


def test_release_frees_only_the_selected_steps(start_cluster, run_hulmesh):
    directory = start_cluster("--torus=1x1x1", "--experts=8", "--hidden=64", "--retain-steps=020")
    with hulmesh.connect(directory, [0]) as client:
        for _ in range(20):
            client.exchange(make_batches(client, 1))
    for flag in ("--all=false", "--unclaimed=false", "--step=010,009"):
        run_hulmesh("results", "release", "--state-dir", directory, flag)
    output = run_hulmesh("results", "list", "--state-dir", directory, "--json").stdout
    assert [entry["step"] for entry in json.loads(output)] == [*range(9), *range(11, 20)]


def test_recovery_needs_a_true_confirmation(run_hulmesh, tmp_path):
    process = run_hulmesh("recover", "--state-dir", tmp_path, "--accept-loss=false", check=False)
    assert process.returncode == 1 and "--accept-loss is false" in process.stderr
