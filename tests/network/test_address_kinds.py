"""Hosts and cables with IPv6 addresses, and cables that share a subnet."""

import json
import shutil
import subprocess
import sys

import pytest

UNSHARE = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
CLUSTER_FLAGS = "--experts=8 --top-k=2 --hidden=32 --host-file=hosts --credentials=keys --create"
STEP_SCRIPT = """
import numpy as np, hulmesh
with hulmesh.connect("a", [0]) as client:
    x = hulmesh.reference.round_to_bf16(np.ones((4, 32)))
    result = client.exchange({0: (x, np.arange(8).reshape(4, 2), np.ones((4, 2), np.float32))})
    assert np.array_equal(client.fetch(result.step, 0).output, result[0].output)
"""


@pytest.fixture
def run_in_namespace(run_hulmesh, hulmesh_path, tmp_path):
    if not shutil.which("ip") or subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("needs iproute2 and a user namespace")
    run_hulmesh("credentials", "--output", tmp_path / "keys")

    def run_with_program(script):
        path = f"export PYTHONPATH={hulmesh_path.parent.parent / 'python'}"
        command = [*UNSHARE, "sh", "-ec", f"{path}; ip link set lo up\n{script}", hulmesh_path]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)

    return run_with_program


@pytest.mark.parametrize("flags", ["", "--wiring=wiring"])
def test_cluster_on_ipv6_hosts_serves_and_rejoins(run_in_namespace, tmp_path, flags):
    (tmp_path / "hosts").write_text("a fd09::1\nb [fd09::2]\nc FD09:0:0::03\n")
    ends = [f"{machine} {direction}" for machine in range(3) for direction in ("+z", "-z")]
    lines = [f"{end} fd09::{4 + index}/64\n" for index, end in enumerate(ends)]
    (tmp_path / "wiring").write_text("".join(lines))
    (tmp_path / "step.py").write_text(STEP_SCRIPT)
    up = f'"$0" up --torus=1x1x3 {CLUSTER_FLAGS} {flags} --state-dir=$name --host=$name'
    process = run_in_namespace(f"""
for number in $(seq 9); do ip address add fd09::$number/64 dev lo nodad; done
for name in a b c; do {up} --no-wait; done
for name in a b c; do {up} --timeout=90; done
"$0" down --state-dir=c
"$0" up --state-dir=c --timeout=90
{sys.executable} step.py
"$0" status --json --state-dir=a >status.json
""")
    assert process.returncode == 0, process.stderr
    assert json.loads((tmp_path / "status.json").read_text())["member_count"] == 3


@pytest.mark.parametrize(
    ("hosts", "message"),
    [
        ("a fd09::1\nb 10.0.0.2\n", "line 2: only one of a (fd09::1) and b (10.0.0.2) has an IPv6"),
        ("a fe80::1%lo\n", "line 1: fe80::1%lo is link-local"),
        ("a ::\n", "line 1: other hosts cannot reach the address ::"),
    ],
)
def test_unusable_ipv6_address_names_its_line(run_hulmesh, tmp_path, hosts, message):
    (tmp_path / "hosts").write_text(hosts)
    arguments = ("credentials", "--host-file=hosts", "--output=keys")
    assert message in run_hulmesh(*arguments, cwd=tmp_path, check=False).stderr


def test_cables_in_one_subnet_are_refused_until_each_has_its_route(run_in_namespace, tmp_path):
    (tmp_path / "hosts").write_text("a 10.9.0.1\nb 10.9.0.2\n")
    (tmp_path / "wiring").write_text("0 +x 10.2.0.1\n1 -x 10.2.0.2\n0 -x 10.2.0.3\n1 +x 10.2.0.4\n")
    up = f'"$0" up --torus=2x1x1 {CLUSTER_FLAGS} --wiring=wiring --state-dir=a --host=a --no-wait'
    process = run_in_namespace(f"""
ip address add 10.9.0.1/24 dev lo
for number in 1 3; do
    ip link add cable$number type veth peer far$number
    ip address add 10.2.0.$number/24 dev cable$number
    ip link set cable$number up
    ip link set far$number up
done
if {up}; then exit 1; fi
ip route add 10.2.0.4 dev cable3 src 10.2.0.3
{up}
""")
    assert process.returncode == 0, process.stderr
    assert "`ip route add 10.2.0.4 dev cable3 src 10.2.0.3`" in process.stderr
