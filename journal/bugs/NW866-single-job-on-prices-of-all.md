# NW866: a single job's step after one of all jobs exceeds the load limit

## Found by

An independent test of link loads on real processes.

## Symptom

With a job for each of 27 ranks, a step of 512 tokens on one rank had 1.3 to 1.4 and took 3.5 times as long as its others.

## Cause

The [prices of the whole demand](../routing-layer-demand.md) caused it. They make one of a source's links the cheapest, and the step started at the pace of its mean link, so most tokens left on them.

## Fix

Without a round's prices, a source raises the cost of each of its links that exceeds its share of the trees. That share is an equal one if the other jobs are known to be idle, and the step then starts at the pace of its busiest link.
The case has 0.32 to 0.34 at 5 Mbit/s.

## Cost

At 20 Mbit/s, where the step is short, it has 0.5 to 0.83 after a step of all jobs. Version 0.5.0 had 1.09 in the first such step, and then returned to prices for the one job, which give 0.32 and half the time.

## Test

`AdaptivePolicyTest.SingleJobBalancesItsOwnLinksOnThePricesOfAllJobs`.
