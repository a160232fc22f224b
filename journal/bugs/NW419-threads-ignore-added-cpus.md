# NW419: threads cannot use CPUs that are added to their cpuset

**Open.**

## Found by

A test on real processes in a cpuset.

## Symptom

After small steps, threads of nodes and clients stay on their two CPUs when the cpuset grows to three.

## Cause

As read from the code: `MoveToCpu` restores the mask that it has read, which is the cpuset's. Since Linux 6.2, the kernel records it as the user's request, and intersects each later cpuset with it.

## Test

`test_threads_can_use_a_cpu_that_is_added_to_their_cpuset` in `tests/network/test_open_processor_bugs.py`, an expected failure. Only `--runxfail` runs it.
