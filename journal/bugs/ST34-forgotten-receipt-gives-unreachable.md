# ST34: an expired result is unreachable while a machine is absent (no bug)

## Found by

Independent testing of the core.

## Symptom

A rank received a step and then left 1,500 steps unclaimed. While another machine was dead, a fetch of the first gave `ResultUnreachable`, and else `ResultExpired`.

## Cause

The cluster remembers 1,024 ranges of a rank's receipts. Without the receipt, it cannot always tell this step from an unclaimed one whose only copy is on the absent machine,
as after a change of the rank's tracker.

## Fix

None to the code: *expired* would be a wrong, final answer for that unclaimed step, whereas *unreachable* promises no rows. The store's README had omitted the case.
