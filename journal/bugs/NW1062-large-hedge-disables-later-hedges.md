# NW1062: one large hedged step turns off the hedges of later small ones

## Found by

Independent testing of the fix of [NW845](NW845-hedges-cover-256-tokens.md), on real processes.

## Symptom

After a hedged step of 4,000 tokens, steps of 8 tokens waited for each pause of a relay: 0.40 s instead of 0.03 s.

## Cause

The shard had one debt, but its limit came from the present step's size.

## Fix

The burst of a job's tokens in flight and the reserve of 256 hedges have separate debts. The reserve is used last and repaid first, so a small step never has fewer hedges than in 0.5.0.

## Cost

None. A second large step is covered only once 128 tokens have been sent for each hedge of the first.

## Test

`HedgeBudgetTest`.
