"""Hosts follow their names. So does a member's peer URL, once its certificate has that name."""

import contextlib
import re
import socket
import ssl
import subprocess

import pytest

import hulmesh
from hosts_support import run_in_parallel
from python_support import make_batches, wait_until


def isolate_name_resolution(hosts, hulmesh_path, tmp_path):
    """Each command gets a mount namespace in which only `names` resolves names."""
    script = 'mount --bind "$0/names" /etc/hosts; mount --bind "$0/nss" /etc/nsswitch.conf; "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, tmp_path]
    (tmp_path / "nss").write_text("hosts: files\n")
    assign_addresses(hosts, 1)
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("needs a user namespace")

    def run_in_namespace(name, *arguments, check=True):
        command = [*prefix, hulmesh_path, *arguments, "--state-dir", tmp_path / name]
        process = subprocess.run(command, capture_output=True, text=True, timeout=300)
        assert process.returncode == 0 or not check, process.stderr
        return process

    hosts.run = run_in_namespace


@pytest.fixture
def hosts(create_hosts, hulmesh_path, tmp_path):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="etcd")
    isolate_name_resolution(hosts, hulmesh_path, tmp_path)
    hosts.start_all()
    hosts.addresses = {name: f"{name}.invalid" for name in "abc"}
    hosts.write_host_file()
    return hosts


def assign_addresses(hosts, first_number):
    lines = (f"{hosts.network}.{first_number + i} {name}.invalid\n" for i, name in enumerate("abc"))
    (hosts.directory / "names").write_text("".join(lines))


def has_named_peer_urls(hosts, member):
    members = hosts.post_to_etcd(member, "cluster/member/list", {})["members"]
    return all(".invalid:" in entry["peerURLs"][0] for entry in members)


def test_names_that_are_added_at_a_restart_survive_new_addresses(hosts):
    result = hosts.run_step()
    hosts.stop_all()
    hosts.start_all("--no-wait")
    wait_until(lambda: all(has_named_peer_urls(hosts, member) for member in range(3)))
    hosts.run_step()  # Its entries make each member's log record the commit of the URLs.
    hosts.stop_all()
    assign_addresses(hosts, 11)
    run_in_parallel(lambda name: hosts.run(name, "up"), "abc")
    hosts.wait_until_healthy()
    hosts.assert_stored(*result)


def test_running_member_presents_the_name_of_its_peer_url(hosts, tmp_path):
    hosts.start_all()
    wait_until(lambda: has_named_peer_urls(hosts, 0))
    context = ssl.create_default_context(cafile=tmp_path / "keys/authority.crt")
    context.load_cert_chain(tmp_path / "keys/cluster.crt", tmp_path / "keys/cluster.key")
    for member, name in enumerate("abc"):
        address = f"{hosts.network}.{member + 1}", 12001 + 2 * member
        connection = socket.create_connection(address, 30)
        with context.wrap_socket(connection, server_hostname=f"{name}.invalid") as stream:
            assert ("DNS", f"{name}.invalid") in stream.getpeercert()["subjectAltName"]


def test_rotation_to_credentials_without_the_key_of_the_authority_finishes(hosts, tmp_path):
    hosts.start_all()
    wait_until(lambda: has_named_peer_urls(hosts, 0))
    hosts.addresses = {name: f"{hosts.network}.{i + 1}" for i, name in enumerate("abc")}
    hosts.write_host_file()
    hosts.create_credentials("new_keys", "--host-file", tmp_path / "hosts")
    (tmp_path / "new_keys/authority.key").unlink()
    rotation = ("rotate", "--credentials", tmp_path / "new_keys", "--timeout=60")
    run_in_parallel(lambda name: hosts.run(name, *rotation), "abc")
    hosts.wait_until_healthy()
    hosts.run_step()


def test_replaced_host_stays_out_although_its_name_has_a_new_address(hosts, tmp_path):
    hosts.start_all()
    hosts.run("b", "down")
    hosts.addresses["b"] = f"{hosts.network}.9"
    hosts.write_host_file()
    hosts.start("b", directory_name="spare")
    hosts.wait_until_healthy()
    hosts.run("spare", "down")
    names = tmp_path / "names"
    names.write_text(names.read_text().replace(".2 b.", ".12 b."))
    hosts.assert_refused("b", "has been replaced by a spare", "up", "--timeout=20")
    hosts.run("spare", "up")
    hosts.run_step("spare")


@pytest.fixture
def named_hosts(create_hosts, hulmesh_path, tmp_path):
    hosts = create_hosts("--replicas=2", torus="1x2x3", a="z=0", b="z=1", c="z=2 etcd")
    return start_with_names(hosts, hulmesh_path, tmp_path)


def start_with_names(hosts, hulmesh_path, tmp_path):
    isolate_name_resolution(hosts, hulmesh_path, tmp_path)
    hosts.addresses = {name: f"{name}.invalid" for name in "abc"}
    hosts.write_host_file()
    hosts.start_all()
    wait_until(lambda: all(has_saved_records(hosts, name) for name in "abc"))
    return hosts


def has_saved_records(hosts, name):
    deployment = hosts.read_deployment(name)
    return deployment["etcd_cluster_id"] and not (
        deployment["has_unpublished_address"] or deployment["has_unchecked_settings"]
    )


def assign_address(hosts, name, number):
    path = hosts.directory / "names"
    path.write_text(re.sub(rf"\d+ {name}\.", f"{number} {name}.", path.read_text()))


def move_host_and_return(hosts, name):
    """Moves the host to a second address, stops all hosts, and restores its first address."""
    index = "abc".index(name)
    hosts.run(name, "down")
    assign_address(hosts, name, 20)
    hosts.run(name, "up")
    wait_until(lambda: has_saved_records(hosts, name))
    hosts.stop_all()
    assign_address(hosts, name, index + 1)


@contextlib.contextmanager
def restore_first_address(hosts, name, mocks_paused_node=True):
    """Moves the host and moves it back, while its port at the second address has a listener."""
    move_host_and_return(hosts, name)
    address = f"{hosts.network}.20", 12006 + 2 * "abc".index(name)
    with socket.create_server(address), socket.socket(type=socket.SOCK_DGRAM) as heartbeat_socket:
        if mocks_paused_node:
            heartbeat_socket.bind(address)
        hosts.run(name, "up", "--no-wait")  # Once etcd has a quorum, this is refused.
        run_in_parallel(lambda each: hosts.run(each, "up", "--no-wait"), set("abc") - {name})
        yield


@pytest.mark.parametrize("name", "ab")  # Host a has the first candidate for the root.
def test_other_hosts_serve_while_one_has_a_fenced_address(named_hosts, name):
    hosts = named_hosts
    with restore_first_address(hosts, name):
        wait_until(lambda: hosts.get_status("c").get("member_count") == 4)
        result = hosts.run_step("c")
        logs = "".join(path.read_text() for path in hosts.directory.glob("*/cluster.log"))
        assert f"host {name} at {hosts.network}.{'abc'.index(name) + 1} cannot be a member" in logs
    wait_until(lambda: hosts.get_status("c").get("member_count") == 6)
    hosts.run_step(name)
    hosts.assert_stored(*result)


def test_larger_side_serves_when_only_a_fenced_host_links_it_to_the_root(
    create_hosts, hulmesh_path, tmp_path
):
    flags = ("--replicas=8", "--copies=1")  # The larger side is one host.
    hosts = create_hosts(*flags, torus="1x1x8", a="z=0-1", b="z=2", c="z=3-7 etcd")
    start_with_names(hosts, hulmesh_path, tmp_path)
    with restore_first_address(hosts, "b"):
        wait_until(lambda: hosts.get_status("c").get("member_count") == 7)
        hosts.run("c", "fault", "kill", "--machine=7")
        wait_until(lambda: hosts.get_status("c").get("member_count") == 4)
        with hulmesh.connect(tmp_path / "c", [3, 4, 5, 6]) as client:
            batches = make_batches(client, 5)
            step = client.exchange(batches).step
    wait_until(lambda: hosts.get_status("a").get("member_count") == 7)
    hosts.assert_stored(step, batches)


def test_host_regains_its_address_beside_an_unrelated_listener(named_hosts):
    with restore_first_address(named_hosts, "b", mocks_paused_node=False):
        named_hosts.run("b", "up", "--timeout=60")
        named_hosts.run_step("b")


@pytest.mark.parametrize(("name", "shares_credentials"), [("c", True), ("b", True)])
def test_host_regains_its_address_beside_another_cluster(
    named_hosts, tmp_path, name, shares_credentials
):
    """OP114. Host c has an etcd member, and host b has none."""
    hosts = named_hosts
    move_host_and_return(hosts, name)
    (tmp_path / "other_hosts").write_text(f"other {hosts.network}.20\n")
    flags = ("--credentials", tmp_path / "keys") if shares_credentials else ()
    flags += ("--host=other", "--host-file", tmp_path / "other_hosts")
    hosts.run("other", "up", *hosts.flags, *flags)
    try:
        hosts.run(name, "up", "--no-wait")  # Without a quorum, its node repeats the probe.
        run_in_parallel(lambda each: hosts.run(each, "up", "--no-wait"), set("abc") - {name})
        hosts.wait_until_healthy()
        hosts.run_step(name)
    finally:
        hosts.run("other", "down", "--remove")


def test_host_with_a_full_disk_follows_the_name_of_the_etcd_host(named_hosts):
    hosts = named_hosts
    path = hosts.directory / "b/deployment.json.staged.new"
    path.symlink_to("/dev/full")
    run_in_parallel(lambda name: hosts.run(name, "down"), "ac")
    assign_address(hosts, "a", 21)
    assign_address(hosts, "c", 23)
    run_in_parallel(lambda name: hosts.run(name, "up"), "ac")
    hosts.wait_until_healthy()
    hosts.assert_stored(*hosts.run_step("b"))
    assert hosts.read_deployment("b")["host_ips"][2] == f"{hosts.network}.3"
    path.unlink()
    wait_until(lambda: hosts.read_deployment("b")["host_ips"][2] == f"{hosts.network}.23")


def test_etcd_host_regains_its_address_beside_another_cluster(named_hosts, tmp_path):
    hosts = named_hosts
    move_host_and_return(hosts, "c")
    (tmp_path / "other_hosts").write_text(f"other {hosts.network}.20\n")
    hosts.run("other", "up", *hosts.flags, "--host=other", "--host-file", tmp_path / "other_hosts")
    try:
        run_in_parallel(lambda name: hosts.run(name, "up", "--timeout=60"), "abc")
        hosts.run_step("c")
    finally:
        hosts.run("other", "down", "--remove")


def test_host_regains_its_address_beside_a_cluster_with_the_same_credentials(named_hosts, tmp_path):
    hosts = named_hosts
    move_host_and_return(hosts, "b")
    (tmp_path / "other_hosts").write_text(f"other {hosts.network}.20\n")
    flags = ("--host-file", tmp_path / "other_hosts", "--credentials", tmp_path / "keys")
    hosts.run("other", "up", *hosts.flags, "--host=other", *flags)
    run_in_parallel(lambda name: hosts.run(name, "up", "--no-wait"), "ac")
    hosts.run("b", "up", "--timeout=60")
    hosts.run_step("b")


def test_hosts_start_although_the_name_of_a_dead_one_is_gone(create_hosts, hulmesh_path, tmp_path):
    hosts = create_hosts("--replicas=3", a="z=0", b="z=1 etcd", c="z=2")
    isolate_name_resolution(hosts, hulmesh_path, tmp_path)
    hosts.addresses = {name: f"{name}.invalid" for name in "abc"}
    hosts.write_host_file()
    names = (tmp_path / "names").read_text()
    remaining_names = "".join(names.splitlines(keepends=True)[:2])
    (tmp_path / "names").write_text(remaining_names)
    assert "cannot resolve c.invalid" in hosts.start("b", check=False).stderr
    (tmp_path / "names").write_text(names)
    hosts.start_all()
    hosts.run("c", "down")
    (tmp_path / "names").write_text(remaining_names)
    for flags in ((), ("--remove",)):
        hosts.run("a", "down", *flags)
        hosts.start("a", create=False)
        hosts.run_step()
