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

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_pass_pairing.py`.
