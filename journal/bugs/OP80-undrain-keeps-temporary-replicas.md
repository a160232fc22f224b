# OP80: after the last `undrain`, the replicas that a drain added stay

## Found by

Independent testing of the fix of OP70.

## Symptom

A machine was dead during a drain, and returned before a second one. After both `undrain`s, two machines kept an additional expert.

## Cause

A drain also gives the experts of absent machines another host, which OP70 took for an operator's change.

## Fix

Open. It is a regression of OP70, whose wrong answer was worse.

## Failed attempts

The log kept the machines that were absent, or whose workers were, in any epoch with a drain, and took further replicas of their experts for a drain's.
After a restart that was every machine, so `undrain` reverted an operator's placement again. Recording them only in the epoch that adds a drain was not tried.

## Test

`test_undrain_removes_the_replica_for_a_machine_that_has_returned` in `tests/test_drain_safety.py` is an expected failure.
