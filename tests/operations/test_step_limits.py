"""`steps` and `status` name what has limited a step. Each cause takes seconds, so that no load of
the host can hide it."""

import contextlib
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from python_support import (
    combine_slot_terms,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_until,
)

DELAY_SECONDS = 2


@pytest.fixture
def read_step(run_hulmesh):
    """Returns a function that finds a step in `steps`, and checks that `status` agrees."""

    def read_from_cluster(cluster, step):
        output = run_hulmesh("steps", "--state-dir", cluster.state_dir, "--json").stdout
        (record,) = (each for each in json.loads(output) if each["step"] == step)
        (recent,) = (each for each in cluster.get_status()["recent_steps"] if each["step"] == step)
        assert (recent["limit"], recent["label"]) == (record["limit"], record["label"])
        return record

    return read_from_cluster


class DelayedExpert:
    def __init__(self):
        self.delays = []

    def __call__(self, layer, expert, rows):
        time.sleep(self.delays.pop() if self.delays else 0)
        return run_scaling_expert(layer, expert, rows)


def test_slow_link_is_named(read_step, run_hulmesh):
    with (
        start_small_cluster("3x1x1", link_rate="500kbit", hidden=1024, copies=1) as cluster,
        cluster.connect([1]) as client,
    ):
        record = read_step(cluster, client.exchange(make_batches(client, 80), label=77).step)
        assert (record["limit"], record["label"]) == ("link", 77)
        text = run_hulmesh("status", "--state-dir", cluster.state_dir).stdout
        assert "Limit      latest step" in text and "link " in record["waited_for"]


@pytest.mark.parametrize("durable", [True, False])
@pytest.mark.parametrize("rank", [0, 7])
def test_slow_worker_is_named_whether_or_not_it_is_a_rank_of_the_job(read_step, rank, durable):
    expert = DelayedExpert()
    with (
        start_small_cluster(expert_mode="client") as cluster,
        cluster.connect(range(7), expert_fn=run_scaling_expert),
        cluster.connect([7], expert_fn=expert),
        cluster.connect([rank], durable=durable) as client,
    ):
        batches = make_batches(client, 64)
        client.exchange(batches)
        expert.delays.append(DELAY_SECONDS)
        step = client.exchange(batches).step
        if durable:
            record = read_step(cluster, step)
        else:
            wait_until(lambda: cluster.get_status()["non_durable_step_count"] == 2)
            status = cluster.get_status()
            assert status["non_durable_token_count"] == 128
            assert status["non_durable_seconds"] >= DELAY_SECONDS
            record = status["non_durable_recent_step"]
        assert record["limit"] == "worker" and "rank 7," in record["waited_for"]


def test_step_that_times_out_keeps_its_label_and_tokens(run_hulmesh):
    expert = DelayedExpert()
    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        cluster.connect(expert_fn=expert) as client,
    ):
        batches = make_batches(client, 5)
        client.exchange(batches)
        expert.delays.append(2 * DELAY_SECONDS)
        with pytest.raises(hulmesh.StepFailed):
            client.exchange(batches, timeout=DELAY_SECONDS, label=9)
        output = run_hulmesh("steps", "--state-dir", cluster.state_dir, "--json").stdout
        record = json.loads(output)[-1]
        assert (record["label"], record["token_count"], record["limit"]) == (9, 10, None)
        assert cluster.get_status()["token_count"] == 10


@pytest.mark.parametrize(
    ("delayed_call", "limit"),
    [("exchange", "late_rank"), ("dispatch", "late_rank"), ("combine", "worker")],
)
def test_late_rank_is_named(read_step, delayed_call, limit):
    def run_steps(client):
        batches = make_batches(client, 32)
        for delay in (0, DELAY_SECONDS * client.ranks[0]):
            time.sleep(0 if delayed_call == "combine" else delay)
            if delayed_call == "exchange":
                result = client.exchange(batches)
            else:
                handle = client.dispatch(batches, label=0)
                time.sleep(delay if delayed_call == "combine" else 0)
                result = combine_slot_terms(client, handle)
        return result.step

    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        cluster.connect([0], world=[0, 1], expert_fn=run_scaling_expert) as first,
        cluster.connect([1], world=[0, 1], expert_fn=run_scaling_expert) as second,
        ThreadPoolExecutor() as pool,
    ):
        record = read_step(cluster, max(pool.map(run_steps, (first, second))))
        assert record["limit"] == limit and "rank 1" in record["waited_for"]


def test_first_step_blames_no_rank(read_step):
    with (
        start_small_cluster("2x1x1") as cluster,
        cluster.connect([0], world=[0, 1], model_id="model") as first,
        cluster.connect([1], world=[0, 1], model_id="model") as second,
    ):
        pending = first.submit(make_batches(first, 2))
        time.sleep(DELAY_SECONDS)
        second.exchange(make_batches(second, 2))
        assert read_step(cluster, pending.result().step)["limit"] == "job_start"


def test_slow_commit_is_named(run_hulmesh):
    with start_small_cluster("2x1x1") as cluster, cluster.connect() as client:
        batches = make_batches(client, 2)
        client.exchange(batches)
        with contextlib.ExitStack() as cleanup:
            for path in cluster.state_dir.glob("etcd/*/pid"):
                pid = int(path.read_text().split()[0])
                os.kill(pid, signal.SIGSTOP)
                cleanup.callback(os.kill, pid, signal.SIGCONT)
            pending = client.submit(batches)
            time.sleep(DELAY_SECONDS)
        pending.result()

        def read_latest_step():
            return json.loads(
                run_hulmesh("steps", "--state-dir", cluster.state_dir, "--json").stdout
            )[-1]

        # The duration of a transaction is recorded in a later one.
        wait_until(lambda: read_latest_step()["limit"] == "commit")


def test_lack_of_cpus_is_named_in_the_report(run_hulmesh, tmp_path):
    path = tmp_path / "report.json"
    flags = (
        "--torus=2x2x2",
        "--link-rate=unlimited",
        "--no-fsync",
        "--hidden=7168",
        "--tokens=400",
    )
    cpus = {min(os.sched_getaffinity(0))}
    output = run_hulmesh(
        *("bench", *flags, "--steps=3", "--optimize=0", "--json", path),
        preexec_fn=lambda: os.sched_setaffinity(0, cpus),
    ).stdout
    assert "cpu" in [step["limit"] for step in json.loads(path.read_text())["steps"]]
    assert "of the slowest step" in output
