"""`hulmesh status`, the Prometheus metrics and the dashboard's access checks on real clusters."""

import contextlib
import functools
import http.client
import json
import os
import resource
import select
import shutil
import socket
import stat
import subprocess
import threading
import time
from urllib.parse import urlsplit

import pytest

import hulmesh
from python_support import make_batches

# The links are slow enough to be the bottleneck on 2 cores.
CLUSTER_FLAGS = ("--torus", "3x3x1", "--experts", 9, "--top-k", 2, "--link-rate", "4Mbit")
IDLE_VIEWER_COUNT = 64


@pytest.fixture
def state_directory(start_cluster):
    return start_cluster(*CLUSTER_FLAGS, "--allow-faults")


@pytest.fixture
def run_command(run_hulmesh, state_directory):
    return lambda command, *flags, **options: run_hulmesh(
        command, "--state-dir", state_directory, *flags, **options
    )


def get_status(run_command, *flags):
    return json.loads(run_command("status", "--json", *flags, check=False).stdout)


def run_steps(run_command, step_count):
    run_command("bench", "--workload", "uniform", "--tokens", 200, "--steps", step_count)


def wait_for_status(run_command, is_expected, timeout=1):
    deadline = time.monotonic() + 60
    while not is_expected(status := get_status(run_command, "--timeout", timeout)):
        assert time.monotonic() < deadline, status
        time.sleep(0.1)
    return status


def get_degraded_fractions(status):
    return {
        (link["machine"], link["direction"]): link["measured_fraction"]
        for link in status["degraded_links"]
    }


def list_problems(status):
    return [problem["kind"] for problem in status["problems"]]


def send_request(url, path, **headers):
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=30)
    connection.request("GET", path, headers=headers)
    response = connection.getresponse()
    return response.status, response.read().decode()


def check_metrics(text):
    """Runs promtool on `text` and returns its samples by series."""
    process = subprocess.run(
        ["promtool", "check", "metrics"], input=text, text=True, capture_output=True
    )
    assert process.returncode == 0, process.stdout + process.stderr
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {series: float(value) for series, value in samples}


def test_full_links_are_not_listed_as_degraded(run_command):
    for _ in range(3):
        run_steps(run_command, 1)
        status = wait_for_status(run_command, lambda status: status["busiest_links"])
        assert status["degraded_links"] == []
    # A queue of more than 20 ms shows that the link was full.
    assert status["busiest_links"][0]["peak_queue_bytes"] > 10_000
    assert status["decided_step_count"] == 3
    assert status["token_count"] == 3 * 9 * 200
    assert 0 < status["estimated_ideal_seconds"] < status["recent_steps"][-1]["step_seconds"]


@pytest.mark.parametrize(
    ("flags", "expected_fractions"),
    [
        (["--fraction", 0.1], {(4, "+x"): 0.1, (5, "-x"): 0.1}),
        (["--fraction", 0.5, "--one-way"], {(4, "+x"): 0.5}),
    ],
)
def test_slowed_link_is_listed_within_two_steps_until_restored(
    run_command, flags, expected_fractions
):
    link_flags = ("--machine", 4, "--direction", "+x")
    expected = pytest.approx(expected_fractions, rel=0.2)
    run_command("fault", "slow_link", *link_flags, *flags)
    run_steps(run_command, 2)
    assert get_degraded_fractions(get_status(run_command)) == expected
    run_steps(run_command, 3)
    assert get_degraded_fractions(get_status(run_command)) == expected
    assert "4 +x to 5" in run_command("status").stdout.split("Degraded links")[1]

    run_command("fault", "restore_link", *link_flags)
    wait_for_status(run_command, lambda status: status["degraded_links"] == [])


def test_up_on_a_running_cluster_ends_link_faults(run_command):
    run_command("fault", "slow_link", "--machine=4", "--direction=+x")
    run_command("fault", "cut_link", "--machine=0", "--direction=+y")
    run_steps(run_command, 2)
    wait_for_status(run_command, lambda status: status["degraded_links"] and status["down_links"])
    run_command("up")
    wait_for_status(run_command, lambda status: status["problems"] == [])


def test_busy_time_of_a_step_stays_when_the_rate_changes_later(
    run_command, state_directory, start_dashboard
):
    url = start_dashboard(state_directory)

    def wait_for_link(is_expected):
        deadline = time.monotonic() + 60
        while True:
            _, text = send_request(
                url, "/status.json", Authorization=f"Bearer {urlsplit(url).fragment}"
            )
            link = json.loads(text)["links"][0]
            if is_expected(link):
                return link
            assert time.monotonic() < deadline, link
            time.sleep(0.1)

    run_command("fault", "slow_link", "--machine=0", "--direction=+x", "--fraction=0.5")
    run_steps(run_command, 3)
    wait_for_link(lambda link: link["measured_fraction"] < 1 and link["step_bytes"] > 0)
    run_command("fault", "restore_link", "--machine=0", "--direction=+x")
    link = wait_for_link(lambda link: link["measured_fraction"] == 1)
    assert link["busy_seconds"] == pytest.approx(link["step_bytes"] / (0.5 * 4e6 / 8), rel=0.3)


def test_status_names_dead_machine_its_expert_and_cut_link(run_command):
    run_command("fault", "kill", "--machine", 0)
    run_command("fault", "cut_link", "--machine", 4, "--direction", "+y")
    status = wait_for_status(
        run_command, lambda status: status.get("dead_machines") and status["down_links"]
    )
    assert status["dead_machines"] == status["unhosted_experts"] == [0]
    down_links = [(link["machine"], link["direction"]) for link in status["down_links"]]
    assert down_links == [(4, "+y"), (7, "-y")]
    process = run_command("status", "--check", check=False)
    assert process.returncode == 4
    for text in ("8 of 9", "machines 0 are dead", "experts 0 have no live host"):
        assert text in process.stdout
    samples = check_metrics(run_command("status", "--prometheus").stdout)
    assert samples['hulmesh_problem{kind="unhosted_experts",severity="critical"}'] == 1
    assert samples['hulmesh_problem{kind="etcd_quorum",severity="critical"}'] == 0
    assert (samples["hulmesh_unhosted_experts"], samples["hulmesh_down_links"]) == (1, 2)


def test_ideal_switch_omits_refused_tokens(run_command, tmp_path):
    path = tmp_path / "report.json"
    flags = ("--workload=uniform", "--tokens=400", "--steps=2", "--json", path)
    run_command("bench", *flags, "--fault=step=0,kind=kill,machine=4")
    step = json.loads(path.read_text())["steps"][-1]
    assert step["refused_count"] > 0
    expected = pytest.approx(step["ideal_seconds"], rel=0.12)
    wait_for_status(run_command, lambda status: status["estimated_ideal_seconds"] == expected)


def test_status_shows_etcd_members_and_the_loss_of_their_quorum(run_command):
    status = wait_for_status(run_command, lambda status: status["problems"] == [])
    run_command("status", "--check")
    assert [member["is_healthy"] for member in status["etcd_members"]] == [True] * 3
    (leader,) = (member["member"] for member in status["etcd_members"] if member["is_leader"])
    run_command("fault", "pause", "--etcd-member", leader)
    status = wait_for_status(
        run_command, lambda status: any(member["is_leader"] for member in status["etcd_members"])
    )
    assert not status["etcd_members"][leader]["is_healthy"]
    wait_for_status(run_command, lambda status: list_problems(status) == ["etcd_member"])
    run_command("fault", "kill", "--etcd-member", (leader + 1) % 3)
    assert "etcd_quorum" in list_problems(get_status(run_command, "--timeout", 1))
    assert run_command("status", "--check", "--timeout", 1, check=False).returncode in (3, 4)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as a second user")
@pytest.mark.parametrize("has_step", [False, True])
def test_member_of_client_group_sees_the_loss_of_etcds_quorum(
    start_cluster, run_hulmesh, hulmesh_path, has_step
):
    group_id = 54321
    directory = start_cluster(
        "--torus=2x2x1", "--experts=8", "--allow-faults", f"--client-group={group_id}"
    )
    directory.parent.chmod(0o711)
    program = shutil.copy(hulmesh_path, directory.parent)

    def run_as_member(command, *flags, check):
        arguments = [program, command, "--state-dir", directory, *map(str, flags)]
        options = {"user": "nobody", "group": group_id, "extra_groups": []}
        return subprocess.run(arguments, capture_output=True, check=check, **options)

    def signal_etcd_members(kind):
        for member in (0, 1):
            run_hulmesh("fault", "--state-dir", directory, kind, "--etcd-member", member)

    with hulmesh.connect(directory, [1]) as client:
        client.exchange(make_batches(client, 2))
        wait_for_status(run_as_member, lambda status: status["problems"] == [])
        signal_etcd_members("pause")
        try:
            if has_step:
                client.submit(make_batches(client, 2), timeout=300)
            time.sleep(1.5)  # An answer from etcd counts for 1 s.
            process = run_as_member("status", "--check", "--json", "--timeout=60", check=False)
        finally:
            signal_etcd_members("resume")
        assert process.returncode == 4
        assert list_problems(json.loads(process.stdout))[0] == "etcd_quorum"
    wait_for_status(run_as_member, lambda status: status["problems"] == [])


def test_host_far_from_the_root_reports_no_problem(create_hosts):
    # Machine 6 is six links from machine 0, and 1.2 s of round trip.
    hosts = create_hosts(
        "--link-latency=100ms", a="z=0-2 etcd", b="z=3-5 etcd", c="z=6-11 etcd", torus="1x1x12"
    )
    hosts.start_all()
    for name in "abc":
        wait_for_status(
            functools.partial(hosts.run, name), lambda status: status["problems"] == [], timeout=5
        )


def test_fetch_and_status_work_beside_the_maximum_of_clients(start_cluster, run_hulmesh):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    directory = start_cluster("--torus=2x1x1", "--experts=8", "--hidden=8", "--link-rate=unlimited")
    with contextlib.ExitStack() as cleanup:
        for _ in range(256):
            client = hulmesh.connect(directory, [0, 1])
            cleanup.callback(client.close, wait=False)
        result = client.exchange(make_batches(client, 3))
        assert (client.fetch(result.step, 0).output == result[0].output).all()
        run_hulmesh("status", "--state-dir", directory, "--timeout=60")
        with pytest.raises(hulmesh.Unavailable, match="maximum of 256 clients"):
            hulmesh.connect(directory, [0, 1], timeout=5)


def test_request_waits_for_a_free_connection(start_cluster, run_hulmesh):
    directory = start_cluster("--torus=1x1x1", "--experts=8")
    with contextlib.ExitStack() as cleanup:
        for _ in range(256 + 64):
            connection = cleanup.enter_context(socket.socket(socket.AF_UNIX))
            connection.connect(str(directory / "machines/0/client.sock"))
        process = run_hulmesh("status", "--state-dir", directory, "--timeout=3", check=False)
        assert "maximum of 320 connections" in process.stdout
        threading.Timer(1, connection.close).start()
        run_hulmesh("status", "--state-dir", directory, "--timeout=60")


def test_status_names_stuck_step_and_absent_workers(start_cluster, run_hulmesh):
    directory = start_cluster("--torus=2x1x1", "--experts=2", "--top-k=1", "--expert-mode=client")

    def run_command(command, *flags, **options):
        return run_hulmesh(command, "--state-dir", directory, *flags, **options)

    def run_expert(layer, expert, rows):
        return rows

    with hulmesh.connect(directory, [0], world=[0, 1], expert_fn=run_expert) as client:
        pending = client.submit(make_batches(client, 3), timeout=300)
        status = wait_for_status(run_command, lambda status: "stuck_steps" in list_problems(status))
        (job,) = status["jobs"]
        assert job["awaited_ranks"] == [1] and job["pending_seconds"] > 0 and "1" in job["awaited"]
        assert status["absent_workers"] == status["unhosted_experts"] == [1]
        assert "has been open for" in run_command("status").stdout
        pending.cancel()


def test_status_distinguishes_cluster_without_root_from_stopped_cluster(run_command):
    for machine in range(9):
        run_command("fault", "pause", "--machine", machine)
    process = run_command("status", "--timeout", 0.5, check=False)
    assert process.returncode == 3
    assert "9 nodes run on this host, but no root answered" in process.stdout

    run_command("down")
    assert get_status(run_command)["state"] == "stopped"
    assert (
        check_metrics(run_command("status", "--prometheus", check=False).stdout)["hulmesh_up"] == 0
    )


def test_status_rejects_directory_without_cluster(run_hulmesh, tmp_path):
    process = run_hulmesh("status", "--state-dir", tmp_path, check=False)
    assert process.returncode == 1
    assert str(tmp_path) in process.stderr


def test_watch_prints_one_json_document_per_line(hulmesh_path, state_directory):
    command = [hulmesh_path, "status", "--state-dir", state_directory, "--json", "--watch"]
    with subprocess.Popen([*command, "--interval", "0.05"], stdout=subprocess.PIPE) as process:
        try:
            states = [json.loads(process.stdout.readline())["state"] for _ in range(3)]
        finally:
            process.terminate()
    assert states == ["serving"] * 3


def test_metrics_endpoint_covers_all_machines_and_passes_promtool(
    run_command, state_directory, start_dashboard
):
    run_steps(run_command, 1)
    url = start_dashboard(state_directory)
    token = (state_directory / "credentials" / "dashboard.token").read_text()
    status_code, text = send_request(url, "/metrics", Authorization=f"Bearer {token}")
    assert status_code == 200
    samples = check_metrics(text)
    assert samples["hulmesh_members"] == 9
    assert samples["hulmesh_tokens_total"] == 9 * 200
    assert samples["hulmesh_step_seconds_count"] == 1
    assert sum(series.startswith("hulmesh_link_capacity_ratio{") for series in samples) == 9 * 4


def test_idle_viewers_leave_the_server_free_for_scrapes(state_directory, start_dashboard):
    url = start_dashboard(state_directory)
    parts = urlsplit(url)
    with contextlib.ExitStack() as cleanup:
        viewers = [
            cleanup.enter_context(socket.create_connection((parts.hostname, parts.port), 30))
            for _ in range(IDLE_VIEWER_COUNT)
        ]
        # Each unfinished request would occupy a thread, until the server gives it up.
        for viewer in viewers:
            viewer.sendall(b"GET /status.json HTTP/1.1\r\n")
        assert send_request(url, "/metrics", Authorization=f"Bearer {parts.fragment}")[0] == 200
        assert select.select(viewers, [], [], 0)[0] == []


def test_dashboard_requires_token_and_loopback_host(run_command, state_directory, start_dashboard):
    url = start_dashboard(state_directory)
    assert urlsplit(url).hostname == "127.0.0.1"
    token_path = state_directory / "credentials" / "dashboard.token"
    assert stat.S_IMODE(token_path.stat().st_mode) == 0o600
    authorization = f"Bearer {urlsplit(url).fragment}"
    for path in ("/status.json", "/metrics"):
        assert send_request(url, path)[0] == 401
        assert send_request(url, path, Authorization="Bearer " + "0" * 32)[0] == 401
        assert send_request(url, path, Authorization=authorization, Host="other.invalid")[0] == 403
        assert send_request(url, path, Authorization=authorization, Host="localhost:1")[0] == 200
    assert urlsplit(url).fragment not in send_request(url, "/")[1]

    process = run_command("dashboard", "--port", urlsplit(url).port, check=False, timeout=30)
    assert "choose another --port" in process.stderr


def test_dashboard_ignores_ranges_and_encodings(state_directory, start_dashboard):
    url = start_dashboard(state_directory)
    ranges = "bytes=" + ",".join(["0-"] * 20)
    for path in ("/", "/metrics"):
        expected = send_request(url, path)
        for headers in ({"Range": ranges}, {"Accept-Encoding": "br"}, {"Cookie": "a" * 20_000}):
            is_unchanged = send_request(url, path, **headers) == expected
            assert is_unchanged, (path, list(headers))


def test_dashboard_closes_connection_after_64_kib_of_headers(state_directory, start_dashboard):
    url = start_dashboard(state_directory)
    with pytest.raises(ConnectionError):
        send_request(url, "/", **{f"Header-{index}": "a" * 1000 for index in range(70)})
    assert send_request(url, "/")[0] == 200


def test_deleting_the_token_file_revokes_the_token(state_directory, start_dashboard):
    url = start_dashboard(state_directory)
    token_path = state_directory / "credentials" / "dashboard.token"

    def request_metrics(token):
        return send_request(url, "/metrics", Authorization=f"Bearer {token}")[0]

    old_token = token_path.read_text()
    assert request_metrics(old_token) == 200
    token_path.unlink()
    assert request_metrics(old_token) == 401
    new_token = token_path.read_text()
    assert stat.S_IMODE(token_path.stat().st_mode) == 0o600
    assert request_metrics(new_token) == 200
    token_path.write_text("")
    assert [request_metrics(token) for token in (new_token, "")] == [401, 401]


def test_dashboard_memory_does_not_grow_with_the_threads_that_have_answered(
    hulmesh_path, state_directory
):
    command = [hulmesh_path, "dashboard", "--state-dir", state_directory, "--port=0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            url = server.stdout.readline().split()[1]

            def measure_bytes_after_requests(request_count):
                for _ in range(request_count):
                    assert send_request(url, "/")[0] == 200
                with open(f"/proc/{server.pid}/statm") as file:
                    return int(file.read().split()[1]) * resource.getpagesize()

            initial_bytes = measure_bytes_after_requests(1)
            assert measure_bytes_after_requests(512) - initial_bytes < 32 << 20
        finally:
            server.terminate()
