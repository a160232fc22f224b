# PL405: at a limit on threads, each root exits

## Found by

A test at the limits, with `RLIMIT_NPROC` on serving nodes.

## Symptom

The first placement search ended three of four machines within a second. So did a paused etcd leader.

## Cause

A serving node created threads for searches, election requests and its disk's first task, and the exception left the event loop.

## Fix

The disk's thread starts with the node. A search is deferred, an election is left to etcd's own timeout, and `RunInParallel` continues with the threads that it gets. Starting all of them with the node would cost two more threads on each of 1,000 machines, for work that only the root does.

## Cost

A node has its disk's thread before its first result.

## Test

`tests/network/test_thread_limit.py`, and `RepairIsRepeatedAfterALackOfMemoryOrThreads` in `RebalancerTest`.
