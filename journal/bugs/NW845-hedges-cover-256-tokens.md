# NW845: a short step of 1,000 tokens waits for the eviction of a paused relay

## Found by

Independent testing of hedging, on real processes.

## Symptom

A step of 1,000 tokens, whose links need 2 ms, took 0.73-0.78 s instead of 0.02 s beside a paused relay.

## Cause

A shard could hedge 256 tokens at once, and the send window admits more. The others waited for the epoch, so the 256 hedges were wasted.

## Fix

The burst is the number of tokens that the job has in flight on the shard, and 256 more. The budget still refills by one for each 128 sent tokens. The step now takes 0.04-0.05 s, in three runs on a loaded host.

## Cost

A false suspicion between hosts ([NW151-r](NW151-r-false-suspicions-hedge-a-short-step.md)) can duplicate a whole window of a short step instead of 256 tokens. The long-run share of hedges is unchanged.

## Test

`HedgeTest.HedgesCoverEveryTokenInFlight` and `HedgesStopAtTheBudget`. Only `--runxfail` runs the case on real processes, in `tests/network/test_open_routing_bugs.py`.
