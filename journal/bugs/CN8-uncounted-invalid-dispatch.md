# CN8: an invalid DeepEP dispatch shifts all later layers

## Found by

Independent testing of the connectors.

## Symptom

One rank passed an FP8 pair to `low_latency_dispatch`, or a one-dimensional empty `topk_idx` to `get_dispatch_layout`, and went on after the error. All later sums mixed two layers.

## Cause

Quantization and the copy to the host ran before the call was counted, and the layout raised for a batch that `dispatch` accepts.

## Fix

All work on the arguments runs in `BufferSteps.prepare_dispatch`, which counts and rejects the call on an exception. The layout leaves a wrong shape to `dispatch`.

## Cost

None.

## Test

`test_argument_error_before_the_step_shifts_no_layer` and `test_idle_rank_may_have_one_dimensional_ids` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
