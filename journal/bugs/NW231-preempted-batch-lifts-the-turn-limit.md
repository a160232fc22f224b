# NW231: one preempted batch lets a prefill delay decode steps

## Found by

A measurement of [job isolation](../job-isolation.md) on an overloaded host. No release has this bug.

## Symptom

A decode step beside a prefill took 0.98 s, where the others took 0.08 s at most.

## Cause

A worker computed the rows of a turn from a least-squares fit of its calls' fixed cost and cost per row. One preempted batch of one row made the fit attribute all time to the fixed cost, and a turn then had no limit.
The policy alone shows that: after 30 batches of one or two rows at 0.2 ms and one of 30 ms, the limit was 2^32 - 1 rows, even after 12 large batches. That the slow run had such a batch is an inference.

## Fix

A turn has the rows that its time allows at the speed of the latest large batch. A small batch can only raise that. The same input now gives 100 to 366 rows, or 20 to 73 ms.

## Failed attempts

A limit of twice the largest batch so far only postponed the effect by ten batches.

## Cost

A preempted large batch shortens the next turn.

## Test

`BatchWaitPolicyTest.OnePreemptedSmallBatchDoesNotLiftTheLimitOfATurn`.
