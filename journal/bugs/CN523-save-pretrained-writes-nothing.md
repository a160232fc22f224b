# CN523: `save_pretrained` writes nothing above rank 0

## Found by

A test with real processes.

## Symptom

Each process saved to a directory of its own. Only that of rank 0 had files, and the other trained experts were lost at the exit.

## Cause

Transformers writes only on rank 0 of an initialized process group, which `parallelize` may have created.

## Fix

With several processes, `save_pretrained` raises in each, and names `torch.save(model.state_dict())`.

## Cost

None.

## Test

`tests/pytorch/test_python_torch_saving.py`: `test_no_library_saves_the_trained_experts_of_one_process`.
