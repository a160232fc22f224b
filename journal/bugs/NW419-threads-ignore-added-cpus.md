# NW419: threads cannot use CPUs that are added to their cpuset

## Found by

A test on real processes in a cpuset.

## Symptom

After small steps, threads of nodes and clients stayed on their two CPUs when the cpuset grew to three.

## Cause

`MoveToCpu` restored the mask that it had read, which is the cpuset's. Since Linux 6.2, the kernel records it as the user's request, and intersects each later cpuset with it. The home CPUs of polling threads were also chosen only once.

## Fix

A thread whose mask equals its cpuset requests all CPUs again. A narrower mask, as from `taskset`, is restored. While a node polls, it chooses the home CPUs of its threads and clients anew once a second.

Linux does not report the request itself, so a `taskset` of exactly the cpuset follows that cpuset when it grows. The number of data threads and the batching delays remain those of the start.

## Cost

Two more system calls for each move, of which a thread makes at most 50 a second.

## Test

`MoveToCpuTest`, which needs a writable cpuset of cgroup v1. Only `--runxfail` runs the case on real processes, in `tests/network/test_growing_cpuset.py`. The new choice of home CPUs has no test.
