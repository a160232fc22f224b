# OP403: after `recover`, intact results are reported as lost

## Found by

Independent testing of the operator's tools, with real processes.

## Symptom

The surviving etcd member had missed the join or the return of two hosts. While those were stopped, a fetch of their results raised `ResultLost`.

## Cause

The recovery kept the old record of when each machine had last been a member, so those hosts did not count as possible holders.

## Fix

After a recovery, every machine counts as a member up to the end of the skipped steps.

## Cost

A result from before a recovery that is really lost is *unreachable* while any machine is absent, even a deferred one that has never joined.

## Test

`test_stopped_holders_of_a_missed_step_are_not_safe_to_stop`, with `misses_return`.
