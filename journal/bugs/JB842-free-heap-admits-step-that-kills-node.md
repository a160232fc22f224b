# JB842: free heap admits a step that then kills its node

## Found by

A stress test on real processes under limits on their memory.

## Symptom

A node with 400 MiB to spare committed 18,000 MXFP4 tokens. It then admitted 11,500 BF16 tokens, which fit alone, and exited with `std::bad_alloc`. A control group ended it too. Release 0.5.0 does the same.

## Cause

The admission counted all free blocks of the heap, which held the first step's results. Batches, terms and disk buffers come from pools that map new regions, and cannot use those.

## Fix

What is counted can now be used.

- The host and the control groups get the free heap back through `malloc_trim`, which runs before a refusal. So it does not count for them.
- A resource limit keeps counting it. There, only the part of the main heap that can hold whole regions counts, and a pool that cannot map a region takes one from the heap.

Counting no free heap under a resource limit was rejected: one large step would make the node refuse later ones for good.

## Cost

Under a resource limit, free blocks below 2 MiB and those of other threads' arenas no longer count, so a step near the limit can be refused. Without one, a measurement no longer walks the heap.

## Test

`test_step_can_use_the_heap_that_an_earlier_one_has_freed` in `tests/network/test_node_memory.py`.
