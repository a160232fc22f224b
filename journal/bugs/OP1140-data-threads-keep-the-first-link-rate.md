# OP1140: `configure --link-rate` does not reach the batching of data threads

## Found by

A review of the code.

## Symptom

None was measured. After a higher rate, a data thread could sleep longer between two rounds than its links allow.

## Cause

The thread's `BatchingPolicy` kept the rate of the start.

## Fix

It takes the rate from its links in each round.

## Cost

One division a round.

## Test

None: only the duration of a sleep changes.
