# CN112: a launch serves its initial experts while it is being rejected

## Found by

Independent testing of the connectors.

## Symptom

Three processes restarted while the machine of a fourth, trained one was paused. After its return, that process got sums of trained and initial experts for 30 s.

## Cause

The second check for trained processes (CN24) needs all workers to be connected, and waits for those processes to exit. The new workers served meanwhile.

## Fix

Until that check has passed, each expert call reads the status, and raises if a trained process is connected.
A worker can reconnect before its process's marker, so the checks wait up to 5 s for a lost marker whose rank has a worker with a lower job id.

## Cost

One read of the status for each expert call before `parallelize` returns.

## Test

`test_process_serves_nothing_while_its_launch_is_rejected` and `test_check_waits_for_a_marker_that_reconnects_after_its_worker` in `tests/pytorch/test_python_torch_trained_restarts.py`.
