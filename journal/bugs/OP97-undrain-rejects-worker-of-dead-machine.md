# OP97: `undrain` gives experts to a dead machine, whose worker is then rejected

## Found by

Independent testing of the fix of OP78, which caused it.

## Symptom

During a drain, another machine died, `place --exclude-dead` emptied it, and the worker of all ranks restarted. It had no callback.
After `undrain` the machine returned, the worker got `ClientRejected`, and all tokens were refused.

## Cause

`undrain` restored the dead machine's experts, although the registry had recorded none for its new worker.

## Fix

The rows to restore omit each redundant replica that the recorded worker of an absent, undrained machine lacks. Other workers replace it if they can load it.

## Cost

If the dead machine returns with such a worker before `undrain`, the command refuses, and all tokens are still served.
The machine returns without these replicas. An expert that has no other host in the rows stays in them, so its worker can still be rejected, as documented.
So can one whose machine dies after `undrain` has read the rows, or has returned without the worker by then.

## Test

`test_undrain_gives_a_dead_machine_no_replica_that_its_worker_lacks` in `tests/placement/test_static_workers.py`.
