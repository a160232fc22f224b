# PL12: two concurrent drains both report safe, although one undoes the other

## Found by

independent testing of placement changes and of the operator's commands

## Symptom

Two `drain` commands exited with 0, and one of their machines still had experts.

## Cause

Each computed its rows from the same old placement, and the root installed one after the other.

## Fix

A computed request names the version and the drained set that it assumed, and the root abandons it if either has changed. The command then
computes again. `drain` also repeats its check of the remaining machines after it has marked its own, and keeps the mark if the outcome of
its change is unknown, or if another command has moved the experts.

## Cost

Fields in the client protocol.

## Test

`test_concurrent_drains_both_succeed` and `AbandonsComputedRequestWhoseBasisHasChanged`.
