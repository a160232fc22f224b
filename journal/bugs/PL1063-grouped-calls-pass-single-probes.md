# PL1063: a grouped expert function passes the probes of single experts while its calls fail

## Found by

Independent testing of the fix of PL881, which caused it, on real processes.

## Symptom

A `batched_expert_fn` raised for each call with one broken expert, or with over 24 rows. `down --if-safe` and `drain` relied on the other experts of those calls, and 39 of 40 passes then had refusals.

## Cause

A probe had only one expert's rows, and so was not the call that had failed.

## Fix

A probe repeats the whole call, and its result counts for all its experts. The rows of experts that have moved away go to another one, so the size stays.

## Test

`test_all_experts_of_a_grouped_call_that_keeps_raising_are_failing` in `tests/client/test_failing_replicas.py`.
