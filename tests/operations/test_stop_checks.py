"""`down --if-safe` stops a host only on positive evidence about what remains."""

import contextlib
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from hosts_support import run_in_parallel
from python_support import make_batches, wait_until

FOUR_HOSTS = {"a": "z=0 etcd", "b": "z=1 etcd", "c": "z=2 etcd", "d": "z=3"}


def test_safe_stop_waits_until_the_copies_are_counted(create_hosts):
    hosts = create_hosts("--link-latency=100ms", **FOUR_HOSTS)
    hosts.start_all()
    hosts.run_step()
    hosts.run("a", "drain", "--host=d")
    epoch = hosts.get_status()["epoch"]
    hosts.run("d", "fault", "restart", "--machine=3")
    # The epoch that admits the machine has begun, and the counts need several more hops.
    wait_until(lambda: hosts.get_status("d").get("epoch", 0) > epoch)
    assert "stopped 1 processes" in hosts.run("d", "down", "--if-safe").stdout


def test_stalled_member_does_not_make_the_last_one_safe_to_stop(create_hosts):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="etcd")
    hosts.start_all()
    hosts.run("a", "fault", "kill", "--etcd-member=0")
    hosts.run("b", "fault", "pause", "--etcd-member=1")
    hosts.assert_refused("c", "because etcd loses its quorum", "down", "--if-safe")
    hosts.run("b", "fault", "resume", "--etcd-member=1")
    hosts.run_step()


@contextlib.contextmanager
def delay_syncs(pid, delay="300s"):
    """Blocks each `fdatasync` of the process, as a stalled disk does."""
    flags = ["--trace=fdatasync", f"--inject=fdatasync:delay_enter={delay}", "--output=/dev/null"]
    command = ["strace", "--follow-forks", f"--attach={pid}", *flags]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            if "attached" not in tracer.stderr.readline():
                pytest.skip("ptrace is not permitted")
            yield
        finally:
            tracer.kill()


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_follower_is_not_safe_to_stop_beside_a_stalled_disk(create_hosts, tmp_path):
    hosts = create_hosts(d="z=0", a="etcd", b="etcd", c="etcd")
    run_in_parallel(hosts.start, hosts.options)
    hosts.wait_until_healthy()
    members = hosts.get_status()["etcd_members"]
    stalled, stopping = [member["member"] for member in members if not member["is_leader"]][:2]
    pid_path = tmp_path / "abc"[stalled] / f"etcd/{stalled}/pid"
    with delay_syncs(int(pid_path.read_text().split()[0])):
        for _ in range(3):
            hosts.run_step("d")
        hosts.assert_refused("abc"[stopping], "its quorum", "down", "--if-safe")
        hosts.run_step("d")


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_status_names_a_follower_with_a_stalled_disk(create_hosts, tmp_path):
    hosts = create_hosts(d="z=0", a="etcd", b="etcd", c="etcd")
    run_in_parallel(hosts.start, hosts.options)
    hosts.wait_until_healthy()
    members = hosts.get_status()["etcd_members"]
    stalled = next(member["member"] for member in members if not member["is_leader"])
    pid_path = tmp_path / "abc"[stalled] / f"etcd/{stalled}/pid"
    with delay_syncs(int(pid_path.read_text().split()[0])):
        for _ in range(3):
            hosts.run_step("d")
        members = hosts.get_status("d")["etcd_members"]
        assert [member["member"] for member in members if not member["is_healthy"]] == [stalled]
    hosts.wait_until_healthy()


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_status_names_a_leader_with_a_slow_disk(create_hosts, tmp_path):
    hosts = create_hosts(d="z=0", a="etcd", b="etcd", c="etcd")
    run_in_parallel(hosts.start, hosts.options)

    def is_slow_leader_named():
        """A delay can cause an election, so each attempt finds the leader again."""
        members = hosts.get_status("d")["etcd_members"]
        leader = next((member["member"] for member in members if member["is_leader"]), 0)
        pid = int((tmp_path / "abc"[leader] / f"etcd/{leader}/pid").read_text().split()[0])
        request = {"key": "a2V5", "value": "a2V5"}
        with delay_syncs(pid, "600ms"), ThreadPoolExecutor(8) as executor:
            for _ in range(32):
                executor.submit(hosts.post_to_etcd, leader, "kv/put", request)
            errors = [hosts.get_status("d")["etcd_members"][leader]["error"] for _ in range(2)]
        return any("s for a sync" in (error or "") for error in errors)

    wait_until(is_slow_leader_named)
    hosts.wait_until_healthy()


def test_host_that_connects_the_others_is_not_safe_to_stop(create_hosts, tmp_path):
    placement_path = tmp_path / "placement.json"
    placement_path.write_text(
        json.dumps({"physical_to_logical_map": [[0, 1, 2, 3, *[-1] * 4, 4, 5, 6, 7, *[-1] * 4]]})
    )
    options = {"a": "z=0 etcd", "b": "z=1", "c": "z=2", "d": "z=3"}
    hosts = create_hosts(f"--placement={placement_path}", **options)
    hosts.start_all()
    hosts.run("b", "down", "--if-safe")
    wait_until(lambda: hosts.get_status().get("member_count") == 3)
    hosts.assert_refused("d", "connected only through this host", "down", "--if-safe")
    hosts.run_step()


def test_second_to_last_machine_is_not_safe_to_stop(create_hosts):
    hosts = create_hosts("--replicas=2", a="z=0 etcd", b="z=1 etcd", c="etcd")
    hosts.start_all()
    hosts.assert_refused("b", "one member remains, so with --copies=2", "down", "--if-safe")
    hosts.run_step()


def test_last_host_of_experts_is_not_safe_to_stop_before_workers_connect(create_hosts):
    hosts = create_hosts("--expert-mode=client", **FOUR_HOSTS)
    run_in_parallel(hosts.start, "abcd")
    hosts.assert_refused("d", "experts 6, 7 lose their last host", "down", "--if-safe")


def test_stopped_host_is_not_safe_to_remove(create_hosts):
    hosts = create_hosts("--copies=1", **FOUR_HOSTS)
    hosts.start_all()
    result = hosts.run_step("d")
    hosts.run("d", "down")
    hosts.run("d", "down", "--if-safe")
    hosts.assert_refused("d", "a result's only copy", "down", "--if-safe", "--remove")
    hosts.run("d", "up")
    hosts.assert_stored(*result)


def test_host_with_a_dead_machine_is_not_safe_to_remove(create_hosts):
    hosts = create_hosts("--replicas=2", torus="1x1x5", **(FOUR_HOSTS | {"d": "z=3-4"}))
    hosts.start_all()
    hosts.run("a", "drain", "--host=d")
    hosts.run("d", "fault", "kill", "--machine=3")
    wait_until(lambda: hosts.get_status().get("member_count") == 4)
    wait_until(lambda: hosts.get_status()["lost_result_count"] == 0)
    hosts.assert_refused("d", "only copy", "down", "--if-safe", "--remove")
    hosts.run("d", "up")
    assert "stopped 2 processes" in hosts.run("d", "down", "--if-safe", "--remove").stdout


def test_drained_host_is_safe_to_stop_although_its_rack_has_no_copies(create_hosts):
    racks = {name: f"{text} rack={name == 'd'}" for name, text in FOUR_HOSTS.items()}
    hosts = create_hosts(**racks)
    hosts.start_all()
    hosts.run("a", "drain", "--host=d")
    result = hosts.run_step()
    wait_until(lambda: hosts.get_status()["under_replicated_result_count"])
    hosts.run("d", "down", "--if-safe")
    hosts.assert_stored(*result)


def test_ranks_of_a_two_call_job_host_its_experts(create_hosts, tmp_path):
    # Each expert is on a machine of the job, and on one outside it.
    placement_path = tmp_path / "placement.json"
    placement_path.write_text(json.dumps({"physical_to_logical_map": [[*range(8), *range(8)]]}))
    options = {"c": "z=2 etcd", "a": "z=0", "b": "z=1", "d": "z=3"}
    hosts = create_hosts("--expert-mode=client", f"--placement={placement_path}", **options)
    run_in_parallel(hosts.start, "abcd")

    def run_step(client):
        handle = client.dispatch(make_batches(client, 5), label=0)
        client.combine({rank: received.x for rank, received in handle.items()}, handle)

    with (
        hulmesh.connect(tmp_path / "a", [0], world=[0, 1], model_id="model") as first_client,
        hulmesh.connect(tmp_path / "b", [1], world=[0, 1], model_id="model") as second_client,
    ):
        run_in_parallel(run_step, [first_client, second_client])
        wait_until(lambda: hosts.run("a", "status", "--check", check=False).returncode == 0)
        hosts.assert_refused("b", "experts 4, 5, 6, 7 lose their last host", "down", "--if-safe")
        second_client.close()
        wait_until(lambda: hosts.get_status()["unhosted_experts"] == [4, 5, 6, 7])
    wait_until(lambda: hosts.get_status()["unhosted_experts"] == list(range(8)))


def write_placement(directory, machine_count, host):
    """Returns the flag of a placement that has all experts on the machine `host`."""
    slots = [
        expert if machine == host else -1 for machine in range(machine_count) for expert in range(8)
    ]
    path = directory / "placement.json"
    path.write_text(json.dumps({"physical_to_logical_map": [slots]}))
    return f"--placement={path}"


def test_leader_that_connects_the_other_members_is_not_safe_to_stop(create_hosts, tmp_path):
    options = FOUR_HOSTS | {"d": "z=3-4", "e": "z=5"}
    hosts = create_hosts(write_placement(tmp_path, 6, host=5), torus="1x1x6", **options)
    hosts.start_all()
    entries = hosts.post_to_etcd(0, "cluster/member/list", {})["members"]
    entries.sort(key=lambda entry: entry["name"])
    # Members 1 and 2 go on dialing member 0, but nothing listens at their own URLs.
    for member, name in enumerate("bc", 1):
        hosts.run(name, "fault", "kill", "--machine", member)  # It would repair the URL.
        url = f"https://{hosts.network}.9:{entries[member]['peerURLs'][0].rpartition(':')[2]}"
        request = {"ID": entries[member]["ID"], "peerURLs": [url]}
        wait_until(lambda r=request: "members" in hosts.post_to_etcd(0, "cluster/member/update", r))

    def is_followed_by_all():
        members = hosts.get_status()["etcd_members"]
        for member in members[1:]:
            if member["is_leader"]:
                request = {"targetID": entries[0]["ID"]}
                hosts.post_to_etcd(member["member"], "maintenance/transfer-leadership", request)
        return members[0]["is_leader"] and all(member["is_healthy"] for member in members)

    for member, name in enumerate("bc", 1):
        wait_until(is_followed_by_all)
        hosts.run(name, "fault", "restart", "--etcd-member", member)
    wait_until(is_followed_by_all)
    wait_until(lambda: hosts.get_status().get("member_count") == 4)
    for _ in range(2):  # The first refusal leaves the leadership moved.
        hosts.assert_refused("a", "its quorum", "down", "--if-safe")
    hosts.run_step()


def test_host_that_connects_an_unfinished_drain_is_not_safe_to_stop(create_hosts, tmp_path):
    options = {"a": "z=0 etcd", "b": "z=1", "c": "z=2", "d": "z=3", "e": "z=4-5"}
    hosts = create_hosts(write_placement(tmp_path, 6, host=0), torus="1x1x6", **options)
    hosts.start_all()
    hosts.run("a", "drain", "--host=b")
    with hulmesh.connect(tmp_path / "c", [2]) as client:
        client.exchange(make_batches(client, 30_000))  # The copies are on c and d.
    hosts.run("a", "undrain", "--host=b")
    hosts.stop_all()
    # At this rate, a new copy takes minutes.
    run_in_parallel(lambda name: hosts.run(name, "up", "--link-rate=100kbit"), "acde")
    hosts.run("a", "drain", "--host=c", "--timeout=5", check=False)
    wait_until(lambda: hosts.get_status().get("drained_machines") == [2])
    hosts.assert_refused("d", "only copy", "down", "--if-safe")
    hosts.run("d", "down")
    wait_until(lambda: 2 in hosts.get_status().get("dead_machines", []))
    # Host c is cut off with the only copy, which the members read over the management network.
    wait_until(lambda: hosts.get_status().get("lost_result_count") == 0)
