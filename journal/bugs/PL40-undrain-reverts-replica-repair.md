# PL40: `undrain` returns replicas to a dead machine

## Found by

independent testing of the clients

## Symptom

With `--min-replicas 2`, a machine died during a drain and its replicas got a new host. `undrain` returned them to the dead machine, so the
next death refused tokens.

## Cause

It repaired the earlier placement only if an expert had no serving host at all.

## Fix

It always computes the repair if a host of the earlier placement does not serve, and installs it if it adds a replica.

## Cost

None.

## Test

`test_undrain_keeps_the_minimum_of_live_replicas`.
