"""A real Prometheus scrapes the exporter over TLS, and evaluates the shipped alert rules."""

import contextlib
import http.client
import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import pytest

import hulmesh
from loopback_networks import reserve_loopback_network
from python_support import (
    RECORDED_TIMEOUT_SECONDS,
    define_cluster_fixture,
    make_batches,
    wait_until,
)

RULES_PATH = Path(__file__).resolve().parents[2] / "deploy/prometheus/alerts.yml"
PROMETHEUS_PORT = 9090
COMMIT_PAUSE_SECONDS = 2

cluster = define_cluster_fixture("function", allow_faults=True)


class Prometheus:
    def __init__(self, address):
        self._address = address

    def query(self, expression):
        """Returns no series until the server is ready."""
        connection = http.client.HTTPConnection(self._address, PROMETHEUS_PORT, timeout=30)
        with contextlib.closing(connection), contextlib.suppress(ConnectionError):
            connection.request("GET", "/api/v1/query?" + urlencode({"query": expression}))
            if (response := connection.getresponse()).status == http.HTTPStatus.OK:
                return json.load(response)["data"]["result"]
        return []

    def list_alerts(self):
        series = [item["metric"] for item in self.query('ALERTS{alertstate="firing"}')]
        assert all(labels["severity"] in ("warning", "critical") for labels in series)
        return {labels.get("kind", labels["alertname"]) for labels in series}


@pytest.fixture
def prometheus(cluster, start_dashboard, run_hulmesh, tmp_path):
    """Scrapes a second target too, with a wrong token. No alert waits for its `for`."""
    address = reserve_loopback_network() + ".1"
    keys = tmp_path / "keys"
    (tmp_path / "hosts").write_text(f"exporter {address}\n")
    run_hulmesh("credentials", "--host-file", tmp_path / "hosts", "--output", keys)
    tls_flags = (f"--tls-cert={keys}/cluster.crt", f"--tls-key={keys}/cluster.key")
    url = urlsplit(start_dashboard(cluster.state_dir, f"--address={address}", *tls_flags))
    assert (url.scheme, url.hostname) == ("https", address)
    jobs = [
        {
            "job_name": name,
            "scheme": "https",
            "tls_config": {"ca_file": f"{keys}/authority.crt"},
            "authorization": {"credentials_file": f"{tmp_path}/{name}.token"},
            "static_configs": [{"targets": [url.netloc]}],
        }
        for name in ("hulmesh", "stranger")
    ]
    (tmp_path / "hulmesh.token").write_text(url.fragment)
    (tmp_path / "stranger.token").write_text("0" * len(url.fragment))
    (tmp_path / "alerts.yml").write_text(re.sub(r" *for: \w+\n", "", RULES_PATH.read_text()))
    intervals = {"scrape_interval": "1s", "evaluation_interval": "200ms"}
    config = {"global": intervals, "rule_files": ["alerts.yml"], "scrape_configs": jobs}
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    command = [
        "prometheus",
        f"--config.file={tmp_path}/prometheus.yml",
        f"--storage.tsdb.path={tmp_path}/data",
        "--log.level=warn",
        f"--web.listen-address={address}:{PROMETHEUS_PORT}",
    ]
    with subprocess.Popen(command) as process:
        try:
            yield Prometheus(address)
        finally:
            process.kill()


def test_each_shipped_alert_fires_on_its_cause(cluster, prometheus, run_hulmesh, tmp_path):
    subprocess.run(["promtool", "check", "rules", RULES_PATH], check=True)
    fired_alerts = set()

    def wait_for_alerts(*names):
        wait_until(lambda: set(names) <= prometheus.list_alerts())
        fired_alerts.update(names)

    wait_until(lambda: prometheus.query('hulmesh_up{job="hulmesh"} == 1'))
    wait_until(lambda: prometheus.query('up{job="stranger"} == 0'))
    assert not prometheus.query('hulmesh_up{job="stranger"}')
    causes = {"HulmeshStepsFail", "HulmeshTokensRefused", "HulmeshSlowSteps", "dead_machines"}
    assert prometheus.list_alerts().isdisjoint(causes)

    with cluster.connect([0]) as client, ThreadPoolExecutor() as executor:
        batches = make_batches(client, 20)
        for _ in range(20):
            client.exchange(batches)
        # Only the step's own etcd transaction is slow.
        for member in range(3):
            cluster.inject_fault("pause", etcd_member=member)
        pending_step = client.submit(batches)
        time.sleep(COMMIT_PAUSE_SECONDS)
        list(executor.map(lambda m: cluster.inject_fault("resume", etcd_member=m), range(3)))
        pending_step.result()
        wait_until(lambda: prometheus.query('hulmesh_step_seconds_bucket{le="1"} < 21'))
        wait_until(lambda: prometheus.query("hulmesh_step_seconds_count == 21"))
        wait_for_alerts("HulmeshSlowSteps")

    with cluster.connect([0], world=[0, 1]) as client, pytest.raises(hulmesh.StepFailed):
        client.exchange(batches, timeout=RECORDED_TIMEOUT_SECONDS)
    wait_for_alerts("HulmeshStepsFail")

    for command in ["drain", "undrain"] * 5 + ["drain"]:
        run_hulmesh(command, "--state-dir", cluster.state_dir, "--machines=7")
    wait_for_alerts("HulmeshMembershipFlaps", "HulmeshStillDrained")

    # The counters survive the root, which is machine 0.
    cluster.inject_fault("kill", machine=0)
    with cluster.connect([1]) as client:
        client.exchange(make_batches(client, 20), allow_refused=True)
    wait_for_alerts("HulmeshTokensRefused", "unhosted_experts", "dead_machines")
    wait_until(lambda: prometheus.query("hulmesh_step_seconds_count == 23"))

    (tmp_path / "hulmesh.token").write_text("expired")
    wait_for_alerts("HulmeshExporterDown")
    shipped_alerts = set(re.findall(r"alert: (\w+)", RULES_PATH.read_text()))
    assert shipped_alerts - fired_alerts == {"HulmeshProblem"}  # Its alerts are listed by kind.


def test_alerts_fire_for_a_non_durable_job(cluster, prometheus):
    wait_until(lambda: prometheus.query('hulmesh_up{job="hulmesh"} == 1'))
    with cluster.connect([0], durable=False) as client:
        cluster.inject_fault("kill", machine=7)
        assert client.exchange(make_batches(client, 100), allow_refused=True)[0].refused.any()
        with pytest.raises(hulmesh.StepFailed):
            client.exchange(make_batches(client, 100_000), timeout=0.001)
        wait_until(lambda: {"HulmeshStepsFail", "HulmeshTokensRefused"} <= prometheus.list_alerts())
    assert prometheus.query("hulmesh_failed_steps_total + hulmesh_refused_tokens_total == 0")
