# OP97: `undrain` gives experts to a dead machine, whose worker is then rejected

## Found by

Independent testing of the fix of OP78, which caused it.

## Symptom

During a drain, another machine died, `place --exclude-dead` emptied it, and the worker of all ranks restarted. It had no callback.
After `undrain` the machine returned, the worker got `ClientRejected`, and all tokens were refused.

## Cause

`undrain` restored the dead machine's experts, although the registry had recorded none for its new worker.

## Fix

`undrain` omits each replica that the recorded worker of a dead, undrained machine lacks, after it has given those experts other hosts.
The first fix omitted them before that, and so had to keep an expert's only replica.

## Cost

If the dead machine returns with such a worker before `undrain`, the command refuses, and all tokens are still served. The machine returns without these replicas.

## What remains

The worker is still rejected, as documented, if its machine dies during the last change of `undrain`, or has returned without the worker by then.
The second looks like a worker that was stopped to start again with the restored experts, for which `undrain` must restore them.

## Test

`test_undrain_gives_a_dead_machine_no_replica_that_its_worker_lacks` and `test_worker_is_rejected_if_its_absent_machine_has_got_other_experts` in `tests/placement/test_static_workers.py`.
