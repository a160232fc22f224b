# OP574: `down --if-safe` stops a last worker that is in a long call

## Found by

A test of the earlier fixes on real processes.

## Symptom

One replica's worker had left, and the other was in a call of 8 s. `down --if-safe` stopped the latter, and all later steps refused tokens.

## Cause

The check protected only experts with a serving host, and a blocked or failing worker does not serve.

## Fix

The check is conservative on both sides: each attached worker counts among the stopped hosts, and only a serving one among the remaining hosts.

## Cost

`down --if-safe` also refuses to stop an expert's only worker if that is permanently broken. End the worker first.

## Test

`test_faulty_worker_can_be_the_last_host` in `tests/operations/test_stop_checks_of_workers.py`.
