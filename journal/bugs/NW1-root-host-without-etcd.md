# NW1: no root is elected when the root's host loses etcd

## Found by

Independent testing of the core.

## Symptom

With etcd unreachable from the root's host only, nothing committed, although the other hosts had etcd's quorum.

## Cause

A resignation ended after 5 s, and each candidate needed 3 s to find that etcd does not answer. The candidacy cycled among the host's first machines.

## Fix

A resignation lasts until the machine's own read or write succeeds. It checks after 5 s, doubling up to 40 s. `SelectCandidate` prefers the host with
the fewest resigned machines, so one timeout moves the candidacy to another host.

## Cost

Each resigned machine reads etcd at least every 40 s during an outage.

## Test

`SlabTest.MachineOfAnotherHostTakesOverFromRootWhoseHostLostEtcd`.
