# NW567: a node that relays backups exits at a slow link

## Found by

A review of the memory bounds, and then a test on real processes of several hosts.

## Symptom

Seven ranks sent 19 MiB of results each to a holder on another host, through a node with 64 MiB to spare whose next link ran at 10%. That node exited with `std::bad_alloc`. Release 0.5.0 does the same.

## Cause

A relay's limit counted only dispatch and combine records. Routed backup rows were bounded only by the sources' windows, which are 16 to 20 MiB for each source and holder, and follow the holder's disk instead of the path.

## Fix

Relayed backups have a buffer limit of their own. At it, the relay forwards a small record instead of the rows. The holder asks for exactly those rows again, and withholds their credit, so the window shrinks to what the path takes:
[options](../backup-flow-control.md#relays).

## Cost

A dropped row crosses the links before the relay twice; at a lasting bottleneck that is about one row in nine. The records for dropped rows, about 60 bytes each, are bounded only by the windows.

## Test

`test_relay_of_backups_survives_a_slow_link` in `tests/network/test_node_memory.py`, with and without data threads, and `FlowControlTest.CopyPassesARelayThatDropsRowsWithFewRepetitions`.
