# JB1011: pipelined steps with data threads kill a node of a shared control group

## Found by

A test on real processes under limits on their memory.

## Symptom

Eight nodes with two data threads each shared 512 MiB. The steps of four jobs, of hidden size 256, failed with `NO_CAPACITY`, but the kernel killed a node nevertheless.

## Cause

Not traced. At this hidden size, the tokens' state and the holders' indexes are as large as the rows, and neither was admitted.

## Fix

Those of [JB1001](JB1001-token-state-kills-source-or-relay.md), [ST1008](ST1008-index-of-results-kills-holders.md) and [ST1100](ST1100-disk-backlog-exceeds-margin.md), after which the case passed.

## Test

The seeds of `check-history limits` with a shared control group.
