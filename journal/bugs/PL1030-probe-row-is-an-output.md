# PL1030: an expert function that works in place is probed with an output

## Found by

Independent testing of the fix of PL881, on real processes.

## Symptom

A function that checks its input and overwrites it raised in its probe, and a healthy replica was marked.

## Cause

The probe's row was copied after the call. It could also have another dtype than the calls that had failed.

## Fix

While a rank has a failure or no successful call, each batch copies one row before its calls. The rank keeps one for each dtype, and prefers one whose call has succeeded. It may be of another layer.

## Test

`test_invalid_rows_of_a_client_mark_no_replica` in `tests/client/test_failing_replicas.py`.
