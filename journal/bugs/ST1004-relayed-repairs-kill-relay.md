# ST1004: relayed repairs kill a relay

## Found by

A test on real processes under limits on their memory.

## Symptom

A machine with the second copies of 48 ranks returned with an empty disk, behind a link at 10%. Its neighbor had 32 MiB to spare, and exited within a second.

## Cause

Each tracker runs four repairs, so 1 MiB for each rank queued before the slow link, without a limit.

## Fix

That of [JB844](JB844-concurrent-fetches-kill-holders.md). Repairs have a minimum of their own on each link, so they displace no backup.

## Test

`RowLimitTest`, and `CopyTransferTest.FetchAndRepairPassARelayThatDropsRows`.
