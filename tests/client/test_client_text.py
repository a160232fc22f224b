"""Text from clients neither breaks nor forges the outputs that quote it."""

import json

import pytest

import hulmesh
from python_support import make_batches, wait_until

CLUSTER_FLAGS = ("--torus=2x1x1", "--experts=2", "--top-k=1", "--hidden=8")
# The prefixes put the limit of 1,024 bytes at each byte of a three-byte character.
LONG_TEXTS = [prefix + "\u6743" * 400 for prefix in ("", "a", "aa")]


def reject_step(state_directory, reason, group_name=""):
    """Returns the outcome of a step that one of two clients rejects."""
    options = {"world": [0, 1], "group_name": group_name}
    first, second = (hulmesh.connect(state_directory, [rank], **options) for rank in (0, 1))
    try:
        pending_step = second.submit(make_batches(second, 2))
        first.reject_step(reason)
        with pytest.raises(hulmesh.StepFailed):
            pending_step.result()
        return second.get_outcome(pending_step)
    finally:
        first.close(wait=False)
        second.close(wait=False)


def test_control_characters_of_a_rejection_are_escaped(start_cluster, run_hulmesh):
    state_directory = start_cluster(*CLUSTER_FLAGS)
    reason = "invalid batch\x1b[2J\nepoch 9"
    assert reason in reject_step(state_directory, reason).failure_reason
    wait_until(lambda: "invalid batch" in (state_directory / "cluster.log").read_text())
    texts = [(state_directory / "cluster.log").read_text()]
    for command in ("events", "steps"):
        texts.append(run_hulmesh(command, "--state-dir", state_directory).stdout)
    for text in texts:
        assert r"invalid batch\x1b[2J\nepoch 9" in text and "\x1b" not in text
    (step,) = json.loads(run_hulmesh("steps", "--state-dir", state_directory, "--json").stdout)
    assert reason in step["failure"]


def test_long_rejection_is_cut_between_characters(start_cluster):
    state_directory = start_cluster(*CLUSTER_FLAGS)
    for index, text in enumerate(LONG_TEXTS):
        outcome = reject_step(state_directory, text, group_name=str(index))
        assert outcome.failure_reason.endswith("\u6743" * 300)


def test_long_load_error_is_cut_between_characters(start_cluster, run_hulmesh):
    state_directory = start_cluster(*CLUSTER_FLAGS, "--expert-mode=client")
    errors = []

    def load_experts(rank, experts):
        if errors:
            raise RuntimeError(errors[-1])

    with hulmesh.connect(
        state_directory,
        [0, 1],
        expert_fn=lambda layer, expert, rows: rows,
        load_fn=load_experts,
        drop_fn=lambda rank, experts: None,
    ) as worker:
        for text in LONG_TEXTS:
            errors.append(text)
            with pytest.raises(hulmesh.Error, match="not installed"):
                worker.apply_placement([[1, 0]])
            process = run_hulmesh("status", "--state-dir", state_directory, "--json")
            change = json.loads(process.stdout)["placement_changes"][-1]
            assert change["error"].endswith("\u6743" * 300)
