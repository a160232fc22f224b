# OP127: a host that abandons a rotation keeps its stage

## Found by

Independent testing of the fixes of OP117 and OP120, which caused it.

## Symptom

Two etcd hosts abandoned a rotation, and their `rotate` timed out. The other hosts resumed it, passed the first barrier without them, and presented credentials that two members rejected.

## Cause

A host that found the earlier rotation's last barrier did not write its record before it deleted the new credentials, so the record still said that it accepted them.

## Fix

Such a host first resets the stage of its record.

## Cost

One more read of etcd for each stage of a late host.

## Test

`test_resumed_rotation_waits_for_an_etcd_host_that_has_abandoned_it` in `tests/operations/test_missed_rotations.py`.
