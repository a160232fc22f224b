# NW1183: `ready` succeeds on a side that another has just replaced

**A limit, which the manual states.**

## Found by

A fault test on real processes.

## Symptom

`ready` succeeded 0.3 s after a takeover by machines that the side's epoch had omitted, and that no link joined to it.

## Cause

Such a side has all its members, so only etcd can tell it. Its root learns of the takeover with its next write, within 5 s even if it is idle. Without etcd, it does not learn of it.

## Why it stays

A read of etcd for each probe would load the root with the probes of all hosts. A lease would delay every takeover by its length.
And a side without etcd cannot tell dead machines from a side that has replaced it, so a strict answer would make every cluster with one dead machine unready during an outage of etcd. A replaced side commits nothing.

## Test

`MembershipTest.IdleSideThatIsReplacedStopsServingWithinFiveSeconds` checks the bound.
