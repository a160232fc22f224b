# NW8: oversubscribed CPUs evict a live machine (partly open)

Fixed within a host, and between hosts where a real-time priority is permitted. The rest cannot be fixed.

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

A neighbor on another host cannot read that state. A machine that was alone on its host stayed a member beside 32 or 128 busy loops on its CPU, and at nice 19 beside 32,
but was evicted at nice 19 beside 128 (one run each). A node with links to other hosts now has a thread at `SCHED_FIFO`, which no ordinary process can delay. It sends
the heartbeats that the heartbeat thread owes. Giving that thread itself the priority was rejected unbuilt: its lateness lengthens the timeouts for the host's clients.

## What cannot be fixed

A host may deny the priority, or run none of Hulmesh's threads, as when a hypervisor or a cgroup's quota withholds its CPUs.

Take two runs that are equal until time t. In the first, the host's Hulmesh processes are paused at t. In the second, none of their threads gets a CPU from t until
t + 1 s. In neither does any code of Hulmesh run there in that second, and the kernel answers packets alike for a stopped and a runnable process. So the other
hosts receive the same packets, and decide the same. The promised detection time makes them evict the machine of the first run at t + 0.3 s, and so also that of the second.
A further process as a witness would need a CPU too, packets that the kernel sends later by itself also outlive a pause, and earlier lateness says nothing about a sudden stall. The eviction ends with the stall, and changes no result.

For a hypervisor, the proof is complete, since no code of the host runs. Under a quota or without the priority, it covers Hulmesh's own processes: only a witness that the operator runs outside the quota, or with a privilege, could tell the cases apart.

## Cost

A few reads of `/proc` for each expired timeout. On an overloaded host, a cut link can be detected some timeouts later.
The real-time thread wakes ten times a second, and delays a node's exit by up to 0.1 s.

## Test

`test_machine_without_a_cpu_is_not_evicted_on_one_host` and `test_machine_with_real_time_priority_is_not_evicted_by_other_hosts`.
`test_machine_without_a_cpu_is_not_evicted_by_other_hosts` also takes that priority away, and is expected to fail.
