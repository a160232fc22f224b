# PL73: a kill during rebalancing delays the repair by 5 s

## Found by

Independent testing of the core.

## Symptom

A machine was killed while the rebalancer moved experts to it. Tokens of its own experts were refused for 6 s.

## Cause

The change was abandoned after 1 s, and the delay before its repetition also applied to the repair.

## Fix

That delay ends once a host is missing that served when the abandoned change was requested.

## Cost

None. The repair still waits for the 1 s in which the change awaits the lost host.

## Test

`RepairTest.AbandonedChangeDoesNotDelayTheRepairOfALaterFault`.
