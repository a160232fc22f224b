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

An admission was built, and not kept: `experiments/placement_memory_check.patch`. Before it records a large placement, the root asks each member for its free memory, and rejects the change unless that is twice the placement's size, and four times on the root.
Those factors come from changes of a placement of 80 MiB, in which members grew by about 100 MiB and the root by up to 245. These are repairs of 8,192 experts in 256 layers on real processes, mostly one run each, by the MiB to spare:

| Limit | Without the check | With it |
|---|---|---|
| A member has 15 | Repaired | Rejected |
| The root has 100 | Repaired | Rejected in two of three runs |
| The root has 80 | The root exits | Rejected once, and then the root exits |

So it withheld repairs that fit, and the root still exited, before its check. That exit was not traced. The runs preceded the fix of [JB842](JB842-free-heap-admits-step-that-kills-node.md), so the measurements included all free heap.
A complete fix must also admit the rebalancer's computation and the request's copies, and cover machines that apply the placement when they rejoin.

## Cost

None at ordinary sizes.

## Test

`PackedHostsTest`, and `RepairIsRepeatedAfterALackOfMemoryOrThreads` in `rebalancer_test.cc`.
`test_node_survives_a_placement_that_does_not_fit_its_memory` in `tests/network/test_node_memory.py` is an expected failure.
