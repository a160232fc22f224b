# CN113: the only process with trained experts restarts with the initial ones (partly open)

## Found by

Independent testing of the connectors.

## Symptom

Only the experts of rank 3 were trainable. It was killed and restarted, its `parallelize` returned, and the others got the initial model's outputs.

## Cause

Only a process with trainable experts connected the marker of CN24, which ended with that process.

## Fix

Any other process reads the status at the end of its first backward pass, and connects a marker if another process has one. It repeats that after a later pass, at most every 30 s.

## What remains

If experts become trainable after the first backward pass, the restart is accepted until the next of those reads.

## Cost

Training with frozen experts reads the status every 30 s in each process.

## Test

`test_restart_beside_frozen_experts_is_rejected_if_it_discards_trained_ones` in `tests/pytorch/test_python_torch_trained_restarts.py`, with an expected failure for what remains.
