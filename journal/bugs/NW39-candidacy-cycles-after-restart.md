# NW39: the candidacy cycles on a host without etcd when the other hosts have restarted

## Found by

Independent testing of the core.

## Symptom

One host of 32 machines had no path to etcd. After a restart of the other, nothing committed for 97 s.

## Cause

Members preceded restarted machines in the election, whatever their host. Each needed 3 s to resign.

## Fix

Only the present root precedes the machines of the host with the fewest resignations.

## Cost

A drained root stays while every other host has a resigned machine.

## Test

`SlabTest.RestartedMachinesTakeOverFromMembersWhoseHostHasNoEtcd`.
