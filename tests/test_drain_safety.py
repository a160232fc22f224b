"""`hulmesh drain` exits with 0 only if its machines can stop."""

from concurrent.futures import ThreadPoolExecutor, wait

from python_support import (
    assert_results_equal,
    combine_slot_terms,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)


def test_evicted_machine_with_the_only_copy_is_not_safe_to_stop(run_hulmesh):
    with start_small_cluster(copies=1, allow_faults=True) as cluster:
        with cluster.connect([7]) as client:
            batches = make_batches(client, 8)
            step = client.exchange(batches).step
        command = ("drain", "--state-dir", cluster.state_dir, "--machines", 7)
        cluster.inject_fault("pause", machine=7)
        wait_for_member_count(cluster, 7)
        process = run_hulmesh(*command, "--timeout", 3, check=False)
        assert process.returncode != 0 and "safe to stop" not in process.stdout

        cluster.inject_fault("resume", machine=7)
        run_hulmesh(*command)
        cluster.inject_fault("kill", machine=7)
        wait_for_member_count(cluster, 7)
        with cluster.connect([]) as client:
            assert_results_equal({7: client.fetch(step, 7)}, batches)


def test_drain_waits_for_an_open_dispatch_across_an_epoch(run_hulmesh):
    with (
        start_small_cluster(expert_mode="client", allow_faults=True) as cluster,
        cluster.connect(expert_fn=run_scaling_expert, load_fn=lambda *_: None) as client,
        ThreadPoolExecutor() as executor,
    ):
        batches = make_batches(client, 8)
        handle = client.dispatch(batches)
        drain = executor.submit(
            run_hulmesh, "drain", "--state-dir", cluster.state_dir, "--machines", 7
        )
        wait_until(lambda: cluster.get_status()["placement_version"])
        epoch = cluster.get_status()["epoch"]
        cluster.inject_fault("cut_link", machine=0, direction="+x")
        wait_until(lambda: cluster.get_status()["epoch"] > epoch)
        assert not wait([drain], timeout=1).done
        assert_results_equal(
            combine_slot_terms(client, handle), batches, expert_fn=run_scaling_expert
        )
        drain.result()
