# CN593: `Accelerator.save_model` writes a model that loads with random experts

## Found by

A test of the fix of CN418 with Accelerate.

## Symptom

`from_pretrained` loaded the files, with a relative error of 0.74 in the logits.

## Cause

Only trained experts of several processes were refused, and this path converts no keys.

## Fix

It raises for every parallelized model, and names `save_pretrained`.

## Cost

A program that read those files with `load_state_dict` must use `torch.save`.

## Test

`test_accelerate_writes_no_model_without_its_experts` in `tests/pytorch/test_python_torch_saving.py`.
