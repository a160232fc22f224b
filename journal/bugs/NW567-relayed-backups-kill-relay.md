# NW567: a node that relays backups exits at a slow link

## Found by

A review of the memory bounds, and then a test on real processes of several hosts.

## Symptom

Seven ranks sent 19 MiB of results each to a holder on another host, through a node with 64 MiB to spare whose next link ran at 10%. That node exited with `std::bad_alloc`. Release 0.5.0 does the same.

## Cause

A relay's limit counts only dispatch and combine records. Routed backup rows are bounded only by the sources' windows, which are 16 to 20 MiB for each source and holder, and follow the holder's disk instead of the path.

## Fix

None: the bug is open. These options were considered, and none was built.

| Option | Obstacle |
|---|---|
| The relay stops reading the link | It stops control messages too, and can deadlock a ring |
| A smaller window, or one that follows the credit's rate | It bounds nothing for many sources, and credit comes only for each 2 MiB |
| The relay drops rows, and the holder requests them as in [ST563](ST563-holder-restarts-copy-forever.md) | The likely fix. A drop must return its credit, keep a seal that shares the row's record, and pass through planes. The window must also shrink, or the repeated rows fill the same queue |

## Cost

None.

## Test

`test_relay_of_backups_survives_a_slow_link` in `tests/network/test_node_memory.py` is an expected failure.
