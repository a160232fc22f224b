# PL28: after an eviction during a load, steps time out on experts that the worker holds

## Found by

independent testing of placement changes

## Symptom

A machine was paused for a second while its worker loaded a further expert. Until that load ended, every step with a token for the worker's
other experts timed out.

## Cause

The new attachment forgot the confirmed experts, and its request waited behind the running load.

## Fix

The loader of a detached worker stays with its connection. A worker counts as available while it holds the experts of the placement in use.

## Cost

None.

## Test

`ServesItsExpertsAfterReattachmentDuringLoad`.
