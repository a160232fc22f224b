# CN21: `backward` skips expanded FP8 rows

## Found by

Independent testing of the connectors.

## Symptom

With FP8 rows and `do_expand=True` or `low_latency_dispatch`, `backward` returned without the layer's part.

## Cause

Expanding views the values as integers, which cut off the node that raises.

## Fix

`expand_rows` records the missing gradient again.

## Cost

None.

## Test

`test_backward_through_expanded_fp8_rows_raises` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
