# PL20: `place --apply` moves experts to machines without a worker

## Found by

independent testing of placement changes

## Symptom

In a cluster whose other machines only relay, `place --slots N --apply` moved experts there, and their tokens were refused. With `--trace`,
it also used drained machines.

## Cause

The search took all members for hosts.

## Fix

With `--apply`, both searches use only the machines that can take experts. The others still count as relays.

## Cost

None.

## Test

`test_place_uses_only_machines_with_a_worker_that_are_not_drained`.
