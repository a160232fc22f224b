# PL404: the repair of a large placement ends each root

## Found by

A test at the limits: 8,192 experts, 1,024 layers and a limit on address space.

## Symptom

After one machine's death, the root grew from 0.2 to 1.8 GiB and exited, and so did its successor.

## Cause

A repair held the host lists of all layers several times, at 56 bytes an expert, and nothing caught a failed allocation.

## Fix

A repair unpacks one layer at a time, and keeps its targets in 4 bytes an expert. If an allocation fails, the rebalancer logs the sizes and tries again after 5 s. A root's own stall no longer counts towards etcd's timeout; a grace of 0.1 s after it had not sufficed.

The first attempt repaired 128 layers in each change. That was worse: every change rebuilds the whole placement on every node, so five of the eight took 59 s on a loaded host, and the root still ran out of 900 MiB.

Applying a placement is no optional task, so it is admitted before the log has it. The node that has the request asks every member to reserve 20 times the size of its rows, and only then sends it to the root.
After a refusal the root gets only that error, and records it, since another node may have forwarded an earlier attempt. Each node keeps 6 times the size reserved for snapshots, and the rebalancer's search is admitted too.
[Measurements](../memory-bounds.md#placements).

## Failed attempt

`experiments/placement_memory_check.patch` had the root ask the members. The root then already held the request several times, and the search that had produced it. With 80 MiB to spare it rejected a repair once, and then exited.

## What remains

A machine that joins with too little memory for the log's placement exits while it catches up. The root plans a change on its event loop, for seconds at the largest size.

## Cost

None below 98,304 slots in all rows. Above, a change takes one more round trip, and is refused unless every member could be its root. A member alone would need about half of that.

## Test

`PackedHostsTest`, `RepairIsRepeatedAfterALackOfMemoryOrThreads` in `rebalancer_test.cc`, and `test_node_survives_a_placement_that_does_not_fit_its_memory` in `tests/network/test_node_memory.py`, for the root, the requester and a member.
