"""Clients share a job only if they have the same launch id."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from python_support import RECORDED_TIMEOUT_SECONDS, define_cluster_fixture, start_small_cluster

cluster = define_cluster_fixture("module", torus="2x1x1")
WORLD = [0, 1]
ONE_AGENT = {
    "TORCHELASTIC_RUN_ID": "none",
    "TORCHELASTIC_RESTART_COUNT": "0",
    "TORCHELASTIC_ERROR_FILE": "/logs/none_a/attempt_0/0/error.json",
    "GROUP_WORLD_SIZE": "1",
}
TWO_AGENTS = ONE_AGENT | {"GROUP_WORLD_SIZE": "2"}


@pytest.fixture
def connect_pair(cluster, monkeypatch, request):
    """Returns a function that connects each rank after it has set that rank's variables."""

    def connect_with_variables(*rank_variables):
        for rank, variables in enumerate(rank_variables):
            for name, value in variables.items():
                monkeypatch.setenv(name, value)
            clients.append(cluster.connect([rank], world=WORLD, group_name=request.node.name))
        return clients

    clients = []
    monkeypatch.delenv("HULMESH_LAUNCH_ID")
    yield connect_with_variables
    for client in clients:
        client.close(wait=False)


@pytest.mark.parametrize(
    "variables",
    [{}, TWO_AGENTS, {"SLURM_JOB_ID": "1"}, {"PMIX_NAMESPACE": "1"}, {"MASTER_PORT": "29500"}],
)
def test_client_with_peers_needs_a_launch_id(cluster, connect_pair, variables):  # JB12
    with pytest.raises(hulmesh.InvalidArgument, match="pass launch_id, set HULMESH_LAUNCH_ID"):
        connect_pair(variables)
    cluster.connect([0], world=WORLD, launch_id="launch").close()
    cluster.connect(WORLD, world=WORLD).close()


@pytest.mark.parametrize(
    ("first_variables", "second_variables"),
    [
        ({"HULMESH_LAUNCH_ID": "old"}, {"HULMESH_LAUNCH_ID": "new"}),
        ({"TORCHELASTIC_RUN_ID": "old"}, {"TORCHELASTIC_RUN_ID": "new"}),
        ({"TORCHELASTIC_RUN_ID": "old"}, {"HULMESH_LAUNCH_ID": "new"}),
        (ONE_AGENT | {"TORCHELASTIC_RUN_ID": "old"}, {"TORCHELASTIC_RESTART_COUNT": "1"}),
        (
            ONE_AGENT | {"TORCHELASTIC_RUN_ID": "old", "WORLD_SIZE": "2"},
            {"TORCHELASTIC_RESTART_COUNT": "1"},
        ),
        (ONE_AGENT, {"TORCHELASTIC_ERROR_FILE": "/logs/none_b/attempt_0/1/error.json"}),
    ],
)
def test_two_launches_commit_no_iteration_together(connect_pair, first_variables, second_variables):
    """JB400."""

    def run_iteration(client):
        with pytest.raises(hulmesh.IterationFailed), client.run_iteration(0, timeout=1):
            pytest.fail("the client has entered an iteration with a rank of another launch")

    with ThreadPoolExecutor() as pool:
        list(pool.map(run_iteration, connect_pair(first_variables, second_variables)))


@pytest.mark.parametrize(
    ("first_variables", "second_variables"),
    [
        (ONE_AGENT, {"TORCHELASTIC_ERROR_FILE": "/logs/none_a/attempt_0/1/error.json"}),
        (TWO_AGENTS | {"TORCHELASTIC_RUN_ID": "run"}, {"TORCHELASTIC_RESTART_COUNT": "1"}),
        (  # JB576
            ONE_AGENT | {"TORCHELASTIC_RUN_ID": "run", "WORLD_SIZE": "1"},
            {"TORCHELASTIC_RESTART_COUNT": "1"},
        ),
        (ONE_AGENT | {"HULMESH_LAUNCH_ID": "run"}, {"TORCHELASTIC_RUN_ID": "other"}),
    ],
)
def test_ranks_of_one_launch_fail_no_step(connect_pair, first_variables, second_variables):
    steps = [client.submit({}) for client in connect_pair(first_variables, second_variables)]
    assert len({step.result().step for step in steps}) == 1


def test_timeout_names_the_launch_id_if_a_rank_has_never_connected(connect_pair):  # JB576
    client, _ = connect_pair({"HULMESH_LAUNCH_ID": "old"}, {"HULMESH_LAUNCH_ID": "new"})
    with pytest.raises(hulmesh.StepFailed, match=r"ranks \[1\] have never connected .* launch id"):
        client.exchange({}, timeout=RECORDED_TIMEOUT_SECONDS)


def test_restarted_torchrun_of_two_processes_shares_a_job_with_another_one(monkeypatch):
    """JB576."""
    monkeypatch.delenv("HULMESH_LAUNCH_ID")
    for name, value in (ONE_AGENT | {"TORCHELASTIC_RUN_ID": "run", "WORLD_SIZE": "2"}).items():
        monkeypatch.setenv(name, value)
    with start_small_cluster("2x2x1") as own, contextlib.ExitStack() as cleanup:
        for rank in range(4):
            monkeypatch.setenv("TORCHELASTIC_RESTART_COUNT", str(rank // 2))
            cleanup.enter_context(own.connect([rank], world=range(4)))
        assert len(own.get_status()["jobs"]) == 1
