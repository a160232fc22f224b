# PL61: a trained expert is frozen when it moves to a frozen process

## Found by

Independent testing of the fix of PL59.

## Symptom

All processes froze the model, and unfroze two experts. One of those moved to a process without experts, and got no gradient, with no error.

## Cause

PL59's fallback also applied to a wholly frozen process, which is the usual state if only selected experts train.

## Fix

It applies only to a process that has frozen nothing. Any other rejects the placement while its peers' flags differ.

## Cost

`drain`, `undrain` and `place --exclude-dead` fail if a frozen process without experts would get some while its peers' flags differ. Equal `requires_grad` in all processes avoids that.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
