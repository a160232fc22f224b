"""A member's peer URL follows its host's name, once its certificate has that name."""

import socket
import ssl
import subprocess

import pytest

from hosts_support import run_in_parallel
from python_support import wait_until


@pytest.fixture
def hosts(create_hosts, hulmesh_path, tmp_path):
    """Each command gets a mount namespace in which only `names` resolves names."""
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="etcd")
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
