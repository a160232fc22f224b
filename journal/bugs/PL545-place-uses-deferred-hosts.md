# PL545: `place` puts experts on deferred hosts

## Found by

Independent testing of the operator's tools.

## Symptom

`up` rejected the placement that `place` had written for the same host file.

## Cause

The search used all machines.

## Fix

It omits those of deferred hosts, or on a running cluster the ones that have never joined.

## Cost

None.

## Test

`test_deferred_host_gets_no_expert` in `tests/placement/test_place.py`.
