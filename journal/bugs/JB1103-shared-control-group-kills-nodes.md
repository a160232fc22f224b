# JB1103: the tables of concurrent batches kill nodes of one control group

## Found by

`check-history limits`, the seeded run under limits.

## Symptom

Seeds 18 and 67 have six nodes in one control group, and batches of many small tokens with 32 experts each. The kernel killed two nodes in every run.

## Cause

No node sees another's reservations, so rows are checked again as they arrive. A client's message and a batch's tables are allocated at once, and six nodes admitted them against the same free memory.
We first suspected the pages of the rings. Samples of the page faults showed the decoding of the batches.

## Fix

Bytes that are not checked again must fit the shared memory once for each node of the host. A limit of one process is not affected.

## Cost

A batch of very many tokens needs its tables' size for each node of the host, even if only one rank sends one. That is about 200 bytes a token and 12 for each of its experts.

## Test

`MemoryAdmissionTest.UncheckedBytesMustFitSharedMemoryForEachNode`, and those two seeds.
