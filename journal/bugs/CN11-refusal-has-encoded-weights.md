# CN11: a refusal presents encoded weights as sums

## Found by

Independent testing of the connectors.

## Symptom

A rank died between the two steps of `combine(topk_weights=)`. `TokensRefused.result` had the encoding of the weights in place of the sums.

## Cause

The second step's exception reached the caller unchanged.

## Fix

It gets the first step's sums, with NaN in its refused rows. Every refusal's result is now also copied to the caller's GPU.

## Cost

None.

## Test

`test_refusal_in_the_step_of_the_weights_has_the_sums_of_the_rows` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
