"""A short fault run passes the history checker, and each falsification of its record fails."""

import copy
import dataclasses
import os
import re
from fractions import Fraction

import numpy as np
import pytest
from history_checker import episodes
from history_checker.checker import HistoryChecker
from history_checker.exact_sum import round_to_bf16, sum_terms, widen_bf16
from history_checker.history import (
    ACKNOWLEDGED,
    FAILED,
    FETCHED,
    UNKNOWN,
    Call,
    CompetingWorker,
    Episode,
    Fetch,
    InstalledPlacement,
    LinkReset,
    NonDurableCall,
    Outage,
    ProgressWindow,
    Status,
    decode_array,
    encode_array,
    load_history,
)
from history_checker.scenario import ClientSettings, Scenario, record_attached, record_scenario
from history_checker.workload import generate_inputs

SMALL_CLUSTER = {"torus": "2x2x2", "experts": 4, "top_k": 2, "hidden": 32, "call_timeout": 30}


def list_promises(history):
    return {violation.promise for violation in HistoryChecker(history).find_violations()}


def record_episodes(hulmesh_path, directory, kinds, **settings):
    scenario = Scenario(**SMALL_CLUSTER, **settings, seconds=600, episodes=len(kinds), kinds=kinds)
    record_scenario(scenario, hulmesh_path, directory)
    return load_history(directory)


@pytest.fixture(scope="module")
def recorded_history(hulmesh_path, tmp_path_factory):
    directory = tmp_path_factory.mktemp("record")
    kinds = ["second_crash", "crash_corrupt", "pause", "cut_link"]
    return record_episodes(hulmesh_path, directory, kinds, window=4, pipelined=True, clients=3)


def test_promises_hold_with_builtin_experts(recorded_history):
    checker = HistoryChecker(recorded_history)
    assert checker.find_violations() == []
    for name in (
        "faults",
        "rows verified",
        "lost ranks",
        "fetches fetched",
        "calls with early outputs",
    ):
        assert checker.counts[name] > 0


def test_promises_hold_while_the_cluster_grows_and_its_settings_change(hulmesh_path, tmp_path):
    settings = {"hosts": 2, "deferred_hosts": 1, "rebalance_slots": 12}
    history = record_episodes(hulmesh_path, tmp_path, ["settings_change"], **settings)
    assert list_promises(history) == set()
    assert "growth" in [episode.kind for episode in history.get_events(Episode)]


def test_promises_hold_for_non_durable_jobs(hulmesh_path, tmp_path):
    history = record_episodes(
        hulmesh_path, tmp_path, ["crash", "pause"], window=2, pipelined=True, non_durable_jobs=True
    )
    assert list_promises(history) == set()
    first, second = [call for call in history.get_events(NonDurableCall) if call.is_complete()][:2]
    for promise, changes in (
        ("P4", {"step": 0}),
        ("P1", {"results": second.results}),
        ("availability", {"status": FAILED, "failure_reason": "TIMEOUT"}),
    ):
        history.events.append(dataclasses.replace(first, **changes))
        assert promise in list_promises(history)
        history.events.pop()


@pytest.mark.parametrize(
    ("expert_api", "model_id", "clients"),
    [("streaming", "model", 3), ("streaming", "", 1), ("two_call", "model", 3)],
)
def test_promises_hold_with_client_experts(hulmesh_path, tmp_path, expert_api, model_id, clients):
    kinds = ["crash_wiped", "isolation", "job_restart", "rolling_restart"]
    settings = {"expert_api": expert_api, "model_id": model_id}
    history = record_episodes(hulmesh_path, tmp_path, kinds, clients=clients, **settings)
    assert HistoryChecker(history).find_violations() == []


@pytest.mark.parametrize(("model_id", "workers"), [("", 1), ("model", 3)])
def test_promises_hold_with_failing_workers(hulmesh_path, tmp_path, model_id, workers):
    kinds = ["worker_death", "worker_pause", "competing_worker", "placement_crash"]
    settings = {"expert_api": "streaming", "replicas": 2, "workers": workers, "model_id": model_id}
    history = record_episodes(hulmesh_path, tmp_path, kinds, window=4, pipelined=True, **settings)
    assert HistoryChecker(history).find_violations() == []


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs a loop device")
def test_acknowledged_results_survive_power_loss_and_full_disks(hulmesh_path, tmp_path):
    kinds = ["power_loss", "full_disks", "full_host"]
    checker = HistoryChecker(record_episodes(hulmesh_path, tmp_path, kinds, distinct_tokens=64))
    assert checker.find_violations() == []
    assert checker.counts["fetches fetched"] > 0


def test_promises_hold_when_one_of_four_hosts_loses_its_disk(hulmesh_path, tmp_path):
    history = record_episodes(hulmesh_path, tmp_path, ["host_wiped", "cut_link"], hosts=4)
    checker = HistoryChecker(history)
    assert checker.find_violations() == []
    assert checker.counts["faults"] == 2 and checker.counts["fetches fetched"] > 0


@pytest.mark.parametrize("host_count", [3, 4])
def test_split_may_cut_off_all_machines_of_a_client(hulmesh_path, tmp_path, host_count):
    settings = SMALL_CLUSTER | {"torus": f"1x1x{host_count}", "hosts": host_count}
    scenario = Scenario(**settings, seconds=600, episodes=1, kinds=["split"])
    record_scenario(scenario, hulmesh_path, tmp_path)
    history = load_history(tmp_path)
    assert HistoryChecker(history).find_violations() == []
    (outage,) = history.get_events(Outage)
    (window,) = (
        window
        for window in history.get_events(ProgressWindow)
        if outage.start <= window.start <= outage.end
    )
    # Each client has the machine of its number.
    assert sorted(set(range(host_count)) - set(window.clients)) in outage.sides


def test_status_shows_the_drain_of_a_slow_link_in_small_steps(hulmesh_path, tmp_path):
    scenario = Scenario(torus="4x4x4", experts=32, top_k=8, hidden=32, replicas=2, window=2)
    scenario = dataclasses.replace(
        scenario, call_timeout=30, episodes=4, kinds=["drain"], seconds=600
    )
    record_scenario(scenario, hulmesh_path, tmp_path)
    checker = HistoryChecker(load_history(tmp_path))
    assert checker.find_violations() == []
    assert checker.counts["drain samples"] == 4 * 6


def test_drain_waits_for_a_link_that_is_held_down(hulmesh_path, tmp_path, monkeypatch):
    link = (0, "+x")

    def drain_after_two_cuts(recorder, episode):
        for _ in range(2):
            recorder.wait_for_status("the link", lambda status: not status["down_links"])
            recorder.cluster.inject_link_faults("cut_link", [link])
            recorder.wait_for_status("the cut", lambda status: status["down_links"])
            recorder.cluster.inject_link_faults("restore_link", [link])
        recorder.faulted_machines.add(link[0])
        episodes.run_drain(recorder, episode)

    monkeypatch.setattr(episodes, "select_link", lambda recorder, episode: link)
    monkeypatch.setitem(episodes.EPISODES, "drain", drain_after_two_cuts)
    scenario = Scenario(torus="3x3x1", call_timeout=30, episodes=1, kinds=["drain"], seconds=600)
    record_scenario(scenario, hulmesh_path, tmp_path)
    checker = HistoryChecker(load_history(tmp_path))
    assert checker.find_violations() == []
    assert checker.counts["drain samples"] == 6


def test_attached_run_passes_on_healthy_cluster(hulmesh_path, start_cluster, tmp_path):
    state_directory = start_cluster("--torus", "2x2x2", "--experts", 8, "--hidden", 32)
    settings = ClientSettings(seconds=1, retain_steps=8, call_timeout=30)
    record_attached(settings, hulmesh_path, state_directory, tmp_path)
    assert HistoryChecker(load_history(tmp_path)).find_violations() == []


def flip_bit(results):
    result = next(result for result in results if not decode_array(result.refused, bool).all())
    result.row_digests = encode_array(decode_array(result.row_digests, np.uint32) ^ np.uint32(1))


def find_fetch(history):
    return next(
        fetch
        for fetch in history.get_events(Fetch)
        if fetch.status == FETCHED and not decode_array(fetch.results[0].refused, bool).all()
    )


def change_result(history, calls):
    flip_bit(calls[0].results)


def drop_rank(history, calls):
    calls[0].results.pop()


def reuse_step_number(history, calls):
    calls[1].step = calls[0].step


def reorder_steps(history, calls):
    for call in history.get_events(Call):
        call.step = -call.step


def refuse_live_expert(history, calls):
    result = next(result for result in calls[0].results if result.row_digests)
    result.refused_experts = encode_array(~decode_array(result.refused_experts, bool))


def serve_dead_experts(history, calls):
    history.events.append(Outage([list(range(8))], calls[0].start, calls[0].end))


def remove_explanations(history, calls):
    for episode in history.get_events(Episode):
        episode.affected_machines = []


def change_fetched_result(history, calls):
    flip_bit(find_fetch(history).results)


def lose_stored_result(history, calls):
    find_fetch(history).status = "ResultLost"


def count_lost_result(history, calls):
    history.get_events(Status)[-1].document["lost_result_count"] = 1


def expire_result_early(history, calls):
    find_fetch(history).status = "ResultExpired"


def fail_step(history, calls):
    calls[0].status = FAILED


def leave_outcome_unknown(history, calls):
    calls[0].status = UNKNOWN


def exceed_deadline(history, calls):
    calls[0].start -= 100


def block_progress(history, calls):
    window = history.get_events(ProgressWindow)[0]
    history.events.append(dataclasses.replace(window, end=window.start))


def shift_position(history, calls):
    calls[0].position += history.header.layer_count


def change_early_output(history, calls):
    calls[0].early_results = copy.deepcopy(calls[0].results)
    flip_bit(calls[0].early_results)


def admit_second_worker(history, calls):
    history.events.append(CompetingWorker(os.getpid(), calls[0].end, ""))


def join_silently(history, calls):
    history.events.append(Episode("join", calls[0].start, calls[0].end, announcement_count=1))


def reset_link(history, calls):
    history.events.append(LinkReset("link +x is reset", calls[0].end))


@pytest.mark.parametrize(
    ("falsify_record", "promise"),
    [
        (change_result, "P1"),
        (drop_rank, "P1"),
        (reuse_step_number, "P2"),
        (reorder_steps, "P2"),
        (refuse_live_expert, "P3"),
        (serve_dead_experts, "P3"),
        (remove_explanations, "eviction"),
        (change_fetched_result, "P4"),
        (lose_stored_result, "P4"),
        (count_lost_result, "P4"),
        (expire_result_early, "P4"),
        (fail_step, "availability"),
        (leave_outcome_unknown, "outcome"),
        (exceed_deadline, "deadline"),
        (block_progress, "progress"),
        (shift_position, "pairing"),
        (change_early_output, "early"),
        (admit_second_worker, "ownership"),
        (join_silently, "announcement"),
        (reset_link, "link"),
    ],
)
def test_falsified_record_violates_promise(recorded_history, falsify_record, promise):
    history = copy.deepcopy(recorded_history)
    falsify_record(history, history.get_events(Call))
    assert promise in list_promises(history)


@pytest.mark.parametrize("reason", ["JOIN", "TIMEOUT"])
def test_loss_of_all_ranks_of_a_client_explains_only_a_join(recorded_history, reason):
    history = copy.deepcopy(recorded_history)
    call = history.get_events(Call)[0]
    call.status, call.failure_reason = FAILED, reason
    history.events.append(Episode("crash", call.start, call.end, affected_machines=call.ranks))
    assert ("availability" in list_promises(history)) == (reason != "JOIN")


@pytest.mark.parametrize("field", ["affected_machines", "drained_machines", "affected_ranks"])
def test_only_the_loss_of_its_machines_explains_a_non_durable_failure(recorded_history, field):
    """JB1168."""
    history = copy.deepcopy(recorded_history)
    call = NonDurableCall(**vars(history.get_events(Call)[0]))
    call.status, call.failure_reason, call.step = FAILED, "ABANDONED", None
    history.events += [call, Episode("crash", call.start, call.end, **{field: call.ranks})]
    assert ("availability" in list_promises(history)) == (field == "affected_ranks")
    call.status, call.lost_ranks, call.results = ACKNOWLEDGED, call.ranks[:1], call.results[1:]
    assert ("eviction" in list_promises(history)) == (field == "affected_ranks")


@pytest.mark.parametrize(
    ("worker_rank", "named_rank", "failure_count", "is_rebalancing", "expected_promises"),
    [
        (7, 7, 0, True, set()),
        (7, 7, 1, True, set()),
        (7, 7, 2, True, {"announcement"}),
        (7, 6, 1, True, {"availability"}),
        (0, 0, 0, True, {"announcement"}),
        (7, 7, 1, False, {"announcement", "availability"}),
    ],
)
def test_new_worker_without_experts_may_fail_one_later_step(
    recorded_history, worker_rank, named_rank, failure_count, is_rebalancing, expected_promises
):
    history = copy.deepcopy(recorded_history)
    history.header.is_rebalancing, history.header.window = is_rebalancing, 1
    calls = [call for call in history.get_events(Call) if call.client == 0][:2]
    start = calls[0].start - 10
    earlier_call = dataclasses.replace(calls[0], start=start - 2, end=start - 1)
    for call in calls[:failure_count]:
        call.status, call.failure_reason = FAILED, "OWNER_CHANGE"
        call.message = f"the worker of rank={named_rank} was replaced"
    death = Episode("worker_death", start, start + 1, announcement_count=1)
    death.affected_hosts = [worker_rank]
    placement = InstalledPlacement(0, [[0, 1, 2, 3, -1, -1, -1, -1]], [start] * 8)
    history.events = [earlier_call, *calls, death, placement]
    assert list_promises(history) & {"announcement", "availability"} == expected_promises


@pytest.mark.parametrize(
    ("reasons", "expected_promises"),
    [
        (["", "OWNER_CHANGE", ""], set()),
        (["", "OWNER_CHANGE", "OWNER_CHANGE"], {"availability"}),
        (["", "OWNER_CHANGE", "", "OWNER_CHANGE"], {"availability"}),
        (["", "TIMEOUT"], {"availability"}),
        ([None, "OWNER_CHANGE"], {"availability"}),
        (["", "", ""], {"announcement"}),
    ],
)
def test_first_use_of_a_new_worker_fails_exactly_one_step(
    recorded_history, reasons, expected_promises
):
    """The worker dies after the first call, and gets all experts before the second. An empty reason
    stands for an acknowledged call, and None for an omitted one."""
    history = copy.deepcopy(recorded_history)
    history.header.is_rebalancing = True
    calls = [call for call in history.get_events(Call) if call.client == 0 and call.is_complete()]
    calls = [call for call in calls if len(generate_inputs(history.header, call).token_indexes) > 4]
    history.events = [
        Episode("worker_death", 10, 20, affected_hosts=[6, 7], announcement_count=1),
        InstalledPlacement(0, [[*range(4), *[-1] * 12]], [0] * 8),
        InstalledPlacement(1, [[*[-1] * 12, *range(4)]], [30] * 8),
    ]
    for index, reason in enumerate(reasons):
        call = dataclasses.replace(calls[index], start=100 * index, end=100 * index + 1)
        if reason:
            call.status, call.failure_reason = FAILED, reason
            call.message = "the worker of rank=7 was replaced"
        if reason is not None:
            history.events.append(call)
    assert list_promises(history) & {"announcement", "availability"} == expected_promises


def refuse_expert_of_crashed_machine(history):
    history.header.is_rebalancing = True
    call = history.get_events(Call)[0]
    inputs = generate_inputs(history.header, call)
    expert_ids = inputs.tokens.expert_ids[inputs.token_indexes]
    for result in call.results:
        result.refused_experts = encode_array(expert_ids[inputs.get_token_slice(result.rank)] == 0)
    history.events = [call, Episode("crash", call.start, call.end, affected_machines=[0])]
    return call


@pytest.mark.parametrize(
    ("changes", "expected_promises"),
    [
        ([(-1, 0)], set()),
        ([(-1, 1)], {"P3"}),
        ([(-1, 1), (0.4, 0), (0.5, 1)], set()),
        ([(-1, 1), (0.4, 2), (0.5, 1)], {"P3"}),
        ([(-1, 0), (-0.1, 1)], {"P3"}),
        ([(-1, 1), (1.1, 0)], {"P3"}),
        ([], {"record"}),
    ],
)
def test_refusals_with_the_rebalancer_must_fit_a_placement_of_the_call(
    recorded_history, changes, expected_promises
):
    """Each change has a time, as a fraction of the call, and the host of the refused expert."""
    history = copy.deepcopy(recorded_history)
    call = refuse_expert_of_crashed_machine(history)
    for index, (fraction, host) in enumerate(changes):
        placement = [np.roll([0, 1, 2, 3, -1, -1, -1, -1], host).tolist()]
        start_times = [call.start + fraction * (call.end - call.start)] * 8
        # An abandoned change skips a version.
        history.events.append(InstalledPlacement(2 * index, placement, start_times))
    assert list_promises(history) & {"P3", "record"} == expected_promises


def test_healthy_rank_may_not_refuse_by_a_long_replaced_placement(recorded_history):
    history = copy.deepcopy(recorded_history)
    call = refuse_expert_of_crashed_machine(history)
    for version, start_time in enumerate([call.start - 70, call.start - 60]):
        placement = [np.roll([0, 1, 2, 3, -1, -1, -1, -1], version).tolist()]
        history.events.append(InstalledPlacement(version, placement, [start_time] * 8))
    history.events[-1].start_times[call.results[-1].rank] = None
    assert "P3" in list_promises(history)


def test_promises_hold_with_the_rebalancer(hulmesh_path, tmp_path):
    history = record_episodes(hulmesh_path, tmp_path, ["rehosting", "crash"], rebalance_slots=6)
    assert HistoryChecker(history).find_violations() == []
    placements = history.get_events(InstalledPlacement)
    versions = re.findall(r"placement (\d+) is in use", (tmp_path / "cluster.log").read_text())
    assert versions and set(map(int, versions)) <= {item.version for item in placements}
    assert placements[0].placement == history.header.placement


@pytest.mark.parametrize(
    ("terms", "expected"),
    [
        ([1, 2**-8], 1),
        ([1, 2**-8, 2**-30], 1 + 2**-7),
        ([1, 2**-8, 2**-100], 1 + 2**-7),
        ([1 + 2**-7, 2**-8, -(2**-100)], 1 + 2**-7),
        ([2.0**127, 2.0**127, -(2.0**127)], 2.0**127),
        ([2.0**127, 2.0**127], np.inf),
        ([2**-133, 2**-133], 2**-132),
        ([-0.0, -0.0], 0.0),
        ([np.inf, -np.inf], np.nan),
    ],
)
def test_sum_rounds_once(terms, expected):
    bits = round_to_bf16(np.array(terms, np.float64)).reshape(1, -1, 1)
    assert sum_terms(bits).item() == np.float32(expected).view(np.uint32) >> 16


def test_sum_is_nearest_to_rational_sum():
    generator = np.random.default_rng(1)
    values = np.ldexp(
        generator.standard_normal((300, 8, 1)), generator.integers(-60, 60, (300, 8, 1))
    )
    terms = round_to_bf16(values)
    for row, total in zip(widen_bf16(terms)[..., 0], sum_terms(terms)[:, 0], strict=True):
        exact = sum(map(Fraction, row.tolist()))
        candidates = widen_bf16(np.array([total, total - 1, total + 1])).tolist()
        errors = [abs(Fraction(candidate) - exact) for candidate in candidates]
        assert errors[0] == min(errors)
