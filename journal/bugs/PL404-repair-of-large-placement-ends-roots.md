# PL404: the repair of a large placement ends each root

## Found by

A test at the limits: 8,192 experts, 1,024 layers and a limit on address space.

## Symptom

After one machine's death, the root grew from 0.2 to 1.8 GiB and exited, and so did its successor.

## Cause

A repair held the host lists of all layers several times, at 56 bytes an expert, and nothing caught a failed allocation.

## Fix

A repair takes the layers of at most 2^20 experts, in rotation, and a request builds its rows one layer at a time. If an allocation fails, the rebalancer logs the sizes and tries again after 5 s.

## Cost

A placement of that size needs eight changes for one repair. One of 256 experts and 58 layers needs one, as before.

## Test

`RepairsALargePlacementInSeveralChanges` and `RepairIsRepeatedAfterALackOfMemoryOrThreads` in `rebalancer_test.cc`.
