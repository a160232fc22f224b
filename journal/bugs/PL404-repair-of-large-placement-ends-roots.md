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

## What remains

Applying a placement is no optional task. A node that cannot hold two placements and a snapshot, which is several hundred MiB at this size, still exits. The root also plans the change on its event loop, for seconds at this size.

## Cost

None at ordinary sizes.

## Test

`PackedHostsTest`, and `RepairIsRepeatedAfterALackOfMemoryOrThreads` in `rebalancer_test.cc`.
