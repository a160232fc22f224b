"""Members that have missed a `recover` lose no outcome, and repeat no step number."""

import shutil

import pytest

import hulmesh
from hosts_support import parse_next_step, run_in_parallel
from python_support import make_batches, wait_until


def start_recovered_member(hosts, name):
    hosts.run(name, "up", "--no-wait")
    wait_until(lambda: any(m["is_healthy"] for m in hosts.get_status(name)["etcd_members"]))


def run_steps_on_host_b(hosts, step_count):
    """Returns the ticket and the number of each step."""
    with hulmesh.connect(hosts.directory / "b", [1]) as client:
        batches = make_batches(client, 1)
        steps = [client.submit(batches) for _ in range(step_count)]
        return [(step.ticket, step.result().step) for step in steps]


def assert_outcomes_are_known(hosts, steps):
    with hulmesh.connect(hosts.directory / "a") as client:
        for ticket, number in steps:
            outcome = client.get_outcome(ticket)
            assert (outcome.is_committed, outcome.step) == (True, number)


@pytest.mark.parametrize("is_supervised", [False, True])
def test_outcomes_of_old_members_are_copied_before_their_data_may_be_deleted(
    create_hosts, tmp_path, is_supervised
):
    hosts = create_hosts("--replicas=2", "--no-fsync", "--link-rate=unlimited")
    hosts.start_all()
    steps = run_steps_on_host_b(hosts, 3)
    hosts.stop_all()
    hosts.run("a", "recover", "--accept-loss")
    run_in_parallel(lambda name: hosts.run(name, "up"), "bc")
    steps += run_steps_on_host_b(hosts, 600)[::-100]  # In three chunks of the archive.
    hosts.stop_all()
    start_recovered_member(hosts, "a")
    for member, name in enumerate("bc", 1):
        data_path = tmp_path / name / f"etcd/{member}/data"
        command = ("etcd", f"--member={member}") if is_supervised else ("up",)
        hosts.assert_refused(name, f"Delete {data_path} ", *command)
        shutil.rmtree(data_path)
        hosts.run(name, "up")
    assert_outcomes_are_known(hosts, steps)


def test_third_recovery_reuses_no_step_number(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=3")
    hosts.start_all()

    def recover_on(name, other_names, lost_paths):
        hosts.stop_all()
        for path in lost_paths:
            shutil.rmtree(tmp_path / path / "data")
        next_step = parse_next_step(hosts.run(name, "recover", "--accept-loss").stdout)
        if other_names:
            start_recovered_member(hosts, name)
            run_in_parallel(lambda other: hosts.run(other, "up"), other_names)
            assert hosts.run_step()[0] == next_step
        return next_step

    recover_on("a", "bc", ["b/etcd/1", "c/etcd/2"])
    second_step = recover_on("a", "b", ["b/etcd/1"])  # Host c is down, and keeps its data.
    third_step = recover_on("c", "", ["a/etcd/0", "b/etcd/1"])
    assert abs(third_step - second_step) >= 5 * 10**11


@pytest.mark.xfail(strict=True, reason="U1: only the two lost disks have the outcome")
def test_outcome_survives_the_loss_of_both_members_that_have_it(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2")
    hosts.start_all()
    hosts.run("a", "fault", "kill", "--etcd-member=0")
    steps = run_steps_on_host_b(hosts, 1)
    hosts.stop_all()
    for path in ("b/etcd/1/data", "c/etcd/2/data"):
        shutil.rmtree(tmp_path / path)
    hosts.run("a", "recover", "--accept-loss")
    run_in_parallel(lambda name: hosts.run(name, "up"), "abc")
    assert_outcomes_are_known(hosts, steps)


def test_member_that_moves_after_a_recovery_leaves_no_data(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="z=2 etcd", d="z=3")
    hosts.start_all()
    hosts.stop_all()
    for path in ("b/etcd/1/data", "c/etcd/2/data"):
        shutil.rmtree(tmp_path / path)
    hosts.run("a", "recover", "--accept-loss")
    hosts.start_all()
    for member, name in enumerate("ab"):
        hosts.run("d", "move-etcd", f"--member={member}")
        hosts.run(name, "down")
        hosts.run(name, "up")
        assert not (tmp_path / name / f"etcd/{member}").exists()


def test_member_whose_recovery_has_higher_numbers_keeps_its_data(create_hosts):
    hosts = create_hosts("--replicas=3")
    hosts.start_all()
    hosts.stop_all()
    for name in "bba":
        hosts.run(name, "recover", "--accept-loss")
    start_recovered_member(hosts, "b")
    hosts.run("b", "down")
    start_recovered_member(hosts, "a")
    hosts.assert_refused("b", "first repeat `hulmesh recover`", "up", "--timeout=20")
