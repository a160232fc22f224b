# NW42: repeated failures of all links of one host restart the steps of other hosts

## Found by

Independent testing of the core.

## Symptom

The connections of one host were reset every 5 s, and connected again before it was evicted. A step with an expert call of 12 s on another host failed
with `TIMEOUT`.

## Cause

All links of the host are held down (NW3), but the members need them, so each further failure starts an epoch. An epoch cancelled the expert requests of
one-call steps, so no call that was longer than the interval of the epochs could finish.

## Fix

A request that is open at the end of an epoch continues, and its host keeps the reply until the step is decided, as in a two-call step. The source sends
each unfinished slot to the same replica again, and the kept reply answers it. The step above now takes 12 s.

No term counts twice: partial sums still end with their epoch, and a source takes the sum of one attempt. A kept reply has one term for each slot, answers only
a token with the same step tag, and ends with its worker's attachment. The requests of an evicted source are still cancelled.

## Failed attempts

Evicting a part that only held-down links connect was rejected unbuilt. It would lose the ranks and the unreplicated experts of that host, also for jobs whose
short steps are merely delayed.

## Cost

A host holds the terms of such requests until the outcome, or recomputes them if it lacks the memory. Tokens that were in flight keep their replicas in the new epoch,
although another might now be nearer. A worker also finishes the rows of a token that the new epoch refuses for another expert.

## Test

`test_long_expert_call_finishes_while_all_links_of_another_machine_keep_failing`, and the tests of kept requests in `ExpertHostTest`.
