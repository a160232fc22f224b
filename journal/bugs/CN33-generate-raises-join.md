# CN33: a restarted process's `generate` raises `JOIN`

## Found by

Independent testing of the connectors.

## Symptom

A restarted process failed once another one had finished.

## Cause

Each forward pass synchronized the job of all ranks, and so raised the failure of the other's final step.

## Fix

It does so only if the pass has used that job.

## Cost

None.

## Test

`test_restarted_process_generates_while_another_only_serves` in `tests/pytorch/test_python_torch_serving.py`.
