# ST16: one full host fails other hosts' steps

## Found by

Independent testing of the storage.

## Symptom

Every step of one host failed with `NO_CAPACITY` while another host's disk was full, although a third rack had space.

## Cause

A source gave up after 8 full machines, and the nearest 8 were on one host. Repairs had the same limit, and tried the same 8 for ever.

## Fix

The limit is for each host, and other hosts come first, as in ST13.

## Cost

A step that fits no disk asks up to 8 machines of each host.

## Test

`DiskFaultTest.FullHostLeavesBackupsAndRepairsToOtherHosts`.
