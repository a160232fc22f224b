"""After `recover`, all etcd members continue one history."""

import re
import shutil
import signal
import subprocess
import time

from hosts_support import FIRST_RECOVERED_STEP, run_in_parallel
from python_support import wait_until


def test_new_members_get_the_last_transaction_of_the_survivor(create_hosts, tmp_path):
    hosts = create_hosts()
    hosts.start_all()
    members = hosts.get_status()["etcd_members"]
    survivor = next(member for member in members if not member["is_leader"])
    others = [member for member in members if member is not survivor]
    # A follower writes the commit index of an entry to its log only with the next entry.
    hosts.post_to_etcd(survivor["member"], "kv/put", {"key": "a2V5", "value": "a2V5"})
    for member in others:
        hosts.run(member["host"], "fault", "kill", "--etcd-member", member["member"])
    time.sleep(0.5)  # etcd writes its database every 0.1 s.
    hosts.stop_all()
    for member in others:
        shutil.rmtree(tmp_path / member["host"] / f"etcd/{member['member']}/data")
    hosts.run(survivor["host"], "recover", "--accept-loss")
    hosts.start_all()

    def read_database(member):
        response = hosts.post_to_etcd(member, "kv/range", {"key": "AA==", "range_end": "AA=="})
        return response["header"]["revision"], response["kvs"]

    wait_until(lambda: read_database(0) == read_database(1) == read_database(2))


def test_recovered_member_spares_the_commits_of_old_members(create_hosts, tmp_path):
    hosts = create_hosts("--replicas=2")
    hosts.start_all()
    hosts.stop_all()
    hosts.run("a", "recover", "--accept-loss")
    run_in_parallel(lambda name: hosts.run(name, "up"), "bc")
    step, batches = hosts.run_step("b")
    hosts.assert_refused("a", f"delete {tmp_path}/a/etcd/0/data to rejoin", "up")
    shutil.rmtree(tmp_path / "a/etcd/0/data")
    hosts.run("a", "up")
    hosts.wait_until_healthy()
    hosts.assert_stored(step, batches)
    assert hosts.run_step()[0] == step + 1


def test_killed_recovery_can_be_repeated(create_hosts, hulmesh_path, tmp_path):
    hosts = create_hosts()
    hosts.start_all()
    hosts.stop_all()
    command = [hulmesh_path, "recover", "--state-dir", tmp_path / "a", "--accept-loss"]
    with subprocess.Popen(command) as process:
        socket_path = tmp_path / "a/etcd/recovery/etcd/0/client:0"
        while not socket_path.exists() and process.poll() is None:
            time.sleep(0.001)
        process.send_signal(signal.SIGKILL)
    output = hosts.run("a", "recover", "--accept-loss").stdout
    assert int(re.search(r"next step is (\d+)", output)[1]) >= FIRST_RECOVERED_STEP


def test_status_counts_the_results_that_were_lost_before_a_recovery(create_hosts, tmp_path):
    hosts = create_hosts("--copies=1")
    hosts.start_all()
    hosts.run_step("b")
    hosts.run_step()  # Its commit makes the first one durable on the survivor.
    hosts.stop_all()
    for path in ("b/machines/1/data", "b/etcd/1/data", "c/etcd/2/data"):
        shutil.rmtree(tmp_path / path)
    hosts.run("a", "recover", "--accept-loss")
    run_in_parallel(hosts.start, "abc")
    wait_until(lambda: hosts.get_status().get("lost_result_count") is not None)
    assert hosts.get_status()["lost_result_count"] == 1
