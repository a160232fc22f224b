# PL71: a traversal waits twice its timeout

## Found by

An independent retest of the fix of PL58.

## Symptom

A machine died during its drain. Its process's `state_dict()` blocked for 19.5 s, although the documented limit is 10 s.

## Cause

After 10 s the traversal found that the cluster had switched, and waited another 10 s for its process to handle that.

## Fix

The second wait ends 10 s after the start of the call. The next call waits for the remainder, since it must not list the previous placement while its process is about to handle the switch.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
