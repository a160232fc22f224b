# JB1050: a two-call step's entries kill a relay

## Found by

A test on real processes under limits on their memory.

## Symptom

The center of a star of seven machines had 64 MiB to spare, no token and no expert, and exited during a dispatch.

## Cause

The relay's case of [JB1001](JB1001-token-state-kills-source-or-relay.md).

## Fix

That of JB1001. The step fails with both sizes.

## Test

That of JB1001.
