# OP75: a directory restored from a backup reinstates an old `--retain-steps`

## Found by

Independent testing of the operator's tools.

## Symptom

A host with half of the machines was restored from before a change to `--retain-steps 1000`. It won the election of a cold start, and 22 of 30 results expired.

## Cause

Only a new directory was compared with etcd's record, so an old `cluster.json` looked like an operator's change.

## Fix

`up` saves which settings the operator has set, until a node has served. Any node that has not served yet writes the log only if the other settings pass
OP63's rule. It records changed settings before its first write, so that the record cannot lag behind a cluster that has served.

## Cost

The first epoch of each cold start of several hosts waits for that read, as in OP43. Editing `cluster.json` no longer changes most settings of several hosts.
If a change has served on only some hosts and is then given up, the others need the flags of their values once.

## Test

`test_restored_directory_does_not_lower_the_retention` in `tests/operations/test_spares.py`.
