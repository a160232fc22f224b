# CN54: a new replica of an overwritten expert has the checkpoint's weights

## Found by

Independent testing of the connectors.

## Symptom

After a process had overwritten its experts, a placement that only added a replica was installed, and tokens got either version.

## Cause

CN2's fix checked the processes that gain or lose experts. The owner of a replicated expert does neither, and sees only its own part of a new placement.

## Fix

A process with a changed expert rejects every placement. The exception is the repair of CN1: a process from which a placement has taken changed experts connects an idle client with a derived model id, and while the status shows it, the others only reject the loss of their own.

## Cost

Each placement change reads all experts of all processes in memory.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
