"""Expected failures of `drain` and `undrain`."""

import pytest

from python_support import list_expert_sets, run_scaling_expert, start_small_cluster


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="OP541")
@pytest.mark.parametrize("command", ["drain", "undrain"])
def test_command_that_fails_in_its_second_change_keeps_the_placement(run_hulmesh, command):
    failing_ranks = set()

    def load_experts(rank, experts):
        if rank in failing_ranks:
            raise OSError("the checkpoint is unreadable")

    # The other workers have no free slot, so the command needs two changes.
    rows = [[0, 1, 2, 2, 3, 0, 4, 5, 1, 6, 7, -1]]
    flags = {"experts": 8, "top_k": 2, "layers": 1, "expert_mode": "client", "placement": rows}
    callbacks = {"load_fn": load_experts, "drop_fn": lambda rank, experts: None}
    with (
        start_small_cluster("4x1x1", **flags) as cluster,
        cluster.connect(expert_fn=run_scaling_expert, expert_slot_count=3, **callbacks) as worker,
    ):
        arguments = ("--machines=3", "--state-dir", cluster.state_dir)
        if command == "undrain":
            run_hulmesh("drain", *arguments)
        expected = list_expert_sets(worker)
        failing_ranks.update(range(3))
        assert run_hulmesh(command, *arguments, check=False).returncode == 1
        assert list_expert_sets(worker) == expected
