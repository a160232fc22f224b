"""`hulmesh drain` exits with 0 only if its machines can stop."""

from python_support import (
    assert_results_equal,
    make_batches,
    start_small_cluster,
    wait_for_member_count,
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
