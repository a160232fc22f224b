# CN10: a dispatch with a handle returns zeros after a rank's death

## Found by

Review of the history.

## Symptom

`dispatch(handle=)` returned rows of zeros with no error, for the dead rank's tokens and for live ranks' tokens that needed it.

## Cause

A token with a dead expert is never sent, and the missing rows were filled in to keep the handle's order.

## Fix

The call raises `TokensRefused`. Its result has the same rows in the call's layout, and a mask of the missing ones. The step stays open for a `combine`.

## Cost

A program that relied on the zeros must catch the exception.

## Test

`test_deep_ep_ranks_stay_in_step_and_keep_their_row_order_when_a_machine_dies` in `tests/pytorch/test_python_torch_deep_ep.py`, and `test_refusals_have_the_layout_and_device_of_the_call` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
