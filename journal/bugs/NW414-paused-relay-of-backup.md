# NW414: a durable step waits for a paused relay of its backup

**Open.**

## Found by

A fault test on real processes.

## Symptom

A durable step of 10 ms takes 0.75 s if a machine that only relays its backup is paused.

## Cause

As read from the code: backup rows also take paths that are longer than the shortest. `BackupSource::AvoidHolders` replaces only the holders from `FindDelayedMachines`, which considers only shortest paths.

## Test

`test_durable_step_avoids_a_paused_relay_of_its_backup` in `tests/network/test_open_routing_bugs.py`, an expected failure.
