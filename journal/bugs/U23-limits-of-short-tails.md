# U23: the short tail of small steps does not hold for every fault

**Limits, which the manual states.**

## Found by

A review of the measurements of [hedging](../hedging.md) and [job isolation](../job-isolation.md), and the simulator.

## Symptom and cause

The longest step of 19-27 ms beside a paused machine was measured for a relay or a replica.

| Case | What a step waits for | Why |
|---|---|---|
| The machine is a rank, or has the only replica | Its eviction | No other machine has its tokens or its expert, and a shorter timeout would evict live machines |
| It is the root | A successor | Only the root commits |
| The step's links need 100 ms or more | The eviction | Hedges after false reports multiplied such steps' load ([NW151](NW151-hedges-double-a-long-step.md)) |
| It lies on a shortest path to every machine that may hold the second copy | The eviction | A further holder is chosen only if no shortest path to it passes a suspect. Seen in the simulator on a 5x3 mesh whose last column is the second host |
| A large job runs on unlimited links | A CPU or the node's round: 5.0 ms instead of 1.0 | Jobs take turns on links and workers, and not within a node's round |

## State

Hedging now also covers [large short steps](NW845-hedges-cover-256-tokens.md), [relays of backups](NW414-paused-relay-of-backup.md) and [their planes](NW1180-backups-of-planes-are-not-probed.md). No fix of the last two rows was tried. All rows cost only time.

## Test

`hedging_test.cc` of the simulator has the cases that are covered. The last two rows have no test.
