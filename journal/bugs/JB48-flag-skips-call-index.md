# JB48: an array as a flag skips a call index

## Found by

Independent testing of the clients.

## Symptom

With an array as `allow_refused` or `copy`, a call raised `ValueError` and failed no step. The rank's next call paired with its peers' current one.

## Cause

Both flags were converted after the block that turns an exception into a rejected step, as in JB11.

## Fix

That block validates them, and raises `InvalidArgument`.

## Cost

None.

## Test

`test_flag_without_a_truth_value_fails_the_step_of_the_peer` in `tests/client/test_python_restarts.py`.
