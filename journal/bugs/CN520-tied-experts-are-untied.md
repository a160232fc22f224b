# CN520: `parallelize` unties tied experts

## Found by

Independent testing of the connectors.

## Symptom

DiffusionGemma's encoder and decoder share their experts. After one SGD step, the update had a relative error of 0.71, and the copies differed.

## Cause

Each layer copied its experts, and nothing compared the layers' parameters.

## Fix

`parallelize` rejects an experts parameter whose memory begins where another parameter's does, and a directory whose model declares such a tie.

## Cost

A program that only serves such a model must untie the parameters itself, as the error says.

## Test

`test_unknown_experts_are_rejected` in `tests/pytorch/test_python_torch_model_families.py`.
