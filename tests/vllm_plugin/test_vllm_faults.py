"""Three engines with two replicas of a small model answer as plain vLLM does, through faults."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from vllm_support import (
    EXPERT_COUNT,
    PROMPTS,
    SOURCE_DIRECTORY,
    TIMEOUT_SECONDS,
    Server,
    assert_equal_within_rounding,
    complete_prompt,
    make_environment,
    save_random_checkpoint,
    send_request,
    start_plain_server,
    wait_until,
)

import hulmesh

RANKS = (0, 1, 2)


@pytest.fixture(scope="module")
def checkpoint(tmp_path_factory):
    return save_random_checkpoint(tmp_path_factory.mktemp("checkpoint"))


@pytest.fixture(scope="module")
def servers(tmp_path_factory, checkpoint):
    directory = tmp_path_factory.mktemp("servers")
    environment = make_environment(directory)
    flags = ("--engines=3", f"--shutdown-timeout={TIMEOUT_SECONDS}")
    with Server(directory, environment, "hulmesh.vllm", checkpoint, *flags) as launcher:
        with start_plain_server(directory, environment, checkpoint) as plain:
            plain.wait_for_port()
            plain_answers = [complete_prompt(plain.get_url(), each) for each in PROMPTS]
        for rank in RANKS:
            launcher.wait_for_pid(rank)
        yield launcher, plain_answers
    assert launcher.process.returncode == 0
    assert not os.path.exists(launcher.get_state_dir())


@pytest.fixture(scope="module")
def launcher(servers):
    return servers[0]


@pytest.fixture(scope="module")
def answers(launcher):
    return [complete_prompt(launcher.get_url(), each) for each in PROMPTS]


@pytest.fixture
def send_requests(launcher, answers):
    """Returns a context manager that keeps one request in flight on each of `ranks`. Every answer
    must have the bits of `answers`. Its value waits until each rank has answered all prompts."""

    @contextlib.contextmanager
    def send_to_ranks(ranks):
        counts, is_stopped = dict.fromkeys(ranks, 0), threading.Event()

        def send_to_rank(rank):
            while not is_stopped.is_set():
                index = counts[rank] % len(PROMPTS)
                tokens, values = complete_prompt(launcher.get_url(rank), PROMPTS[index])
                assert tokens == answers[index][0]
                np.testing.assert_array_equal(values, answers[index][1])
                counts[rank] += 1

        def wait_for_answers():
            targets = {rank: count + len(PROMPTS) + 1 for rank, count in counts.items()}
            wait_until(
                lambda: (
                    any(each.done() for each in futures)
                    or all(counts[rank] >= targets[rank] for rank in ranks)
                )
            )

        with ThreadPoolExecutor() as pool:
            futures = [pool.submit(send_to_rank, rank) for rank in ranks]
            try:
                wait_for_answers()
                yield wait_for_answers
                wait_for_answers()
            finally:
                is_stopped.set()
        for future in futures:
            future.result()

    return send_to_ranks


@contextlib.contextmanager
def pause_engine(launcher, rank):
    pid = launcher.wait_for_pid(rank)
    os.killpg(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.killpg(pid, signal.SIGCONT)


def test_outputs_equal_those_of_plain_vllm_within_rounding(servers, answers):
    assert_equal_within_rounding(answers, servers[1])


def test_measurement_counts_the_tokens_of_all_engines(launcher):
    command = [sys.executable, SOURCE_DIRECTORY / "tools" / "measure_serving.py"]
    flags = ["--concurrency=4", "--requests=1", "--output-tokens=5"]
    figures = json.loads(subprocess.check_output([*command, *map(launcher.get_url, RANKS), *flags]))
    assert figures["token_count"] == 3 * 4 * 5
    assert figures["p99_between_tokens_ms"] >= figures["p50_between_tokens_ms"]


def test_no_request_fails_while_another_engine_is_paused(launcher, send_requests):
    with send_requests([0, 2]) as wait_for_answers, pause_engine(launcher, 1):
        wait_for_answers()
    with send_requests(RANKS):
        pass


def test_idle_engine_answers_probes_while_it_serves_experts(launcher, send_requests):
    with send_requests([1, 2]):
        for _ in range(30):
            send_request(launcher.get_url(0) + "/health_generate")


def test_no_request_fails_while_experts_move(launcher, send_requests):
    random = np.random.default_rng(0)
    state_dir = launcher.get_state_dir()
    with send_requests(RANKS) as wait_for_answers, hulmesh.connect(state_dir) as client:
        original = client.get_placement()
        empty_machine = [[*range(EXPERT_COUNT), *[-1] * EXPERT_COUNT, *range(EXPERT_COUNT)]]
        one_replica = [random.permutation(EXPERT_COUNT).tolist() for _ in range(2)]
        for placement in (empty_machine, one_replica, original):
            client.apply_placement(placement, timeout=TIMEOUT_SECONDS)
            assert client.get_placement() == placement
            wait_for_answers()


def test_no_request_fails_during_a_rebalance(launcher, send_requests, run_hulmesh):
    state_dir = launcher.get_state_dir()
    with send_requests(RANKS) as wait_for_answers, hulmesh.connect(state_dir) as client:
        original = client.get_placement()
        run_hulmesh("place", "--state-dir", state_dir, "--slots", 18, "--apply")
        assert client.get_placement() != original
        wait_for_answers()
        client.apply_placement(original, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("message", ["has digest=", "is truncated"])
def test_changed_checkpoint_is_not_loaded(launcher, checkpoint, send_requests, message):
    path = checkpoint / "model.safetensors"
    contents = path.read_bytes()
    start = 8 + int.from_bytes(contents[:8], "little")
    with path.open("r+b", buffering=0) as file, hulmesh.connect(launcher.get_state_dir()) as client:
        os.pwrite(file.fileno(), bytes(len(contents) - start), start)
        if message == "is truncated":
            file.truncate(0)
        try:
            with pytest.raises(hulmesh.Error, match=message):
                client.apply_placement([[*range(EXPERT_COUNT)] * 3], timeout=TIMEOUT_SECONDS)
            with send_requests(RANKS):
                pass
        finally:
            os.pwrite(file.fileno(), contents, 0)


@pytest.mark.parametrize("name", ["machines/0", "etcd/1"])
def test_no_request_fails_while_the_launcher_restarts_a_process(launcher, send_requests, name):
    pid_path = Path(launcher.get_state_dir(), name, "pid")
    with send_requests(RANKS):
        content = pid_path.read_text()
        os.kill(int(content.split()[0]), signal.SIGKILL)
        launcher.wait_for_log(f"restarting the cluster's {name}")
        wait_until(lambda: pid_path.exists() and pid_path.read_text() not in (content, ""))


def test_no_request_waits_while_etcd_is_paused(launcher, send_requests):
    pid_paths = Path(launcher.get_state_dir(), "etcd").glob("*/pid")
    pids = [int(path.read_text().split()[0]) for path in pid_paths]
    assert len(pids) == 3
    with contextlib.ExitStack() as cleanup:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            cleanup.callback(os.kill, pid, signal.SIGCONT)
        with send_requests(RANKS):
            pass


def test_no_request_fails_while_another_engine_is_killed_and_restarts(
    launcher, send_requests, checkpoint, tmp_path
):
    path = checkpoint / "model.safetensors"
    original = path.rename(checkpoint / "original")
    (save_random_checkpoint(tmp_path, seed=1) / path.name).rename(path)
    with send_requests([0, 1]) as wait_for_answers:
        os.killpg(launcher.wait_for_pid(2), signal.SIGKILL)
        launcher.wait_for_log("the checkpoint now has model_id=")  # The first restart fails.
        original.rename(path)
        wait_for_answers()
    launcher.wait_for_pid(2, start_count=2)
    # Some experts are now only on the new engine.
    with pause_engine(launcher, 1), send_requests([0, 2]):
        pass


def test_request_waits_while_its_experts_have_no_engine(launcher, answers):
    with ThreadPoolExecutor() as pool, pause_engine(launcher, 1):
        warning_count = launcher.read_log().count("repeating layer")
        with pause_engine(launcher, 2):
            future = pool.submit(complete_prompt, launcher.get_url(), PROMPTS[-1])
            wait_until(lambda: launcher.read_log().count("repeating layer") > warning_count)
            assert not future.done()
        np.testing.assert_array_equal(future.result()[1], answers[-1][1])


def test_cluster_is_repaired_while_engines_drain(tmp_path):  # CN596
    from hulmesh.vllm.__main__ import drain_engines

    engine, repair = Mock(is_ready=True), Mock()
    engine.process.poll = lambda: 0 if repair.poll_processes.called else None
    drain_engines(tmp_path / "state", [engine], TIMEOUT_SECONDS, repair)
    engine.process.terminate.assert_called_once()
    repair.poll_processes.assert_called_once()


def test_running_request_finishes_after_sigterm_for_the_launcher(launcher):
    """Stops the launcher, so it is the last test."""

    def is_running():
        lines = send_request(launcher.get_url() + "/metrics").splitlines()
        return any(
            line.startswith("vllm:num_requests_running") and line[-3:] == "1.0" for line in lines
        )

    with ThreadPoolExecutor() as pool:
        future = pool.submit(complete_prompt, launcher.get_url(), PROMPTS[0], 250)
        wait_until(lambda: is_running() or future.done())
        launcher.process.terminate()
        assert len(future.result()[0]) == 250
    assert launcher.process.wait(TIMEOUT_SECONDS) == 0
