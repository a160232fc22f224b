"""`hulmesh configure` changes settings while the cluster serves."""

import json
import shutil
import time

import pytest

import hulmesh
from hosts_support import run_in_parallel
from python_support import (
    assert_results_equal,
    define_cluster_fixture,
    list_expert_sets,
    make_batch,
    make_batches,
    start_small_cluster,
    wait_until,
)

cluster = define_cluster_fixture("module")


def parse_settings(process):
    return dict(line.split() for line in process.stdout.splitlines())


@pytest.fixture
def configure(run_hulmesh):
    def run_configure(cluster, *flags, **options):
        return run_hulmesh("configure", "--state-dir", cluster.state_dir, *flags, **options)

    return run_configure


@pytest.mark.parametrize(
    ("flag", "cause"),
    [
        ("--link-rate=fast", "--link-rate='fast'"),
        ("--link-rate=10kbit", "below 1Mbit"),
        ("--rebalance-slots=3", "each of 16 experts"),
        ("--rebalance-slots=1.5", "not a 32-bit integer"),
        ("--retain-steps=-1", "outside [0, 65536]"),
        ("--copies=3", "--copies"),
    ],
)
def test_invalid_value_changes_nothing(cluster, configure, flag, cause):
    settings = parse_settings(configure(cluster))
    process = configure(cluster, "--retain-unclaimed=2h", flag, check=False)
    assert process.returncode != 0 and cause in process.stderr
    assert parse_settings(configure(cluster)) == settings


def test_retention_changes_at_once(configure):
    with start_small_cluster(retain_steps=2) as cluster, cluster.connect([0]) as client:
        configure(cluster, "--retain-steps=20")
        batches = make_batches(client, 5)
        steps = [client.exchange(batches).step for _ in range(10)]
        assert_results_equal({0: client.fetch(steps[0], 0)}, batches)
        configure(cluster, "--retain-steps=1")

        def has_expired():
            try:
                client.fetch(steps[0], 0)
            except hulmesh.ResultExpired:
                return True
            return False

        wait_until(has_expired)


def test_rebalancer_starts_shrinks_and_stops(configure):
    with start_small_cluster(hidden=512, layers=1) as cluster, cluster.connect([0, 7]) as client:
        with cluster.connect([1], fixed_placement=True):
            process = configure(cluster, "--rebalance-slots=24", check=False)
            assert process.returncode == 1 and "assumes a fixed placement" in process.stderr
        wait_until(lambda: configure(cluster, "--rebalance-slots=24", check=False).returncode == 0)
        with pytest.raises(hulmesh.Error, match="--rebalance-slots 24"):
            cluster.connect([1], fixed_placement=True)
        batches = make_batches(client, 500)
        for _, topk_idx, _ in batches.values():
            topk_idx[:, 0], topk_idx[:, 1:] = 5, topk_idx[:, 1:] % 5

        def count_replicas_after_step():
            assert_results_equal(client.exchange(batches), batches)
            return sum(map(len, list_expert_sets(client)))

        wait_until(lambda: count_replicas_after_step() > 16)
        configure(cluster, "--rebalance-slots=16")
        wait_until(lambda: count_replicas_after_step() == 16)
        configure(cluster, "--rebalance-slots=0")
        cluster.connect([1], fixed_placement=True).close()


@pytest.mark.parametrize("data_threads", [1, 2])
def test_link_rate_limits_links_without_an_epoch(configure, data_threads):
    flags = {"hidden": 4096, "data_threads": data_threads, "compression": "off"}
    with start_small_cluster("2x1x1", **flags) as cluster, cluster.connect([0]) as client:
        x, topk_idx, topk_weights = make_batch(client.settings, 128)
        topk_idx[:] = sorted(list_expert_sets(client)[1])[:4]
        batches, epoch = {0: (x, topk_idx, topk_weights)}, cluster.get_status()["epoch"]
        for rate in ("1Gbit", "unlimited", "8Mbit"):
            configure(cluster, f"--link-rate={rate}")
            start_time = time.monotonic()
            result = client.exchange(batches)
            seconds = time.monotonic() - start_time
            assert_results_equal(result, batches)
        assert seconds > 0.9 * x.nbytes / 2e6  # The two machines share two links.
        status = cluster.get_status()
        assert (status["link_rate"], status["epoch"]) == ("8Mbit", epoch)
        assert status["degraded_links"] == []


def test_change_reaches_a_stopped_host_and_survives_restarts(create_hosts):
    hosts = create_hosts("--link-rate=50Mbit", "--retain-steps=2")
    hosts.start_all()
    hosts.run("c", "down")
    settings = parse_settings(hosts.run("b", "configure", "--link-rate=1Gbit", "--retain-steps=50"))
    assert (settings["--link-rate"], settings["--retain-steps"]) == ("1Gbit", "50")
    assert "--retain-steps is now 50" in hosts.run("a", "events").stdout
    assert "--link-rate stays 1Gbit" in hosts.start("c").stderr  # Its first command.
    stored = hosts.run_step("c")

    def restart_hosts(*flags):
        hosts.stop_all()
        run_in_parallel(lambda name: hosts.run(name, "up", *flags), "abc")
        hosts.wait_until_healthy()
        return parse_settings(hosts.run("c", "configure"))

    assert restart_hosts() == settings
    for _ in range(10):
        hosts.run_step()
    hosts.assert_stored(*stored)
    assert restart_hosts("--link-rate=20Mbit") == settings | {"--link-rate": "20Mbit"}
    assert restart_hosts("--link-rate=50Mbit") == settings | {"--link-rate": "50Mbit"}


def test_only_a_flag_lowers_a_configured_retention(configure, run_hulmesh, tmp_path):
    with start_small_cluster("2x1x1", retain_steps=4) as cluster:

        def restart_cluster(*flags):
            run_hulmesh("down", "--state-dir", cluster.state_dir)
            run_hulmesh("up", "--state-dir", cluster.state_dir, *flags)

        def get_retention():
            settings = parse_settings(configure(cluster))
            return settings["--retain-steps"], settings["--retain-unclaimed"]

        old_file = shutil.copy(cluster.state_dir / "cluster.json", tmp_path)
        restart_cluster("--retain-steps=2", "--retain-unclaimed=10m")
        configure(cluster, "--retain-steps=100", "--retain-unclaimed=never")
        with cluster.connect([0]) as client:
            batches = make_batches(client, 5)
            steps = [client.exchange(batches).step for _ in range(10)]
        restart_cluster("--settings", old_file)
        with cluster.connect([0]) as client:
            client.exchange(batches)
            assert_results_equal({0: client.fetch(steps[0], 0)}, batches)
        assert get_retention() == ("100", "never")

        restart_cluster("--retain-steps=3")
        wait_until(lambda: get_retention() == ("3", "never"))
        with cluster.connect([0]) as client, pytest.raises(hulmesh.ResultExpired):
            client.exchange(batches)
            client.fetch(steps[0], 0)


def test_host_joins_with_the_flag_of_a_configured_value(create_hosts):
    hosts = create_hosts()
    hosts.start_all()
    hosts.run("a", "configure", "--retain-steps=64")
    hosts.run("b", "down")
    hosts.run("b", "up", "--retain-steps=64", "--timeout=30")
    hosts.wait_until_healthy()
    hosts.run("b", "up", "--retain-steps=64")
    assert parse_settings(hosts.run("b", "configure"))["--retain-steps"] == "64"


def test_flag_of_the_configured_retention_does_not_apply_a_lower_file(create_hosts, tmp_path):
    hosts = create_hosts("--retain-steps=8")
    hosts.start_all()
    hosts.run("a", "configure", "--retain-steps=64")
    settings = json.loads((hosts.directory / "a/cluster.json").read_text())
    (tmp_path / "old.json").write_text(json.dumps(settings | {"retained_step_count": 20}))
    hosts.stop_all()
    for name in "abc":
        hosts.run(name, "up", "--settings", tmp_path / "old.json", "--no-wait")
    hosts.wait_until_healthy()
    for name, flags in (("a", ["--retain-steps=64"]), ("b", []), ("c", [])):
        hosts.run(name, "down")
        hosts.run(name, "up", *flags)
        hosts.wait_until_healthy()
    hosts.run_step("a")
    assert parse_settings(hosts.run("a", "configure"))["--retain-steps"] == "64"


def test_hosts_restart_in_turn_with_the_flag_of_a_configured_value(create_hosts):
    options = {name: f"z={index} etcd" for index, name in enumerate("abc")}
    hosts = create_hosts(**options, d="z=3", e="z=4")
    hosts.start_all()
    hosts.run("a", "configure", "--retain-steps=64")
    hosts.stop_all()
    for name in "abcde":
        hosts.run(name, "up", "--retain-steps=64", "--no-wait")
    hosts.wait_until_healthy()
