"""A replacement takes effect although hosts cannot read or save its record."""

import base64
import contextlib
import fcntl
import json
import shutil

import pytest

import hulmesh
from hosts_support import run_in_parallel
from python_support import make_batches, wait_until

FIVE_HOSTS = {"a": "z=0 etcd", "b": "z=1", "c": "z=2", "d": "z=3", "e": "z=4"}


def start_ring(create_hosts, **options):
    hosts = create_hosts(**FIVE_HOSTS, **options)
    hosts.start_all()

    def has_saved_records(name):
        deployment = hosts.read_deployment(name)
        return (
            [4, 1] in deployment["host_generations"]
            and deployment["etcd_cluster_id"]
            and not deployment["has_unchecked_settings"]
        )

    wait_until(lambda: all(map(has_saved_records, FIVE_HOSTS)))
    return hosts


def wait_until_member_count(hosts, member_count):
    wait_until(lambda: hosts.get_status().get("member_count") == member_count)


@contextlib.contextmanager
def block_deployment_updates(hosts, names):
    with contextlib.ExitStack() as stack:
        for name in names:
            lock_file = stack.enter_context(open(hosts.directory / name / "deployment.lock"))
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


def remove_record_checksum(hosts):
    """Leaves host d's record as version 0.3.0 writes it."""
    key = base64.b64encode(b"hulmesh/deployment/host/3").decode()
    (entry,) = hosts.post_to_etcd(0, "kv/range", {"key": key})["kvs"]
    record = json.loads(base64.b64decode(entry["value"]))
    del record["checksum"]
    value = base64.b64encode(json.dumps(record).encode()).decode()
    assert "header" in hosts.post_to_etcd(0, "kv/put", {"key": key, "value": value})
    version_key = base64.b64encode(b"hulmesh/deployment/version").decode()
    assert "header" in hosts.post_to_etcd(0, "kv/put", {"key": version_key})


def run_unavailable_step(hosts):
    """Returns the error message of a step on host d."""
    with (
        pytest.raises(hulmesh.Unavailable) as error,
        hulmesh.connect(hosts.directory / "d", [3], timeout=4) as client,
    ):
        client.exchange(make_batches(client, 5))
    return str(error.value)


@pytest.mark.parametrize(
    ("outdated_hosts", "is_old_record", "replaces_spare"),
    [
        ("de", False, False),
        ("abcde", False, False),
        ("abcde", True, False),
        ("abcde", True, True),
    ],
)
def test_replaced_host_does_not_rejoin_through_an_outdated_neighbor(
    create_hosts, outdated_hosts, is_old_record, replaces_spare
):
    hosts = start_ring(create_hosts)
    if replaces_spare:
        hosts.run("d", "down", "--remove")
        hosts.change_address("d")
        hosts.start("d")
        ips = list(hosts.addresses.values())
        wait_until(lambda: all(hosts.read_deployment(name)["host_ips"] == ips for name in "abce"))
        wait_until(lambda: not hosts.read_deployment("d")["has_unchecked_settings"])
    hosts.run("d", "down")
    wait_until_member_count(hosts, 4)
    with block_deployment_updates(hosts, outdated_hosts):
        hosts.change_address("d")
        hosts.start("d", "--no-wait", directory_name="spare")
        wait_until(lambda: not hosts.read_deployment("spare")["has_unpublished_address"])
        hosts.run("spare", "down")
        if is_old_record:
            remove_record_checksum(hosts)
        hosts.run("d", "fault", "restart", "--machine=3")
        wait_until(lambda: "accepts connections" not in run_unavailable_step(hosts))
        assert hosts.read_deployment("d")["successor_ip"] == ""
    wait_until(lambda: hosts.read_deployment("d")["successor_ip"] == hosts.addresses["d"])
    hosts.run("spare", "up")
    wait_until_member_count(hosts, 5)
    hosts.assert_stored(*hosts.run_step("spare"))


def test_spare_joins_neighbors_with_full_disks(create_hosts):
    hosts = start_ring(create_hosts, torus="1x2x5")
    paths = [hosts.directory / name / "deployment.json.staged.new" for name in "ce"]
    for path in paths:
        path.symlink_to("/dev/full")
    hosts.run("d", "down")
    previous_address = hosts.addresses["d"]
    hosts.change_address("d")
    hosts.start("d", "--timeout=60", directory_name="spare")
    hosts.wait_until_healthy()
    hosts.assert_stored(*hosts.run_step("spare"))
    assert hosts.read_deployment("c")["host_ips"][3] == previous_address
    for path in paths:
        path.unlink()
    wait_until(lambda: hosts.read_deployment("c")["host_ips"][3] == hosts.addresses["d"])


@pytest.fixture
def recovered_hosts(create_hosts):
    """Etcd is recovered from a member that has missed host d's replacement. The spare is down."""
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="z=2 etcd", d="z=3")
    hosts.start_all()
    result = hosts.run_step()
    request = {"key": "AA==", "range_end": "AA==", "count_only": True}
    wait_until(lambda: "count" in hosts.post_to_etcd(2, "kv/range", request))  # It has caught up.
    hosts.run("c", "fault", "kill", "--etcd-member=2")
    hosts.run("d", "down", "--remove")
    hosts.change_address("d")
    hosts.start("d", directory_name="spare")
    spare_ip = hosts.addresses["d"]
    wait_until(lambda: all(spare_ip in hosts.read_deployment(name)["host_ips"] for name in "abc"))
    run_in_parallel(lambda name: hosts.run(name, "down"), [*"abc", "spare"])
    for member, name in enumerate("ab"):
        shutil.rmtree(hosts.directory / f"{name}/etcd/{member}/data")
    hosts.run("c", "recover", "--accept-loss")
    hosts.run("c", "up", "--no-wait")
    wait_until(lambda: hosts.get_status("c")["etcd_members"][2]["is_healthy"])
    run_in_parallel(lambda name: hosts.run(name, "up", "--no-wait"), "ab")
    wait_until_member_count(hosts, 3)
    return hosts, result


@pytest.mark.parametrize("last_octet", [4, 24])
def test_spare_joins_after_a_recovery_that_loses_a_replacement(recovered_hosts, last_octet):
    hosts, result = recovered_hosts
    hosts.addresses["d"] = f"{hosts.network}.{last_octet}"
    hosts.write_host_file()
    hosts.start("d", "--timeout=30")
    hosts.run_step("d")
    hosts.assert_stored(*result)


@pytest.fixture
def keyless_hosts(create_hosts, tmp_path):
    """The credentials name the hosts and lack the authority's key. Host b is down."""
    hosts = create_hosts("--replicas=3", a="z=0 etcd", b="z=1 etcd", c="z=2 etcd")
    shutil.rmtree(tmp_path / "keys")
    hosts.create_credentials("keys", "--host-file", tmp_path / "hosts")
    (tmp_path / "keys/authority.key").rename(tmp_path / "authority.key")
    hosts.start_all()
    wait_until(lambda: not hosts.read_deployment("b")["has_unpublished_address"])
    hosts.run("b", "down")
    hosts.run_step()
    return hosts


def test_uncertified_spare_without_an_etcd_mark_replaces_nothing(keyless_hosts):
    hosts = keyless_hosts
    hosts.options |= {"b": "z=1", "c": "z=2"}
    hosts.change_address("b")
    process = hosts.start("b", "--timeout=20", directory_name="spare", check=False)
    assert process.returncode == 1 and "authority.key is absent" in process.stderr
    hosts.run("b", "up")
    hosts.wait_until_healthy()


def test_host_restarts_although_its_certificate_lacks_another_members_address(
    keyless_hosts, tmp_path
):
    hosts = keyless_hosts
    (tmp_path / "authority.key").rename(tmp_path / "keys/authority.key")
    hosts.change_address("b")
    hosts.start("b", directory_name="spare")
    wait_until(lambda: hosts.addresses["b"] in hosts.read_deployment("a")["host_ips"])
    hosts.run("a", "down")
    hosts.run("a", "up")
    hosts.run_step()


def test_late_host_rotates_after_a_host_with_an_unfinished_rotation_is_replaced(
    create_hosts, tmp_path
):
    hosts = create_hosts("--replicas=5", torus="1x1x5", a="z=0-2 etcd", b="z=3", c="z=4")
    hosts.start_all()
    for name in ("new_keys", "abandoned_keys"):
        hosts.create_credentials(name)
    hosts.run("b", "down")
    hosts.rotate("ac", "new_keys")
    rotation = ("rotate", "--credentials", tmp_path / "abandoned_keys", "--timeout=2")
    hosts.assert_refused("c", "after 2 s", *rotation)
    hosts.run("c", "down")
    (tmp_path / "keys").rename(tmp_path / "old_keys")
    (tmp_path / "new_keys").rename(tmp_path / "keys")
    hosts.change_address("c")
    hosts.start("c", "--no-wait", directory_name="spare")
    wait_until(lambda: hosts.get_status("spare").get("member_count") == 4)
    hosts.run("b", "rotate", "--credentials", tmp_path / "keys", "--timeout=10")
