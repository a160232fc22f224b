# ST38: the crash of one host cuts off all copies of a result

## Found by

Independent testing of the core.

## Symptom

Four hosts ran one plane of `mesh:2x2x4` each. After the crash of the second, the results of the first were unreachable until it returned. A ring of hosts showed the same once one had left.

## Cause

The crash domains of ST27 covered only the crash of one machine. The second copy was on the adjacent host, which connected the rank's host to the others.

## Fix

Each largest part that the crash of a host or rack leaves gets a copy (`ListPartsAfterGroupCrashes`). Where the disks or a drain rule that out,
the domains for one machine still apply.

## Cost

On a line of hosts, backups travel farther, and the middle host of an odd line holds none. The loss of one host of a ring makes repairs move more results. While the only other
domain has slow or full disks, results count as under-replicated. Each node searches the graph twice in each epoch for each host and rack with several machines.

For a host whose crash leaves three or more parts, see ST40.

## Test

`HostCrashTest.LargerSideOfACrashedHostOrRackHasEveryResult`.

## Superseded

A fetch now reads from live non-members, so holders no longer depend on the graph. This fix is deleted, with the tests of its mechanism ([ST47](ST47-additional-copies-exceed-the-disk-bound.md)).
