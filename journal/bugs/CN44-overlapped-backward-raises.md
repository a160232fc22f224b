# CN44: `backward` raises if two micro-batches overlap

## Found by

Independent testing of the connectors.

## Symptom

After dispatch A, dispatch B, combine A and combine B, `backward` raised that a handle was discarded.

## Cause

Each combine's backward function left a step open, and the next `combine` discarded the other one's.

## Fix

A client has one open backward step. A route whose step was discarded opens a new one.

## Cost

One more step for each overlapped micro-batch and layer.

## Test

`test_overlapped_micro_batches_have_their_gradients` in `tests/pytorch/test_python_torch_exchange_gradients.py`.
