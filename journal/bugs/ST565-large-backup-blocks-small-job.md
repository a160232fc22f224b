# ST565: the backup of a large step blocks other jobs

## Found by

A review of the flow control of copies, and then a test on real processes.

## Symptom

While a rank sent a copy of 70 MiB over a link of 50 Mbit/s, a step of 4 tokens of another job with high priority timed out after 4 s. Release 0.5.0 needed at most 0.07 s.

## Cause

All jobs shared the window of a holder, and its credit went to the oldest backup until that had sent everything. The links' priorities never saw the later rows.

## Fix

The jobs take turns with the credit. The unconfirmed backups of each job may also exceed a full window by 512 KiB, so a small step waits for no credit. The slowest of 154 small steps took 0.24 s, on a heavily loaded host.

## Cost

A source can have 4 MiB more at a holder. The turns are equal, whatever the priority. The large step at first took 11.1 s instead of 7.2 s, since rows that had waited took the shortest path.
They keep their paths now, and it takes 6.2 s in both versions on an idle host.

## Test

`FlowControlTest.BackupOfAnotherJobDoesNotWaitForALargeOne` and `BackupWindowTest` in `src/storage/replication/flow_control_test.cc`.
