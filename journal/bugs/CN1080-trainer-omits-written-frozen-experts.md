# CN1080: `Trainer` omits frozen experts that were written in training without an index

## Found by

A test of the fix of CN1164 on real processes.

## Symptom

The checkpoint had no experts, so a resumed run had the original ones.

## Cause

Only an update with an index counted as a change.

## Fix

The first pass of each `Trainer.train` compares the checksums of all processes' experts. After a change, its saves raise.

## Cost

One read of the experts for each call of `train`. A write without an index after that pass, as by a callback, is still not seen by a save.

## Test

`test_trainer_omits_no_frozen_expert_that_another_process_has_written` in `tests/pytorch/test_python_torch_saving.py`.
