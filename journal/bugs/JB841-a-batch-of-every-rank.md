# JB841: a high-priority step waits for one batch of every busy rank of its worker

## Found by

A test of the fix of [JB417](JB417-prefill-on-another-rank.md) on real processes.

## Symptom

With a prefill on 15 ranks of one worker, one high-priority token on the 16th took 0.30 s, during which the worker started 17 batches.

## Cause

Jobs took turns only within a rank. The ranks got the worker's calls in the order in which they had begun to wait.

## Fix

Jobs also take turns for the calls, by the same fair queueing. The next batch is that of the first rank that has requests of the job whose turn it is. The token now takes 0.011 s and 2 batches.

## Cost

A pass over the waiting requests for each batch, once the worker has seen two jobs. Batches below 200 us skip it, and keep the old order.

## Test

`RankTurnsTest`. No test covers its use by `ExpertService`.
