# CN419: the manual's fine-tuning loop skips batches

## Found by

A test with real processes.

## Symptom

A node's restart skipped hundreds of batches, and a process's death all that remained. The loop ended normally.

## Cause

The loop continued with the next batch after `IterationFailed`, which an entry raised within milliseconds while a rank was lost.

## Fix

The entry of a model's iteration repeats such failures until `timeout`, and then raises `Unavailable`, which also ends a loop that was copied from the old manual. The manual's loop repeats a batch, and raises after five attempts.

## Cost

After a process's death, the others raise only after `timeout`.

## Test

`tests/pytorch/test_python_torch_training_faults.py`, which runs the manual's loop: `test_loop_waits_for_a_node_and_skips_no_batch` and `test_loop_raises_after_the_end_of_a_process`.
