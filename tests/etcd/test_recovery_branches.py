"""Members that have missed a `recover` lose no outcome, and repeat no step number."""

import os
import shutil
import signal
import time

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


def run_steps_and_kill_members(hosts, names):
    """Kills both before they store the last commit index. Returns the tickets and step numbers."""
    pid_paths = list(hosts.directory.glob(f"[{names}]/etcd/*/*pid"))
    assert len(pid_paths) == 2
    process_ids = [int(path.read_text().split()[0]) for path in pid_paths]
    steps = []
    with hulmesh.connect(hosts.directory / "b", [1]) as client:
        for _ in range(5):
            step = client.submit(make_batches(client, 1))
            steps.append((step.ticket, step.result().step))
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        client.close(wait=False)
    hosts.stop_all()
    return steps


def test_outcomes_after_the_stored_commit_index_are_copied(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2")
    hosts.start_all()
    hosts.stop_all()
    hosts.run("a", "recover", "--accept-loss")
    run_in_parallel(lambda name: hosts.run(name, "up"), "bc")
    steps = run_steps_and_kill_members(hosts, "bc")
    start_recovered_member(hosts, "a")
    for member, name in enumerate("bc", 1):
        data_path = tmp_path / name / f"etcd/{member}/data"
        hosts.assert_refused(name, f"Delete {data_path} ", "up")
        shutil.rmtree(data_path)
        hosts.run(name, "up")
    assert_outcomes_are_known(hosts, steps)


def test_last_outcome_of_the_only_returning_member_is_copied(create_hosts, tmp_path):  # ST880
    hosts = create_hosts("--replicas=2")
    hosts.start_all()
    hosts.run("a", "fault", "kill", "--etcd-member=0")
    steps = run_steps_and_kill_members(hosts, "bc")
    shutil.rmtree(tmp_path / "b/etcd/1/data")
    hosts.run("a", "recover", "--accept-loss")
    start_recovered_member(hosts, "a")
    hosts.assert_refused("c", "Delete ", "up")
    shutil.rmtree(tmp_path / "c/etcd/2/data")
    run_in_parallel(lambda name: hosts.run(name, "up"), "bc")
    assert_outcomes_are_known(hosts, steps)


@pytest.mark.parametrize(
    "source",
    [
        "latest_data",
        "replaced_member",
        pytest.param("backup", marks=pytest.mark.xfail(strict=False, reason="ST581")),
    ],
)
def test_uncommitted_outcome_of_a_deposed_leader_is_not_copied(create_hosts, tmp_path, source):
    hosts = create_hosts("--replicas=2", a="etcd", b="etcd", c="etcd", d="z=0", e="z=1")
    run_in_parallel(hosts.start, "abcde")
    statuses = [hosts.post_to_etcd(member, "maintenance/status", {}) for member in range(3)]
    member_ids = [status["header"]["member_id"] for status in statuses]
    leader = member_ids.index(statuses[0]["leader"])
    leader_name, follower_names = "abc"[leader], "abc".replace("abc"[leader], "")
    data_path = next(tmp_path.glob(f"{follower_names[0]}/etcd/*/data"))
    if source == "replaced_member":
        hosts.run(follower_names[0], "down")
        data_path.rename(tmp_path / "backup")
        hosts.run(follower_names[0], "up")
    with hulmesh.connect(tmp_path / "d", [0]) as client:
        first_step = client.submit(make_batches(client, 1))
        first_step.result()
        for path in tmp_path.glob(f"[{follower_names}]/etcd/*/*pid"):
            os.kill(int(path.read_text().split()[0]), signal.SIGKILL)
        ticket = client.submit(make_batches(client, 2)).ticket
        time.sleep(0.5)  # The leader appends the outcome, and has no quorum for it.
        client.close(wait=False)
    hosts.stop_all()
    if source == "backup":
        shutil.copytree(data_path, tmp_path / "backup")
    # A healthy member has committed an entry of a later term.
    run_in_parallel(lambda name: start_recovered_member(hosts, name), follower_names)
    hosts.stop_all()
    if source != "latest_data":
        shutil.rmtree(data_path)
        (tmp_path / "backup").rename(data_path)
    hosts.run(follower_names[0], "recover", "--accept-loss")
    start_recovered_member(hosts, follower_names[0])
    hosts.assert_refused(leader_name, "Delete ", "up")
    run_in_parallel(lambda name: hosts.run(name, "up"), "de")
    with hulmesh.connect(tmp_path / "d") as client:
        assert client.get_outcome(first_step.ticket).step == 0
        with pytest.raises(hulmesh.ResultUnreachable):
            client.get_outcome(ticket)


def test_last_outcome_of_the_recovered_member_is_copied_once_another_confirms_it(
    create_hosts, tmp_path
):
    hosts = create_hosts("--replicas=2")
    hosts.start_all()
    hosts.run("c", "fault", "kill", "--etcd-member=2")
    steps = run_steps_and_kill_members(hosts, "ab")
    hosts.run("a", "recover", "--accept-loss")
    start_recovered_member(hosts, "a")
    hosts.assert_refused("b", "Delete ", "up")
    for path in ("b/etcd/1/data", "c/etcd/2/data"):
        shutil.rmtree(tmp_path / path)
    run_in_parallel(lambda name: hosts.run(name, "up"), "bc")
    assert_outcomes_are_known(hosts, steps)


@pytest.mark.parametrize("old_host", ["restarted", "removed", "replaced"])  # OP11, OP1046, OP1058
def test_outcome_of_the_old_members_is_unreachable_until_its_import(
    create_hosts, tmp_path, old_host
):
    hosts = create_hosts("--replicas=2", a="etcd", b="etcd", c="etcd", d="z=0", e="z=1")
    run_in_parallel(hosts.start, "abcde")
    hosts.stop_all()
    hosts.run("a", "recover", "--accept-loss")
    run_in_parallel(lambda name: hosts.run(name, "up"), "bcde")
    with hulmesh.connect(tmp_path / "d", [0]) as client:
        step = client.submit(make_batches(client, 1))
        number = step.result().step
    hosts.stop_all()
    start_recovered_member(hosts, "a")
    run_in_parallel(lambda name: hosts.run(name, "up"), "de")
    with hulmesh.connect(tmp_path / "d") as client:
        with pytest.raises(hulmesh.ResultUnreachable, match="run `hulmesh up` on their hosts"):
            client.get_outcome(step.ticket)
        if old_host == "restarted":
            for name in "bc":
                hosts.assert_refused(name, "Delete ", "up")
        else:
            shutil.rmtree(tmp_path / "b/etcd/1/data")
            hosts.run("b", "up")
        if old_host == "removed":
            hosts.run("c", "down", "--if-safe", "--remove")
        if old_host == "replaced":
            hosts.change_address("c")
            hosts.start("c", directory_name="spare")
            hosts.assert_refused("c", "delete this state directory", "up")
        assert client.get_outcome(step.ticket).step == number


def test_open_step_is_unreachable_and_its_copies_stay_until_a_release(create_hosts, tmp_path):
    """OP11, ST884 and OP1041. The step's results are stored, but etcd records no outcome."""
    options = {"a": "etcd", "b": "etcd", "c": "etcd", "d": "z=0", "e": "z=1", "f": "z=2"}
    hosts = create_hosts("--replicas=3", "--copies=3", **options)
    run_in_parallel(hosts.start, options)
    with hulmesh.connect(tmp_path / "d", [0]) as client:
        batches = make_batches(client, 3)
        last_step = client.exchange(batches).step
        run_in_parallel(lambda name: hosts.run(name, "down"), "abc")
        step = client.submit(make_batches(client, 3, seed=1), timeout=300)
        step.get_outputs()
        hosts.run("a", "recover", "--accept-loss")
        hosts.run("a", "up")
        with pytest.raises(hulmesh.ResultUnreachable, match="run `hulmesh up` on their hosts"):
            step.result()
    with hulmesh.connect(tmp_path / "d") as client, pytest.raises(hulmesh.ResultUnreachable):
        client.fetch(last_step + 1, 0)
    hosts.assert_refused("d", "`hulmesh recover` has missed", "down", "--if-safe")
    hosts.run("d", "results", "release", "--all")
    wait_until(lambda: "has missed" not in hosts.run("d", "down", "--if-safe", check=False).stderr)


def test_dead_host_whose_members_a_recovery_has_removed_can_be_drained(create_hosts):  # OP1042
    hosts = create_hosts("--torus=2x1x2", "--replicas=2", "--min-replicas=2", a="z=0", b="z=1")
    hosts.start_all()
    hosts.stop_all()
    hosts.run("b", "recover", "--accept-loss")
    hosts.run("b", "up")
    hosts.run("b", "results", "release", "--all")  # Host a may have the last copy of a missed step.
    hosts.run("b", "drain", "--host=a")
    hosts.run_step("b")


@pytest.mark.xfail(reason="it races with the holders' commit records", run=False)
def test_result_of_a_missed_step_is_not_called_lost_before_the_import(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2", a="etcd", b="etcd", c="etcd", d="z=0", e="z=1")
    run_in_parallel(hosts.start, "abcde")
    process_ids = [int(path.read_text().split()[0]) for path in tmp_path.glob("*/machines/*/pid")]
    with hulmesh.connect(tmp_path / "d", [0]) as client:
        batches = make_batches(client, 3)
        client.exchange(batches)
        hosts.run("a", "down")
        step = client.exchange(batches).step
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        client.close(wait=False)
    hosts.stop_all()
    hosts.run("a", "recover", "--accept-loss")
    start_recovered_member(hosts, "a")
    run_in_parallel(lambda name: hosts.run(name, "up"), "de")
    with hulmesh.connect(tmp_path / "d") as client, pytest.raises(hulmesh.ResultLost) as error:
        client.fetch(step, 0)
    assert isinstance(error.value, hulmesh.ResultUnreachable)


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


@pytest.mark.parametrize("has_corrupt_header", [False, True])  # OP586
def test_member_that_moves_after_a_recovery_leaves_no_data(
    create_hosts, tmp_path, has_corrupt_header
):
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
    hosts.run("c", "down")
    data_path = tmp_path / "c/etcd/2/data/member"
    for path in [data_path / "snap/db", *data_path.glob("wal/*.wal")][: 1 + has_corrupt_header]:
        with open(path, "r+b") as file:
            file.write(bytes(8192))
    hosts.run("a", "move-etcd", "--member=2")
    if has_corrupt_header:  # A further recovery must not forget the move.
        hosts.stop_all()
        shutil.rmtree(tmp_path / "d/etcd/0/data")
        shutil.rmtree(tmp_path / "d/etcd/1/data")
        hosts.run("a", "recover", "--accept-loss")
        run_in_parallel(lambda name: hosts.run(name, "up"), "abd")
    hosts.run("c", "up")
    assert not (tmp_path / "c/etcd/2").exists()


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
