# ST1049: the repairs for a host's new disk kill a relay

## Found by

A test on real processes under limits on their memory.

## Symptom

On a line of 64 machines, a host's new disk and one slow link ended a relay with 32 MiB to spare.

## Cause

That of [ST1004](ST1004-relayed-repairs-kill-relay.md), found independently.

## Fix

That of ST1004.

## Test

That of ST1004.
