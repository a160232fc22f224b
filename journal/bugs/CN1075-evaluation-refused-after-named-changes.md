# CN1075: the check of CN63 refuses programs whose processes all act alike

## Found by

A test of the fix on real processes.

## Symptom

An evaluation raised after a restore with a repeated index, after an update that preceded the optimizer's step, and under `Trainer(bf16_full_eval=True)`. The remedy in the message then raised too.

## Cause

Only an ascending index named a change, an update ended the iteration's claim to its step, and a conversion had no name. The refusal also counted as a failed pass.

## Fix

Any index names the weights, as a label names a batch. An update leaves the step pending. A conversion of the model is named by its dtype, unless an unnamed change has preceded it.
All processes raise the refusal in the same step, so later passes stay possible.

## Cost

A conversion in training reads the experts twice. Hand-written updates and master weights still need `update_experts(index)` before an evaluation.

## Test

`test_evaluation_follows_each_change_that_all_processes_name` in `tests/pytorch/test_python_torch_unnamed_batches.py`.
