# NW8: oversubscribed CPUs evict a live machine

Fixed within a host. Open between hosts.

## Found by

Review of the history.

## Symptom

One node at `SCHED_IDLE`, on a CPU with 32 busy loops, was evicted in all five runs.

Uniform overload rarely shows it. In 13 runs with 27 to 216 mostly idle nodes and 8 to 200 loops on two CPUs, no machine was evicted. One of them, with 27 nodes
at nice 19 and eight loops, reset a healthy link as silent.

## Cause

A node lengthened its timeout by the lateness of its own heartbeat thread, and assumed that its neighbors were as late. But each CPU has its own queue.
Before that reset, the neighbor was 1,053 ms late, while the node that reset the link had never been 100 ms late.

## Fix

When the timeout of a link within a host expires, the node reads the state of the neighbor's heartbeat thread from `/proc`. A runnable thread counts as a heartbeat,
for at most 30 s without a frame. A paused process is not runnable. One that was paused while it waited for a CPU took 9.7 s to evict (one run).

Two alternatives were not built. A timeout from the neighbor's earlier lateness misses a sudden overload. The state of the event loop's thread would hide a cut link of a busy neighbor.

## What remains

A neighbor on another host or in another PID namespace cannot read that state. Neither can it see a virtual CPU that the hypervisor withholds. There, a sudden stall longer than
the detection time looks like a pause or a power loss, and evicts the machine until it ends. A longer timeout would give up the promised detection time.

## Cost

A few reads of `/proc` for each expired timeout. On an overloaded host, a cut link can be detected some timeouts later.

## Test

`test_machine_without_a_cpu_is_not_evicted_on_one_host`. `test_machine_without_a_cpu_is_not_evicted_by_other_hosts` is expected to fail.
