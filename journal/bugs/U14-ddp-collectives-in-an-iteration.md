# U14: an exception in an iteration blocks the collectives of `DistributedDataParallel` (open)

## Found by

A test with real processes.

## Symptom

If one process raises in an iteration whose backward pass synchronizes gradients, the others wait in their all-reduce. The job does not resume.

## Cause

The processes have issued different numbers of collectives on the wrapper's group, which has no way to discard some.

## Fix

None. The wait ends when the exception ends that process, or at the group's timeout. `no_sync()` in the block and an all-reduce after it recover from every exception. These options were weighed and not built:

| Option | Result |
|---|---|
| Refuse a synchronizing pass in an iteration | Rejects `DistributedDataParallel`'s ordinary loop, which needs an iteration and is right without faults |
| Defer the reduction until the commit | A program that clips within the block would silently use local gradients, and communication hooks would be skipped |
| Close the failing process's gloo connections, as for [CN84](CN84-error-exit-keeps-serving.md) | The peers raise sooner, but the group is lost for good, also after an exception that all processes share |

## Cost

None.

## Test

`test_ddp_with_synchronization_in_the_block_resumes_after_failed_iterations` in `tests/pytorch/test_python_torch_pass_pairing.py` is an expected failure, which only `--runxfail` runs.
