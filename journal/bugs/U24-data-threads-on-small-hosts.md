# U24: hosts with one core get four data threads and their reserve

## Found by

A [measurement on 64 hosts](../many-hosts.md).

## Symptom

With unlimited links, the nodes took 8.7 GB instead of 1.1 GB. Each had four data threads on its one core, and reserved 112 MiB for them.

## Cause

All hosts must have the same number of planes, so the default assumes 8 CPUs. Each plane had a thread, and each thread a reserve.

## Fix

The number of planes stays a setting of the cluster, and the number of threads is the host's choice: on one of several hosts, a node runs its planes on at most as many threads as it has CPUs.
The reserve is for each thread, and a node with one CPU has none.

Two options were not built. A default from each host's own CPUs would make unequal hosts refuse each other. A small host that keeps its tokens off the planes would still relay those of the others, on routes that do not know of its load.

## Cost

A small host still has a connection for each plane on each link. Its first large step pays the page faults that the reserve would have spared.

## Test

`DataThreadPlanTest`, and `test_planes_of_a_host_with_few_cpus_share_its_threads` in `tests/network/test_data_threads.py`.
