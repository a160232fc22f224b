"""A cluster starts without its deferred hosts, which join while it serves."""

import json

import pytest

import hulmesh
from hosts_support import run_in_parallel
from python_support import assert_results_equal, list_expert_sets, make_batches, wait_until


def write_host_file(hosts, unknown_names):
    """Omits the addresses of `unknown_names`."""
    addresses = hosts.addresses | dict.fromkeys(unknown_names, "")
    lines = (f"{name} {addresses[name]} {text}\n" for name, text in hosts.options.items())
    (hosts.directory / "hosts").write_text("".join(lines))


def run_step(client, seed=0):
    batches = make_batches(client, 64, seed)
    result = client.exchange(batches)
    assert not result.lost_ranks
    assert_results_equal(result, batches)
    return result.step, batches


def test_deferred_hosts_join_and_get_experts(create_hosts):
    options = {"a": "z=0", "b": "z=1", "c": "z=2 deferred", "d": "z=3 deferred"}
    hosts = create_hosts("--rebalance-slots=16", "--retain-steps=65536", torus="2x1x4", **options)
    write_host_file(hosts, "cd")
    run_in_parallel(hosts.start, "ab")
    hosts.wait_until_healthy()
    assert hosts.get_status()["absent_machines"] == [4, 5, 6, 7]
    run_in_parallel(lambda name: hosts.run(name, "bench", "--tokens=5", "--steps=2"), "ab")
    assert "down" not in hosts.run("a", "links", "measure", "--seconds=0.2").stdout
    assert "needs an address" in hosts.start("c", create=False, check=False).stderr

    with hulmesh.connect(hosts.directory / "a", [0, 1]) as client:
        assert not any(list_expert_sets(client)[4:])
        stored = run_step(client)
        write_host_file(hosts, "d")
        hosts.start("c", create=False)
        run_step(client)
        assert hosts.get_status()["absent_machines"] == [6, 7]

        hosts.options["d"] = "z=3"  # With --settings, the mark may be gone.
        write_host_file(hosts, "")
        hosts.start("d", "--settings", hosts.directory / "a/cluster.json", create=False)
        wait_until(lambda: run_step(client) and all(list_expert_sets(client)[4:]))
    hosts.assert_stored(*stored)
    hosts.run_step("d")
    status = hosts.get_status("d")
    assert status["member_count"] == 8 and status["failed_step_count"] == 0

    hosts.run("c", "down")
    wait_until(lambda: "dead_machines" in {each["kind"] for each in hosts.get_status()["problems"]})
    assert hosts.get_status()["absent_machines"] == []


def test_larger_deferred_host_does_not_evict_the_cluster(create_hosts):
    hosts = create_hosts(torus="2x1x4", a="z=0", b="z=1-3 deferred")
    hosts.start("a")
    assert hosts.run("a", "up").stderr == ""
    stored = hosts.run_step()
    hosts.wait_until_healthy()
    for machine in (0, 1):
        hosts.run("a", "fault", "pause", f"--machine={machine}")
    # A candidate with a majority would record its epoch within a second.
    process = hosts.start("b", "--timeout=5", create=False, check=False)
    assert "does not serve" in process.stderr
    for machine in (0, 1):
        hosts.run("a", "fault", "resume", f"--machine={machine}")
    hosts.start("b", create=False)
    assert hosts.get_status()["member_count"] == 8
    assert "evicted" not in hosts.run("a", "events").stdout
    hosts.wait_until_healthy()  # Each result now has a copy on both hosts.
    hosts.assert_stored(*stored)


def test_host_without_a_neighboring_member_is_told_so(create_hosts):
    options = {"a": "z=0", "b": "z=1 deferred", "c": "z=2 deferred", "d": "z=3 deferred"}
    hosts = create_hosts(torus="2x1x4", **options)
    hosts.start("a")
    hosts.start("c", "--no-wait", create=False)
    wait_until(
        lambda: "a link to a member" in hosts.run("c", "up", "--timeout=1", check=False).stderr
    )
    hosts.start("b", create=False)
    wait_until(lambda: hosts.get_status()["absent_machines"] == [6, 7])


@pytest.mark.parametrize(
    ("options", "flags", "cause"),
    [
        (["", "deferred", "", "deferred"], [], "only through deferred hosts"),
        (["deferred"] * 4, [], "have 0 machines"),
        (["", "", "deferred", "deferred"], ["--min-replicas=3"], "--min-replicas=3"),
        (["", "", "", "deferred"], ["--placement"], "belong to deferred hosts"),
        (["etcd", "etcd", "", "etcd deferred"], [], "needs its etcd member"),
    ],
)
def test_invalid_deferral_is_refused(create_hosts, tmp_path, options, flags, cause):
    hosts = create_hosts(**{"abcd"[z]: f"z={z} {text}" for z, text in enumerate(options)})
    if flags == ["--placement"]:
        path = tmp_path / "placement.json"
        path.write_text(json.dumps({"physical_to_logical_map": [list(range(8))]}))
        flags = [f"--placement={path}"]
    assert cause in hosts.start("a", *flags, check=False).stderr
    assert not (tmp_path / "a/cluster.json").exists()
