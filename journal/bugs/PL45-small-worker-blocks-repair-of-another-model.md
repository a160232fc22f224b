# PL45: a small worker of a second model blocks `drain` and the repair of the first

## Found by

Independent testing of the fix of PL43.

## Symptom

A second model had one worker with one expert, a running job, and memory for two experts. `drain` and `place --exclude-dead --apply` for a machine of the
first model exited with 1 and changed nothing, so its tokens stayed refused. `place --slots=5` ended with 8 slots if the load succeeded.

## Cause

Since PL43, every computed placement also gave a model with a running job all experts that it lacked. A failed load abandons the whole change.

## Fix

Of the commands, only `place --exclude-dead` completes a model, and in a second change after its other repairs.

## Cost

That command still exits with 1 if the model cannot load the experts, and names the worker's error. `drain` no longer completes a model.

## Test

`test_small_worker_of_another_model_does_not_block_a_change`.
