# JB60: `reject_step` with an invalid argument skips a call index

## Found by

Independent testing of the clients.

## Symptom

With a lone surrogate in `reason`, as in a file name that is not UTF-8, or with an invalid `label` or `timeout`, the call raised and rejected nothing. The rank's next call
paired with its peers' current one.

## Cause

The arguments were converted before the call took its index, as in JB11 and JB48.

## Fix

The reason is escaped, and the step is rejected whatever the conversions raise.

## Cost

None.

## Test

`test_rejection_with_a_lone_surrogate_fails_the_step_of_the_peer` and `test_rejection_with_an_invalid_option_fails_the_step_of_the_peer` in `tests/client/test_python_restarts.py`.
