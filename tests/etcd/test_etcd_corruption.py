"""One etcd member with a corrupt key or value costs only a delay, and is reported."""

import base64
import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest

import hulmesh
from python_support import make_batches, wait_until


def encode_base64(content):
    return base64.b64encode(content).decode()


def corrupt_database(hosts, original, replacement, member=0):
    """Replaces each occurrence of `original` in the member's database, and restarts the member."""
    path = hosts.directory / f"a/etcd/{member}/data/member/snap/db"
    wait_until(lambda: original in path.read_bytes())
    time.sleep(0.5)  # The pages precede the record that makes them current.
    hosts.run("a", "fault", "kill", f"--etcd-member={member}")
    path.write_bytes(path.read_bytes().replace(original, replacement))
    hosts.run("a", "fault", "restart", f"--etcd-member={member}")


def read_key(hosts, member, key):
    request = {"key": encode_base64(b"hulmesh/" + key)}
    return hosts.post_to_etcd(member, "kv/range", request).get("kvs", [])


def encode_varint(number):
    return (
        bytes([number])
        if number < 128
        else bytes([number & 127 | 128]) + encode_varint(number >> 7)
    )


def corrupt_head_key(hosts, is_only_latest):
    """Gives member 0 no head, or the previous one, while no node runs."""
    hosts.run("a", "fault", "kill", "--machine=0")
    (entry,) = read_key(hosts, 0, b"head")
    # In etcd's message KeyValue, these two fields follow the key.
    revisions = b"\x10%b\x18%b" % tuple(
        encode_varint(int(entry[field])) for field in ("create_revision", "mod_revision")
    )
    wait_until(
        lambda: (
            b"hulmesh/head" + revisions
            in (hosts.directory / "a/etcd/0/data/member/snap/db").read_bytes()
        )
    )
    suffix = revisions if is_only_latest else b""
    corrupt_database(hosts, b"hulmesh/head" + suffix, b"hulmesh/heae" + suffix)


def list_unhealthy_members(hosts):
    members = hosts.get_status()["etcd_members"]
    return [member["member"] for member in members if not member["is_healthy"]]


def run_reported_repair(hosts, hulmesh_path):
    wait_until(lambda: "is corrupt" in str(hosts.get_status()["problems"]))
    wait_until(lambda: list_unhealthy_members(hosts) == [0])
    (command,) = re.findall(
        "`(rm .*?)` in the state directory", str(hosts.get_status()["problems"])
    )
    environment = {**os.environ, "PATH": f"{Path(hulmesh_path).parent}:{os.environ['PATH']}"}
    subprocess.run(command, shell=True, check=True, cwd=hosts.directory / "a", env=environment)
    wait_until(lambda: list_unhealthy_members(hosts) == [])


def flip_bit(hosts, key, offset):
    """Flips a bit of the key's value in member 0's database, while no node runs."""
    hosts.run("a", "fault", "kill", "--machine=0")
    (entry,) = read_key(hosts, 0, key)
    value = base64.b64decode(entry["value"])
    corrupt_value = bytearray(value)
    corrupt_value[offset] ^= 1
    corrupt_database(hosts, value[:64], corrupt_value[:64])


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


def archive_first_step(create_hosts):
    """Returns the hosts, and the ticket of a step whose outcome is only in etcd."""
    hosts = create_hosts("--no-fsync", "--link-rate=unlimited", a="z=0 etcd")
    hosts.start_all()
    with hulmesh.connect(hosts.directory / "a", [0]) as client:
        batches = make_batches(client, 1)
        steps = [client.submit(batches) for _ in range(1300)]
        client.synchronize()
    return hosts, steps[0].ticket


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
    hosts, ticket = archive_first_step(create_hosts)
    flip_bit(hosts, b"archive/%020d" % 0, 4)  # In the step number of the first outcome.
    make_first_member_lead(hosts)
    restart_node(hosts)
    with hulmesh.connect(tmp_path / "a") as client:
        assert client.get_outcome(ticket).step == 0
    wait_until(lambda: "is corrupt" in (tmp_path / "a/cluster.log").read_text())


@pytest.mark.parametrize("is_only_latest", [False, True], ids=["absent", "previous_value"])
@pytest.mark.parametrize("restart_flags", [[], ["--wipe"]], ids=["checkpoint", "empty_disk"])
def test_steps_survive_a_leader_with_a_corrupt_key(
    create_hosts, hulmesh_path, is_only_latest, restart_flags
):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    step, batches = hosts.run_step()
    corrupt_head_key(hosts, is_only_latest)
    make_first_member_lead(hosts)
    hosts.run("a", "fault", "restart", "--machine=0", *restart_flags)
    hosts.run("a", "up", "--timeout=20")
    if not restart_flags:
        hosts.assert_stored(step, batches)
    assert hosts.run_step()[0] == step + 1
    assert read_key(hosts, 0, b"head") != read_key(hosts, 1, b"head")

    run_reported_repair(hosts, hulmesh_path)
    assert read_key(hosts, 0, b"head") == read_key(hosts, 1, b"head")
    hosts.run("a", "fault", "kill", "--etcd-member=1")
    assert hosts.run_step()[0] == step + 2


def test_node_waits_for_third_member_while_two_differ(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    step, batches = hosts.run_step()
    hosts.run("a", "fault", "kill", "--machine=0")
    hosts.run("a", "fault", "kill", "--etcd-member=2")
    # Without both parts of its checksum, the value looks like one of an early release.
    wait_until(lambda: read_key(hosts, 0, b"head"))
    value = base64.b64decode(read_key(hosts, 0, b"head")[0]["value"])
    corrupt_database(hosts, value, value[:-16] + bytes(16))
    # The node logs only its first failure in a minute, so it must find a quorum.
    wait_until(lambda: "members 0 and 1 differ" in (tmp_path / "a/etcd/0/etcd.log").read_text())
    hosts.run("a", "fault", "restart", "--machine=0")
    wait_until(lambda: "the other two differ" in (tmp_path / "a/cluster.log").read_text())
    hosts.run("a", "fault", "restart", "--etcd-member=2")
    wait_until(lambda: hosts.get_status()["state"] == "serving")
    hosts.assert_stored(step, batches)
    assert hosts.run_step()[0] == step + 1


@pytest.mark.parametrize("corrupt_key", [b"hulmesh/heae", b"hulmash/head"])
def test_root_takes_over_while_the_third_member_is_down(create_hosts, corrupt_key):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    step, batches = hosts.run_step()
    hosts.run("a", "fault", "kill", "--machine=0")
    hosts.run("a", "fault", "kill", "--etcd-member=2")
    corrupt_database(hosts, b"hulmesh/head", corrupt_key)
    restart_node(hosts)
    hosts.assert_stored(step, batches)
    assert hosts.run_step()[0] == step + 1


def test_two_members_with_the_same_corrupt_key_do_not_outvote_the_third(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    step, batches = hosts.run_step()
    hosts.run("a", "fault", "kill", "--machine=0")
    for member in (0, 1):  # As after a snapshot from one to the other.
        corrupt_database(hosts, b"hulmesh/head", b"hulmesh/heae", member)
    restart_node(hosts)
    hosts.assert_stored(step, batches)
    assert hosts.run_step()[0] == step + 1
    wait_until(lambda: list_unhealthy_members(hosts) == [0, 1])


def test_recovery_passes_no_corrupt_key_to_the_new_members(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    corrupt_database(hosts, b"hulmesh/events/", b"hulmesh/evants/")
    hosts.stop_all()
    for member in (1, 2):
        shutil.rmtree(tmp_path / f"a/etcd/{member}/data")
    hosts.run("a", "recover", "--accept-loss")
    hosts.start_all()
    hosts.run("a", "fault", "kill", "--etcd-member=2")
    restart_node(hosts)
    hosts.run_step()


def test_rotation_waits_for_a_host_whose_record_is_corrupt_in_one_member(
    create_hosts, hulmesh_path, tmp_path
):
    hosts = create_hosts(a="z=0 etcd", b="z=1")
    hosts.start_all()
    hosts.create_credentials("new_keys")
    command = ("rotate", "--credentials", tmp_path / "new_keys")
    arguments = [hulmesh_path, *command, "--state-dir", tmp_path / "a"]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as process:
        first_line = process.stdout.readline()
        process.kill()
    assert "accepts the new credentials" in first_line
    corrupt_database(hosts, b"rotation/host/0", b"rotation/host/1")  # Host b has not begun.
    make_first_member_lead(hosts)
    hosts.assert_refused("a", "it waits for 1 hosts, such as b", *command, "--timeout=8")
    assert "presents the new credentials" not in (tmp_path / "a/cluster.log").read_text()


def test_one_host_starts_beside_a_member_with_a_corrupt_log(start_cluster, run_hulmesh):
    directory = start_cluster("--torus=2x1x1", "--experts=8", "--hidden=32")
    run_hulmesh("down", "--state-dir", directory)
    (path,) = directory.glob("etcd/1/data/member/wal/*.wal")
    with path.open("r+b") as file:
        file.seek(600)
        file.write(b"\xff" * 16)
    message = run_hulmesh("up", "--state-dir", directory, check=False).stderr
    assert "rm -r etcd/1/data/member" in message and "keeps serving" in message
    with hulmesh.connect(directory, [0]) as client:
        client.exchange(make_batches(client, 5))


def test_root_takes_over_beside_a_reported_member_while_another_is_down(create_hosts):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    step, batches = hosts.run_step()
    corrupt_head_key(hosts, is_only_latest=False)
    wait_until(lambda: "is corrupt" in str(hosts.get_status()["etcd_members"]))
    make_first_member_lead(hosts)
    hosts.run("a", "fault", "kill", "--etcd-member=2")
    restart_node(hosts)
    hosts.assert_stored(step, batches)
    assert hosts.run_step()[0] == step + 1


def test_old_outcome_comes_from_members_with_its_key(create_hosts, tmp_path):
    hosts, ticket = archive_first_step(create_hosts)
    corrupt_database(hosts, b"hulmesh/archive/%020d" % 0, b"hulmesh/archivd/%020d" % 0)
    make_first_member_lead(hosts)
    assert read_key(hosts, 0, b"archive/%020d" % 0) == []
    with hulmesh.connect(tmp_path / "a") as client:
        assert client.get_outcome(ticket).step == 0


def test_new_directory_gets_the_settings_that_one_member_lacks(create_hosts, tmp_path):
    hosts = create_hosts(a="z=0 etcd", b="z=1 etcd", c="etcd", d="z=2")
    hosts.start_all("--retain-steps=300")
    hosts.run("d", "down", "--remove")
    corrupt_database(hosts, b"hulmesh/settings", b"hulmesh/settingr")
    make_first_member_lead(hosts)
    assert read_key(hosts, 0, b"settings") == []
    hosts.start("d", "--prepare-only")
    assert json.loads((tmp_path / "d/cluster.json").read_text())["retained_step_count"] == 300


@pytest.mark.parametrize("is_compacted", [False, True])
@pytest.mark.parametrize("original", [b"unread_key", b"value_without_checksum"])
def test_hashes_identify_member_with_corrupt_data_that_no_node_reads(
    create_hosts, hulmesh_path, original, is_compacted
):
    hosts = create_hosts(a="z=0 etcd")
    hosts.start_all()
    put = {"key": encode_base64(b"unread_key"), "value": encode_base64(b"value_without_checksum")}
    revision = hosts.post_to_etcd(0, "kv/put", put)["header"]["revision"]
    if is_compacted:
        hosts.post_to_etcd(0, "kv/compaction", {"revision": revision, "physical": True})
    corrupt_database(hosts, original, original.title())
    run_reported_repair(hosts, hulmesh_path)


def test_intact_members_that_restart_during_steps_are_not_reported(create_hosts, tmp_path):
    hosts = create_hosts("--no-fsync", "--link-rate=unlimited", a="z=0 etcd")
    hosts.start_all()
    with hulmesh.connect(tmp_path / "a", [0]) as client:
        batches = make_batches(client, 1)
        for member in range(3):
            # A member deletes its own mark once its hash equals that of another.
            header = hosts.post_to_etcd(member, "maintenance/status", {})["header"]
            key = b"corrupt/" + header["member_id"].encode()
            hosts.run("a", "fault", "kill", f"--etcd-member={member}")
            client.exchange(batches)
            other = (member + 1) % 3
            header = hosts.post_to_etcd(other, "kv/put", {"key": encode_base64(b"hulmesh/" + key)})[
                "header"
            ]
            hosts.post_to_etcd(other, "kv/compaction", {"revision": header["revision"]})
            hosts.run("a", "fault", "restart", f"--etcd-member={member}")

            def run_steps_and_check_mark(other=other, key=key):
                for _ in range(100):
                    client.exchange(batches)
                return not read_key(hosts, other, key)

            wait_until(run_steps_and_check_mark)
    hosts.wait_until_healthy()
    for path in [tmp_path / "a/cluster.log", *tmp_path.glob("a/etcd/*/etcd.log")]:
        assert "differ" not in path.read_text()
