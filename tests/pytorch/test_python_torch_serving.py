"""A process of a parallelized model serves until the others have finished or died."""

import contextlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import hulmesh
from python_support import run_script, wait_for_member_count, wait_until
from transformers_support import (
    assert_logits_are_close,
    compute_logits,
    create_model,
    parallelize_rank,
    start_model_cluster,
)

REPLICATED_ROW = [*range(8)] * 3
SPREAD_ROW = [*range(8), -1]


def start_models(cluster, ranks, rank_count, **options):
    models = {rank: create_model() for rank in ranks}

    def start_rank(rank):
        return parallelize_rank(models[rank], cluster, rank, rank_count, **options)

    with ThreadPoolExecutor(len(models)) as pool:
        return list(pool.map(start_rank, ranks))


def start_closing(model, exception=None):
    """Returns a function that waits for `close`, and returns whether it has returned."""
    errors = []

    def close_model():
        try:
            with contextlib.suppress(SystemExit), model.expert_parallelism:
                if exception is not None:
                    raise exception
        except Exception as error:
            errors.append(error)

    def wait_for_close(timeout=60):
        thread.join(timeout)
        assert not errors
        return not thread.is_alive()

    thread = threading.Thread(target=close_model, daemon=True)
    thread.start()
    return wait_for_close


def wait_for_pending_step(cluster):
    """The root's own rank must have submitted it."""
    wait_until(lambda: cluster.get_status()["pending_step_count"] > 0)


def try_logits(model):
    try:
        return [compute_logits(model)]
    except hulmesh.Error:
        return None


@pytest.mark.parametrize(("rank_count", "machine"), [(3, 0), (3, 2), (2, 0), (2, 1)])
def test_serving_outlasts_the_restart_of_a_machine(rank_count, machine):
    """The last rank generates, and the others only serve."""
    with start_model_cluster(rank_count, SPREAD_ROW[: 6 + rank_count]) as cluster:
        *servers, model = start_models(cluster, range(rank_count), rank_count)
        waits = [start_closing(each) for each in servers]
        wait_for_pending_step(cluster)
        cluster.inject_fault("kill", machine=machine)
        wait_for_member_count(cluster, rank_count - 1)
        assert not any(wait_for_close(0.5) for wait_for_close in waits)
        cluster.inject_fault("restart", machine=machine)
        wait_for_member_count(cluster, rank_count)
        (logits,) = wait_until(lambda: try_logits(model))
        assert_logits_are_close(logits, compute_logits(create_model()))
        assert not any(wait_for_close(0.5) for wait_for_close in waits)
        waits.append(start_closing(model))
        assert all(wait_for_close() for wait_for_close in waits)


def test_successful_exit_in_a_with_block_serves_on_and_a_failing_one_does_not():
    with start_model_cluster() as cluster:
        server, model = start_models(cluster, range(2), 2)
        wait_for_server = start_closing(server, SystemExit(0))
        assert not wait_for_server(1)
        assert_logits_are_close(compute_logits(model), compute_logits(create_model()))
        assert start_closing(model)() and wait_for_server()
        server, model = start_models(cluster, range(2), 2)
        assert start_closing(server, SystemExit(1))()
        model.expert_parallelism.close(wait=False)


def test_successful_exit_in_the_with_block_of_a_client_waits_for_its_steps():
    with start_model_cluster() as cluster, cluster.connect([1], world=range(2)) as peer:
        timer = threading.Timer(1, peer.submit, [{}])
        with contextlib.suppress(SystemExit), cluster.connect([0], world=range(2)) as client:
            step = client.submit({})
            timer.start()
            raise SystemExit(0)
        timer.join()
        assert step.result().lost_ranks == []


def test_all_processes_exit_although_a_machine_stays_dead():
    with start_model_cluster(3, REPLICATED_ROW) as cluster:
        models = start_models(cluster, range(3), 3, timeout=8)
        cluster.inject_fault("kill", machine=1)
        assert all(wait_for_close() for wait_for_close in [*map(start_closing, models)])


def test_processes_exit_although_one_has_never_connected():
    with start_model_cluster(3, REPLICATED_ROW) as cluster:
        models = start_models(cluster, range(2), 3, timeout=8)
        wait_for_first = start_closing(models[0])
        wait_until(lambda: any(job["lost_ranks"] == [2] for job in cluster.get_status()["jobs"]))
        assert_logits_are_close(compute_logits(models[1]), compute_logits(create_model()))
        assert not wait_for_first(0.5)
        assert start_closing(models[1])() and wait_for_first()


def test_restarted_process_generates_while_another_only_serves():
    with start_model_cluster(2, REPLICATED_ROW[:16]) as cluster:
        server, model = start_models(cluster, range(2), 2)
        expected = compute_logits(model)
        model.expert_parallelism.close(wait=False)
        (model,) = start_models(cluster, [1], 2)
        wait_for_server = start_closing(server)
        wait_until(lambda: cluster.get_status()["failed_step_count"] > 0)
        for _ in range(3):
            assert_logits_are_close(compute_logits(model), expected)
        assert not wait_for_server(0.5)
        assert start_closing(model)() and wait_for_server()


def test_start_outlasts_an_outage_of_the_cluster():
    with start_model_cluster() as cluster, ThreadPoolExecutor() as pool:
        first = pool.submit(parallelize_rank, create_model(), cluster, 0)
        wait_until(lambda: any(job["awaited_ranks"] for job in cluster.get_status()["jobs"]))
        for machine in range(2):
            cluster.inject_fault("kill", machine=machine)
        time.sleep(1)
        for machine in range(2):
            cluster.inject_fault("restart", machine=machine)
        models = [parallelize_rank(create_model(), cluster, 1), first.result()]
        (logits,) = wait_until(lambda: try_logits(models[1]))
        assert_logits_are_close(logits, compute_logits(create_model()))
        assert all(wait_for_close() for wait_for_close in [*map(start_closing, models)])


def test_start_begins_during_an_outage_of_the_cluster():
    with start_model_cluster() as cluster, ThreadPoolExecutor() as pool:
        for machine in range(2):
            cluster.inject_fault("kill", machine=machine)
        starts = [pool.submit(parallelize_rank, create_model(), cluster, rank) for rank in range(2)]
        time.sleep(2)
        for machine in range(2):
            cluster.inject_fault("restart", machine=machine)
        models = [start.result() for start in starts]
        (logits,) = wait_until(lambda: try_logits(models[1]))
        assert_logits_are_close(logits, compute_logits(create_model()))
        assert all(wait_for_close() for wait_for_close in [*map(start_closing, models)])


def test_start_waits_for_the_machine_of_its_process():
    with start_model_cluster(3, SPREAD_ROW) as cluster, ThreadPoolExecutor() as pool:
        cluster.inject_fault("kill", machine=1)
        wait_for_member_count(cluster, 2)
        start = pool.submit(start_models, cluster, range(3), 3)
        wait_until(lambda: len(cluster.get_status()["jobs"]) == 3)  # Those of ranks 0 and 2.
        time.sleep(3)
        cluster.inject_fault("restart", machine=1)
        models = start.result()
        assert_logits_are_close(compute_logits(models[1]), compute_logits(create_model()))
        assert all(wait_for_close() for wait_for_close in [*map(start_closing, models)])


def test_start_follows_a_placement_that_needs_no_absent_process(tmp_path):
    create_model().save_pretrained(tmp_path)
    with start_model_cluster(3, SPREAD_ROW) as cluster, ThreadPoolExecutor() as pool:
        cluster.inject_fault("kill", machine=2)
        wait_for_member_count(cluster, 2)
        start = pool.submit(parallelize_rank, create_model(), cluster, 0, 1, checkpoint=tmp_path)
        wait_until(lambda: len(cluster.get_status()["jobs"]) == 2)
        with hulmesh.connect(cluster.state_dir) as operator:
            operator.apply_placement([[*range(8), *[-1] * 16]])
        with start.result().expert_parallelism as parallelism:
            assert_logits_are_close(
                compute_logits(parallelism.model), compute_logits(create_model())
            )


def test_process_that_only_serves_is_no_stuck_step():
    with start_model_cluster() as cluster:
        server, model = start_models(cluster, range(2), 2)
        wait_for_server = start_closing(server)
        wait_for_pending_step(cluster)
        # A later step that is stuck shows that the earlier one has been examined.
        time.sleep(1)
        with cluster.connect([0], world=[0, 1]) as client:
            step = client.submit({}, timeout=300)
            jobs = wait_until(
                lambda: [job for job in cluster.get_status()["jobs"] if job["awaited"]]
            )
            assert [job["awaited_ranks"] for job in jobs] == [[1]]
            step.cancel()
        assert start_closing(model)() and wait_for_server()


EXITING_SCRIPT = """
sys.path.insert(0, sys.argv[1])
import contextlib, hulmesh.transformers, transformers_support
model = transformers_support.create_model()
parallelism = hulmesh.transformers.parallelize(model).expert_parallelism
close_model = parallelism.close
parallelism.close = lambda wait: (print(wait), close_model(wait))
"""
NEEDS_MONITORING = pytest.mark.xfail(not hasattr(sys, "monitoring"), strict=True, reason="CN84")


@pytest.mark.parametrize(
    ("statement", "keeps_serving"),
    [
        ("sys.exit('the input is missing')", False),
        ("(lambda: sys.exit(1))()", False),
        ("sys.exit(0)", True),
        ("with contextlib.suppress(SystemExit): sys.exit(1)\nraise SystemExit(0)", True),
        pytest.param("raise SystemExit(1)", False, marks=NEEDS_MONITORING),
        pytest.param("try: exit(1)\nfinally: os.getpid()", False, marks=NEEDS_MONITORING),
    ],
)
def test_process_serves_at_its_exit_unless_it_has_an_error_code(statement, keeps_serving):
    process = run_script(
        EXITING_SCRIPT + statement, Path(__file__).parents[1] / "support", timeout=200
    )
    assert (process.stdout, process.returncode) == (f"{keeps_serving}\n", int(not keeps_serving))


COLLECTIVE_SCRIPT = """
sys.path.insert(0, sys.argv[1])
import hulmesh.transformers, torch.distributed, transformers_support
rank, os.environ["GLOO_SOCKET_IFNAME"] = int(sys.argv[3]), "lo"
torch.distributed.init_process_group("gloo", f"file://{sys.argv[2]}", rank=rank, world_size=2)
model = hulmesh.transformers.parallelize(transformers_support.create_model(), sys.argv[4])
torch.distributed.barrier()
if rank == 1:
    raise SystemExit(3)
try:
    torch.distributed.barrier()
except RuntimeError:
    print("the barrier has failed")
"""


def test_exit_with_an_error_code_fails_the_collective_of_a_peer(tmp_path):  # CN84
    def run_rank(rank):
        arguments = (Path(__file__).parents[1] / "support", tmp_path / "store", rank)
        process = run_script(COLLECTIVE_SCRIPT, *arguments, cluster.state_dir, timeout=300)
        return process.stdout, process.returncode

    with start_model_cluster() as cluster, ThreadPoolExecutor() as pool:
        assert list(pool.map(run_rank, range(2))) == [("the barrier has failed\n", 0), ("", 3)]


def test_close_without_wait_does_not_wait_for_an_unacknowledged_step():
    def raise_memory_error(*arguments):
        raise MemoryError

    with start_model_cluster(1) as cluster, ThreadPoolExecutor() as executor:
        (model,) = start_models(cluster, [0], 1)
        compute_logits(model)
        model.model.layers[1].register_forward_pre_hook(raise_memory_error)
        for member in range(3):
            cluster.inject_fault("pause", etcd_member=member)
        try:
            with pytest.raises(MemoryError):
                compute_logits(model)
            executor.submit(model.expert_parallelism.close, wait=False).result(timeout=10)
        finally:
            for member in range(3):
                cluster.inject_fault("resume", etcd_member=member)
            executor.shutdown()
            model.expert_parallelism.close(wait=False)
