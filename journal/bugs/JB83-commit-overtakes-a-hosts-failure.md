# JB83: a two-call step commits with refusals although its host lacked memory

## Found by

The simulator, in 1 of 4,000 seeds, after the data plane had got its queues of commands and events. It was never released.

## Symptom

A rank without tokens had no memory for a token that was dispatched to it. The step should have failed with `NO_CAPACITY`. It committed with that token refused, and the rank never got its `DispatchComplete`.

## Cause

The shard reports that failure as an event. The barrier arrived while the event was queued, and the rank, whose empty results were confirmed long before, reported the call as finished.

## Fix

A two-call source counts as confirmed only after each shard has answered the barrier. Those answers follow the failure in the same queue.

## Test

The simulator's check of refusals. No script covers it.
