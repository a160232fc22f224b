# CN113: the only process with trained experts restarts with the initial ones

## Found by

Independent testing of the connectors.

## Symptom

Only the experts of rank 3 were trainable. It was killed and restarted, its `parallelize` returned, and the others got the initial model's outputs.

## Cause

Only a process with trainable experts connected the marker of CN24, which ended with that process.

## Fix in version 0.4.0

Any other process reads the status at the end of its first backward pass, and connects a marker if another process has one. It repeats that after a later pass, at most every 30 s.

## What that left

If experts become trainable after the first backward pass, the restart is accepted until the next of those reads.

## Its cost

Training with frozen experts reads the status every 30 s in each process.

## Fix

The [design](../moving-experts.md) replaces the above. The training job is named after the step at which it began, and uses no worker. A later process can thus neither join it nor serve it, whichever experts are trainable.

## Test

`test_restarted_process_cannot_join_those_that_train` and `test_worker_with_the_initial_experts_serves_no_process_that_trains` in `tests/pytorch/test_python_torch_pass_pairing.py`.
