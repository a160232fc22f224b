# JB844: concurrent fetches kill the holders of a result

## Found by

A load test on real processes under limits on their memory.

## Symptom

14 machines ran 60 fetches each of one result of 512 KiB. Both holders had 64 MiB to spare and exited with `std::bad_alloc`, so the result was unreachable.

## Cause

A holder read and queued a window of 256 KiB or more for each request at once. Only the requesters bounded their number.

## Fix

A holder starts a read only while its pending reads and the storage records in its link queues are below a buffer limit. The other requests wait in their order. All 840 fetches then complete.

## What remains

A node that only relays such rows to a slow link still has no limit for them, and can exit. That needs the drops of [NW567](NW567-relayed-backups-kill-relay.md), and a receiver that asks for the missing chunks. It was not built.

## Cost

On a holder at its limit, a backlog on one link delays the reads for all links.

## Test

`CopyTransferTest.HolderWithoutMemoryReadsOnlyOnceItHasSome`. `test_relay_of_concurrent_fetches_survives_a_slow_link` in `tests/network/test_node_memory.py` is an expected failure.
