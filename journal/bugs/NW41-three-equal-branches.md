# NW41: the crash of the center of three equal branches cuts off all copies of a result

## Found by

Independent testing of the core.

## Symptom

After the crash, the results of a whole branch gave `ResultUnreachable`, also with `--copies 3`.

## Cause

Any of the equal branches could take over, and the placement of ST27 covered only two of them.

## Fix

A fetch or a repair now [reads from non-members](../reads-from-non-members.md), so the part that continues needs no copy.

## First fix

Of three or more largest parts, `FindPreferredPart` names one. It gets a copy of every result, like a part that is the only largest one, and the others wait
2 s longer before they take over.

## Cost

Backups gather in the preferred branch. Another branch still wins if the preferred one is delayed by over 2 s, as by a pause.

## Test

`test_crash_during_a_pause_of_one_branch_cuts_off_no_result` on real processes, and `PartitionFetchTest` in the simulator.
