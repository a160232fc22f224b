# JB578: without etcd, any machine's death turns non-durable refusals into timeouts

## Found by

A test of the fix of JB409 with three faults at once.

## Symptom

With two etcd members paused and an unneeded machine dead, each step with a refused token timed out.

## Cause

A side that cannot record a loss may be the one that is cut off from etcd, and so may have been evicted.

## Fix

Open. A closed connection does not prove that the missing machines are dead, so trusting it would bring the wrong refusal of JB409 back. The timeout names etcd.

## Cost

This is a cost of that fix.

## Test

None.
