# CN114: `Trainer` saves no trained expert if rank 0 has no trainable one

## Found by

Independent testing of the connectors.

## Symptom

With machine 0 drained, or its experts frozen, `Trainer` saved checkpoints without the other processes' trained experts, and raised nothing.

## Cause

CN82's check looked at the saving process's own experts. It also took a state without experts for that of a caller that saves them itself.

## Fix

The check also asks whether another process has the marker of a trained model (CN24, CN113), which an explicit `model_id` now gets too. A state without experts is exempt only if the process has some.

## Cost

One read of the status for each save by `Trainer`, and one more job for each training process with an explicit `model_id`.

## Test

`test_trainer_does_not_save_if_only_another_process_trains_experts` in `tests/pytorch/test_python_torch_checkpoints.py`.
