"""Clusters of several hosts on loopback addresses, with one state directory a host."""

import json
import re
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection

import hulmesh
from loopback_networks import reserve_loopback_network
from python_support import (
    assert_results_equal,
    commit_with_holders,
    compute_expected,
    make_batches,
    wait_until,
)

MIN_RECOVERED_STEP = 10**12


class Hosts:
    """The hosts a, b and c of the fixture `start_host`."""

    def __init__(self, directory, start_host, run_hulmesh):
        self.directory = directory
        self._start_host = start_host
        self._run_hulmesh = run_hulmesh

    def start(self, name, *flags, **options):
        flags = ("--hidden=64", "--link-rate=50Mbit", "--allow-faults", *flags)
        return self._start_host(name, *flags, **options)

    def start_all(self, *flags):
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda name: self.start(name, *flags), "abc"))
        self.wait_until_healthy()

    def run(self, name, *arguments, **options):
        return self._run_hulmesh(*arguments, "--state-dir", self.directory / name, **options)

    def assert_refused(self, name, cause, *arguments):
        process = self.run(name, *arguments, check=False)
        assert process.returncode == 1 and cause in process.stderr, process.stderr

    def assert_times_out(self, name, cause, *arguments):
        """Repeats a command with a short timeout until it has restarted its etcd members."""

        def has_cause():
            process = self.run(name, *arguments, check=False)
            assert process.returncode == 1, process.stdout
            assert cause in process.stderr or "healthy at the timeout" in process.stderr
            return cause in process.stderr

        wait_until(has_cause)

    def get_status(self, name="a"):
        return json.loads(self.run(name, "status", "--json", check=False).stdout)

    def wait_until_healthy(self):
        wait_until(lambda: self.get_status()["problems"] == [])

    def change_address(self, name):
        """Adds 10 to the last number of the host's address in the host file."""
        path = self.directory / "hosts"
        addresses = dict(line.split() for line in path.read_text("utf-8-sig").splitlines())
        network, _, number = addresses[name].rpartition(".")
        addresses[name] = f"{network}.{int(number) + 10}"
        path.write_text("".join(f"{key} {address}\n" for key, address in addresses.items()))

    def rotate(self, names, keys):
        def rotate_host(name):
            return self.run(name, "rotate", "--credentials", self.directory / keys).stdout

        with ThreadPoolExecutor() as executor:
            return list(executor.map(rotate_host, names))

    def run_step(self, name="a", seed=0):
        ranks = [int(path.name) for path in (self.directory / name / "machines").iterdir()]
        with hulmesh.connect(self.directory / name, ranks) as client:
            batches = make_batches(client, 5, seed)
            result = client.exchange(batches)
        assert_results_equal(result, batches)
        return result.step, batches

    def run_step_with_holders(self, name, *expected_holder_sets):
        """Returns a step of a host with one rank, as in commit_with_holders, and its batches."""

        def commit_step(seed):
            step, batches = self.run_step(name, seed)
            [batch] = batches.values()
            return step, compute_expected(batch)[0], batches

        directories = [self.directory / name, *self.directory.iterdir()]
        return commit_with_holders(directories, commit_step, *expected_holder_sets)[:2]

    def assert_stored(self, step, batches):
        with hulmesh.connect(self.directory / "a") as client:
            assert_results_equal({rank: client.fetch(step, rank) for rank in batches}, batches)

    def list_accepting_members(self, keys):
        """Returns the etcd members that answer a client with the certificate of `keys`."""
        deployment = json.loads((self.directory / "a/deployment.json").read_text())
        context = ssl.create_default_context(cafile=self.directory / "a/credentials/authority.crt")
        context.load_cert_chain(
            *(self.directory / keys / f"cluster.{end}" for end in ("crt", "key"))
        )
        members = []
        for member, host in enumerate(deployment["etcd_host_indexes"]):
            address = deployment["host_ips"][host], deployment["base_port"] + 2 * member
            connection = socket.create_connection(address, 30)
            try:
                with context.wrap_socket(connection, server_hostname=address[0]) as stream:
                    stream.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                    members += [member] if b"200 OK" in stream.recv(1000) else []
            except (ssl.SSLError, ConnectionError):
                continue
        return members


class CustomHosts(Hosts):
    """The hosts of a host file of the test's own. `options` has the rest of each host's line."""

    def __init__(self, directory, run_hulmesh, options, flags):
        super().__init__(directory, None, run_hulmesh)
        self.options, self.flags = options, flags
        self.network = reserve_loopback_network()
        self.addresses = {name: f"{self.network}.{i + 1}" for i, name in enumerate(options)}
        self.write_host_file()
        self.create_credentials("keys")

    def create_credentials(self, name, *flags):
        self._run_hulmesh("credentials", "--output", self.directory / name, *flags)

    def write_host_file(self):
        lines = (f"{name} {self.addresses[name]} {text}\n" for name, text in self.options.items())
        (self.directory / "hosts").write_text("".join(lines))

    def change_address(self, name):
        number = int(self.addresses[name].rpartition(".")[2])
        self.addresses[name] = f"{self.network}.{number + 10}"
        self.write_host_file()

    def start(self, name, *flags, directory_name=None, create=True, check=True):
        """Runs the first command. A flag in `flags` replaces the cluster's flag of that name.

        A spare, which has a `directory_name`, gets no --create.
        """
        flags += ("--create",) if create and directory_name is None else ()
        merged_flags = {str(flag).partition("=")[0]: flag for flag in (*self.flags, *flags)}
        return self.run(
            *(directory_name or name, "up", *merged_flags.values(), f"--host={name}"),
            *("--host-file", self.directory / "hosts", "--credentials", self.directory / "keys"),
            check=check,
        )

    def start_all(self, *flags):
        run_in_parallel(lambda name: self.start(name, *flags), self.options)
        self.wait_until_healthy()

    def create_cluster_without(self, name):
        """Creates a cluster with a temporary directory for that host, whose own stays unused."""
        others = [
            other for other in self.options if other != name and "etcd" in self.options[other]
        ]
        self.start(name, "--create", "--no-wait", directory_name="temporary")
        run_in_parallel(lambda other: self.start(other, "--no-wait"), others)
        wait_until(lambda: self.get_status(others[0]).get("member_count") == 3)
        wait_until(
            lambda: all(
                member["is_healthy"] for member in self.get_status(others[0])["etcd_members"]
            )
        )
        self.run("temporary", "down", "--remove")
        wait_until(lambda: self.get_status(others[0]).get("member_count") == 2)

    def stop_all(self):
        run_in_parallel(lambda name: self.run(name, "down"), self.options)

    def read_deployment(self, name):
        return json.loads((self.directory / name / "deployment.json").read_text())

    def post_to_etcd(self, member, method, request):
        deployment = self.read_deployment("a")
        ip = deployment["host_ips"][deployment["etcd_host_indexes"][member]]
        address = ip, deployment["base_port"] + 2 * member
        keys = self.directory / "a/credentials"
        context = ssl.create_default_context(cafile=keys / "authority.crt")
        context.load_cert_chain(keys / "cluster.crt", keys / "cluster.key")
        with closing(HTTPSConnection(*address, timeout=30, context=context)) as connection:
            connection.request("POST", f"/v3/{method}", json.dumps(request))
            return json.load(connection.getresponse())


def parse_next_step(recovery_output):
    step = int(re.search(r"next step is (\d+)", recovery_output)[1])
    assert step >= MIN_RECOVERED_STEP
    return step


def run_in_parallel(function, items):
    with ThreadPoolExecutor(len(items)) as executor:
        return list(executor.map(function, items))
