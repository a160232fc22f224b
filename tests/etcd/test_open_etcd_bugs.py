"""Expected failures after a move of the members, or corruption."""

import base64

import pytest
from test_etcd_corruption import corrupt_database, read_key

from hosts_support import run_in_parallel
from python_support import wait_until


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="OP412")
def test_creation_starts_no_second_etcd_while_the_moved_members_are_down(create_hosts, tmp_path):
    hosts = create_hosts("--torus=2x1x3", a="z=0", b="z=1 deferred", c="z=2 deferred")
    hosts.start("a")
    for member, name in enumerate("bc", 1):
        hosts.start(name, create=False)
        hosts.run(name, "move-etcd", f"--member={member}")
    hosts.run("a", "down", "--remove")
    run_in_parallel(lambda name: hosts.run(name, "down"), "bc")
    if hosts.start("a", "--timeout=20", check=False).returncode == 0:
        cluster_ids = [hosts.read_deployment(name)["etcd_cluster_id"] for name in "ab"]
        assert cluster_ids[0] == cluster_ids[1]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="OP28")
def test_root_takes_over_beside_a_member_whose_corruption_leaves_no_checksum(create_hosts):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    hosts.run_step()
    hosts.run("a", "fault", "kill", "--machine=0")
    value = base64.b64decode(read_key(hosts, 0, b"head")[0]["value"])
    hosts.run("a", "fault", "kill", "--etcd-member=2")
    corrupt_database(hosts, value, value[:-16] + bytes(16))
    hosts.run("a", "fault", "restart", "--machine=0")
    wait_until(lambda: hosts.get_status()["state"] == "serving", timeout=10)
