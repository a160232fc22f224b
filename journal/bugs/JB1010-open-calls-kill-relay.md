# JB1010: other machines' open calls kill a machine without a rank

## Found by

A test on real processes under limits on their memory.

## Symptom

96 jobs on seven ranks pipelined 128 steps of one token each, and the eighth machine exited with 32 MiB to spare. After the fix of [JB1000](JB1000-open-calls-kill-nodes.md), 200 such jobs behind a blocked worker still ended two relays with 24 MiB.

## Cause

A holder's copy and a relay's step, about 0.8 KB, were created for each call of any machine, and lasted until its outcome.

## Fix

A holder admits each copy, as in [ST1008](ST1008-index-of-results-kills-holders.md). The steps of a shard have a buffer's limit. At that limit it closes those that await no answer and have no queued record, and drops the rows of a call while an earlier one of its job has tokens there.
A drop alone would not help, since its answer needs the step.

## What remains

The commit tree keeps a report for each call that is finished and undecided, and does not admit it.

## Cost

At the limit, a job's calls pass one at a time, and the status lacks the link loads of the closed steps.

## Test

`FlowControlTest.HostWithoutMemoryTakesTheTokensOfFewCalls`, and the quarter of the simulator's seeds without spare memory.
