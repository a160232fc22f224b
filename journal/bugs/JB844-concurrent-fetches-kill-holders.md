# JB844: concurrent fetches kill the holders and the relays of a result

## Found by

A test on real processes under limits on their memory.

## Symptom

14 machines ran 60 fetches each of one result of 512 KiB. Both holders had 64 MiB to spare and exited with `std::bad_alloc`. After a first fix, a relay before a slow link still did.

## Cause

A holder read and queued a window of 256 KiB or more for each request, and a relay queued whatever arrived. Only the requesters bounded their number.

## Fix

The rows of fetches and repairs share the limit of relayed backups, in the queues of holders and relays and behind a tunnel. A full buffer drops them. The window's reply waits in the same queue, and its receiver then asks again from the first missing row,
with a window of what had arrived. A holder's pending reads have a limit of their own. [Options](../memory-bounds.md#stored-rows).

## Failed attempt

The first fix had a holder's reads wait while its link queues were full. That left the relays, and brought [ST1007](ST1007-own-backups-block-reads.md) and [ST1056](ST1056-slow-readers-block-local-fetches.md).

## Cost

None with enough memory. At the limit, the rows after a dropped one cross the link in vain: under half of the copy in the unit test.

## Test

`RowLimitTest`, `CopyTransferTest.FetchAndRepairPassARelayThatDropsRows`, and `test_relay_of_concurrent_fetches_survives_a_slow_link` in `tests/network/test_node_memory.py`, which checks all 300 results.
