# CN12: a dispatch with a handle ignores `do_expand`

## Found by

Independent testing of the connectors.

## Symptom

`EPBuffer.dispatch(handle=)` returned the layout of the handle's first dispatch. In DeepEP, the argument selects it.

## Cause

The call tested whether the handle had an expanded layout.

## Fix

It follows the argument, and builds the layout on demand. `combine` follows the handle, as in DeepEP.

## Cost

A caller that omitted `do_expand=True` with an expanded handle must pass it.

## Test

`test_dispatch_with_a_handle_follows_do_expand` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
