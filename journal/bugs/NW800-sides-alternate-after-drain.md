# NW800: after a drain and a split, the sides evict each other for ever

## Found by

A test of the first fix of NW570.

## Symptom

A new epoch came every 2 s.

## Cause

That fix compared only undrained machines, while the quorum counts all. One side then had the quorum, and the other the larger size.

## Fix

The size rule counts what the quorum counts. The undrained machines are only a further condition.

## Cost

None.

## Test

`SidesDoNotAlternateIfTheLargerOneIsMostlyDrained` in `MembershipTest`.
