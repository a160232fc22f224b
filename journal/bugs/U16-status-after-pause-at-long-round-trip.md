# U16: `status` fails after a pause of etcd's leader at a round trip of 300 ms

**Not reproduced.**

## Found by

A note on version 0.5.0, without logs.

## Symptom

`status` failed or timed out.

## Attempt

One run of `experiments/long_round_trip.py --busy-loops 0`, on real processes beside a load of over 400. All six calls of `status` during the pause reported a serving cluster and named the paused member, in 5.5 to 7.0 s. The calls after it took 4.0 to 5.4 s.
The creation took 37 s; [its parts](../start-at-long-round-trips.md) are known.

## Test

None. That experiment takes two minutes.
