# PL39: a replica outside a two-call job prevents the repair of its expert

## Found by

independent testing of the clients

## Symptom

After the death of a rank's machine, `place --exclude-dead --apply` succeeded, but the job's tokens stayed refused. `drain` failed although
the other ranks had room, and the rebalancer repaired the job only by chance.

## Cause

The repair counted any live host. The jobs' ranks only restricted its targets, to the ranks that all jobs share, and vetoed its result.

## Fix

Each two-call job is a `HostGroup` (PL38). Only searches are still restricted to the shared ranks. If a group has no room, `place` repairs
the others, and then fails with the machines whose experts remain.

## Cost

None.

## Test

`test_outside_replica_does_not_count_for_a_two_call_job` and `ReplacesTheLostHostOfEachTwoCallJobOnItsOwnRanks`.
