"""One etcd member with a corrupt value costs only a delay."""

import base64
import time

import pytest

import hulmesh
from python_support import make_batches, wait_until


def flip_bit(hosts, key, offset):
    """Flips a bit of the key's value in member 0's database, while no node runs."""
    encoded_key = base64.b64encode(b"hulmesh/" + key).decode()
    hosts.run("a", "fault", "kill", "--machine=0")
    (entry,) = hosts.post_to_etcd(0, "kv/range", {"key": encoded_key})["kvs"]
    value = base64.b64decode(entry["value"])
    corrupt_value = bytearray(value)
    corrupt_value[offset] ^= 1
    path = hosts.directory / "a/etcd/0/data/member/snap/db"
    value, corrupt_value = value[:64], corrupt_value[:64]
    wait_until(lambda: value in path.read_bytes())
    time.sleep(0.5)  # The pages precede the record that makes them current.
    hosts.run("a", "fault", "kill", "--etcd-member=0")
    path.write_bytes(path.read_bytes().replace(value, corrupt_value))
    hosts.run("a", "fault", "restart", "--etcd-member=0")


def make_first_member_lead(hosts):
    def try_transfer():
        try:
            statuses = [hosts.post_to_etcd(i, "maintenance/status", {}) for i in range(3)]
        except OSError:
            return False
        ids = [status["header"]["member_id"] for status in statuses]
        if (leader := statuses[0].get("leader")) in ids[1:]:
            request = {"targetID": ids[0]}
            hosts.post_to_etcd(ids.index(leader), "maintenance/transfer-leadership", request)
        return leader == ids[0]

    wait_until(try_transfer)


def restart_node(hosts):
    hosts.run("a", "fault", "restart", "--machine=0")
    wait_until(lambda: hosts.get_status()["state"] == "serving")


def test_steps_survive_a_leader_with_a_corrupt_head(create_hosts):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    hosts.run_step()
    flip_bit(hosts, b"head", 44)  # In the incarnation of the writer.
    make_first_member_lead(hosts)
    restart_node(hosts)
    step, batches = hosts.run_step()
    wait_until(lambda: "key=head is corrupt" in str(hosts.get_status()["problems"]))
    hosts.run("a", "fault", "kill", "--etcd-member=0")
    restart_node(hosts)
    hosts.assert_stored(step, batches)
    assert hosts.run_step()[0] == step + 1


def test_old_outcome_comes_from_a_member_with_an_intact_archive(create_hosts, tmp_path):
    hosts = create_hosts("--no-fsync", "--link-rate=unlimited", a="z=0 etcd")
    hosts.start_all()
    with hulmesh.connect(tmp_path / "a", [0]) as client:
        batches = make_batches(client, 1)
        steps = [client.submit(batches) for _ in range(1300)]
        client.synchronize()
    flip_bit(hosts, b"archive/%020d" % 0, 4)  # In the step number of the first outcome.
    make_first_member_lead(hosts)
    restart_node(hosts)
    with hulmesh.connect(tmp_path / "a") as client:
        assert client.get_outcome(steps[0].ticket).step == 0
    wait_until(lambda: "is corrupt" in (tmp_path / "a/cluster.log").read_text())


@pytest.mark.xfail(strict=False, reason="OP28: a corrupt key looks like an absent one")
def test_steps_survive_a_leader_with_a_corrupt_key(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    step, batches = hosts.run_step()
    hosts.run("a", "fault", "kill", "--machine=0")
    time.sleep(1)  # etcd writes its database every 0.1 s.
    hosts.run("a", "fault", "kill", "--etcd-member=0")
    path = tmp_path / "a/etcd/0/data/member/snap/db"
    path.write_bytes(path.read_bytes().replace(b"hulmesh/head", b"hulmesh/heae"))
    hosts.run("a", "fault", "restart", "--etcd-member=0")
    make_first_member_lead(hosts)
    hosts.run("a", "up", "--timeout=20")
    hosts.assert_stored(step, batches)
    assert hosts.run_step()[0] == step + 1
