# PL68: a write after a traversal of one layer is lost

## Found by

An independent retest of the fix of PL58.

## Symptom

All processes took the `state_dict()` of a layer above 0 during a move, and wrote 0.6 s later. Passes then used the checkpoint's weights, with no error.

## Cause

Within 1 s of another access, any traversal of such a layer counted as its continuation. It neither waited for the decision nor delayed the approval.

## Fix

Only a layer above the previous one continues a traversal, and it postpones the approval by 1 s. The postponement ends 10 s into the change, and applies only if the process's slots change: other accesses do not wait, and could postpone it indefinitely.

## Cost

A slow traversal delays a move for its whole duration, up to 10 s.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
