"""The host file may name an address that is not the source of the host's connections."""

import json
import shutil
import subprocess
import sys

import pytest

UNSHARE = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
# Connections to the secondary addresses of a subnet have its primary address as their source.
SETUP_SCRIPT = """
ip link set lo up
for number in 1 2 101 102 103; do ip address add 10.67.0.$number/24 dev lo; done
"""
MANY_ADDRESSES_SCRIPT = """
for subnet in $(seq 48); do seq -f "address add 10.96.$subnet.%g/32 dev lo" 250; done | ip -batch -
"""
ROUTE_CHANGE_SCRIPT = """
for number in 101 102 103; do
    ip route replace local 10.67.0.$number dev lo src 10.67.0.2 table local
done
"""
SOURCE_CHANGE_SCRIPT = f"""
"$@" --state-dir=a --host=a --no-wait
until [ -e a/etcd/0/identity.pem ]; do sleep 0.1; done
{ROUTE_CHANGE_SCRIPT}
for name in b c; do "$@" --state-dir=$name --host=$name --no-wait; done
timeout 20 sh -c 'until grep -q "epoch 1:" */cluster.log; do sleep 0.1; done'
"""
START_SCRIPT = """
for name in a b c; do "$@" --state-dir=$name --host=$name --no-wait; done
for name in a b c; do "$@" --state-dir=$name --host=$name --timeout=60; done
"$1" status --json --state-dir=a >status.json
"""
# Succeeds once the peer port of member 0 presents a certificate with the new source address.
CERTIFICATE_CHECK = """
import socket, ssl
context = ssl.create_default_context(cafile="keys/authority.crt")
context.load_cert_chain("keys/cluster.crt", "keys/cluster.key")
connection = socket.create_connection(("10.67.0.101", 12001), 30)
context.wrap_socket(connection, server_hostname="10.67.0.2")
"""
RUNNING_SOURCE_CHANGE_SCRIPT = f"""
{START_SCRIPT}
{ROUTE_CHANGE_SCRIPT}
timeout 30 sh -c 'until "$@"; do sleep 1; done' sh '{sys.executable}' -c '{CERTIFICATE_CHECK}'
"""


@pytest.mark.parametrize(
    "script",
    [
        pytest.param("", id="plain"),
        pytest.param(MANY_ADDRESSES_SCRIPT, id="many_addresses"),
        pytest.param(SOURCE_CHANGE_SCRIPT, id="source_change"),
        pytest.param(RUNNING_SOURCE_CHANGE_SCRIPT, id="running_source_change"),
    ],
)
def test_etcd_members_join_at_secondary_addresses(run_hulmesh, hulmesh_path, tmp_path, script):
    if not shutil.which("ip") or subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("needs iproute2 and a user namespace")
    run_hulmesh("credentials", "--output", tmp_path / "keys")
    (tmp_path / "hosts").write_text("a 10.67.0.101\nb 10.67.0.102\nc 10.67.0.103\n")
    flags = [
        "--torus=1x1x3",
        "--experts=8",
        "--hidden=32",
        "--host-file=hosts",
        "--credentials=keys",
        "--create",
    ]
    command = [
        *UNSHARE,
        "sh",
        "-ec",
        SETUP_SCRIPT + script + START_SCRIPT,
        "sh",
        hulmesh_path,
        "up",
        *flags,
    ]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stderr
    assert json.loads((tmp_path / "status.json").read_text())["member_count"] == 3
