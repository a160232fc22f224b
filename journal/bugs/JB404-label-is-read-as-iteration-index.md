# JB404: a caller's label is read as an iteration index

## Found by

A check of recorded histories.

## Symptom

A peer's label between 2^63 and 2^63 + 2^60 gave a `next_index` of about 10^18, which ended the manual's loop as if it were complete.

## Cause

Entry steps encoded their index in a range of labels that callers could use too.

## Fix

Entry and commit steps have a role of their own, and only a failure with the code `kOutdatedIteration` has an index. [The design](../iteration-records.md) has the details.

## Cost

A call has three more bytes. `hulmesh steps` shows the index as the label of these steps.

## Test

`test_label_is_never_taken_for_an_iteration` in `tests/client/test_python_iterations.py`.
