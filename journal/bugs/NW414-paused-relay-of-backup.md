# NW414: a durable step waits for a paused relay of its backup

## Found by

A fault test on real processes.

## Symptom

A durable step of 10 ms takes 0.75 s if a machine that only relays its backup is paused.

## Cause

Rows take priced paths, but only holders behind a suspect on a shortest path got a second one beside them.

## Fix

`BackupSource` records the links of each holder's rows, and adds a holder if one of them is suspected. A holder that several ranks share does not wait for their other copies while a link is silent. On 32 quiet cores, in three runs alternating with 0.5.0, the step took 22-38 ms instead of 0.73 s.

## Cost

A further copy, and further syncs, during a suspicion.

## Test

`SingleRankHedgingTest.BackupsAvoidAPausedRelay`, and `BackupTest.CopiesOfOneCallShareASyncUnlessARankIsLateOrCancelsOrALinkIsSilent`. Only `--runxfail` runs the case on real processes, in `tests/network/test_open_routing_bugs.py`.
