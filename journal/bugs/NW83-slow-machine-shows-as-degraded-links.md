# NW83: a machine that lacks CPU time shows as six degraded links

## Found by

One failure of `test_torus_on_veth_pairs_avoids_links_that_the_kernel_slows_or_takes_down` on a loaded host.

## Symptom

`degraded_links` listed healthy cables, for which the manual says "repair the link".

## Cause

The first guess was the rate estimator: a sender that loses its CPU between a read of TCP's counters and its next write lets the kernel's queue drain, and the gap counts as backlog.
A build that logged the counters whenever an estimate fell never logged one. The test's 64 nodes ran on real veth pairs, for six steps in each of these settings:

| Lack of CPU | Degraded links |
|---|---|
| All nodes and 4 busy loops on 2 cores | None |
| All nodes and 10 busy loops on 1 core; steps of 5-15 s | None |
| 4 nodes at nice 10, beside 4 busy loops on 1 core | All 24 outgoing links of those nodes, at 0.06-0.23 |
| 4 nodes stopped for 150 ms after each 2 ms | The same 24, at 0.05-0.10 |

So it takes *unequal* shares of the CPUs, as a host gives when other programs crowd some of its cores. The [stall monitor](../slow-machines.md) then rightly calls a node slow.
But it told the router by adding busy time to the node's links, so nothing downstream could tell a CPU from a cable. The status guessed `slow_machines` back from the pattern of the links, and listed the links as well.

The monitor also rated a stalled node by its throughput when it had nothing to send, which always gives the lowest estimate.

## Fix

A link state has `forwarding_capacity` beside the capacities of its cables. Routes, the link damper and the silence timeout use the smaller of the two, as before.
The status reports each under its own name, and the guess is deleted. Windows in which a node sends only heartbeats no longer count as stalls.

Leaving a slow machine's links out of `degraded_links` by the same guess was rejected. It fails for two adjacent slow machines, and while only some of a machine's links have a new sample.

## A second cause, in the test

With the links reported correctly, the starved runs came within 1% of another limit of the test, or exceeded it: the slowed cable's bytes over the ideal switch's, 1.30-4.51 for 0.35 on a quiet host.
The router had put no byte of a step on that cable. It carried 13 kB/s of probes and heartbeats, also on an idle cluster, and the test counted them for as long as `bench` ran, including its start and its verification.
The ratio thus grew with the wall time, and reached the limit at about 7 s. `tools/real_links.py` now measures the idle rate and subtracts it. The limit fell from about 1.48 to 1.1, which is more than the 0.35 that was taken out, and the idle rate has a limit of its own.

## Cost

Four bytes in a link state, and 5 s in the test. `measured_fraction` no longer shows a slow machine's estimate; `step_fraction` does.

## Test

`StatusServiceTest.SeparatesAdjacentSlowMachinesFromASlowLinkAndRoutesAroundBoth` and `StallMonitorTest.IgnoresStallsWhileOnlyHeartbeatsAreSent`.
