# U19: `reference` exceeds a load ratio of 1.2 on separate hosts without a fault

## Found by

The measurements [on 64 hosts](../many-hosts.md#version-050-on-64-hosts), and again [on 256](../time-small-steps.md#separate-hosts) with two machines and two cores each.

## Symptom

With no injected fault, 5 of 24 steps had ratios of 1.25 to 1.34, in a build near bfce02b1. With cd30542c, 3 of 16 had up to 1.25.

## Cause

Two neighbors of the hot machine 334 were [reported as short of CPU time](../slow-machines.md), at 22% and 27% of their rate. Routes then avoid their links entirely, while `bench` compares with a switch of six healthy ports.

| Steps | Slow neighbors | MB on the ports of machine 334 | Load ratio |
|---|---|---|---|
| 0-12 | None until step 12 | 4.3-4.9 on all six, in steps 1 and 9 | 0.92-1.07 |
| 13-18 | 333 | 5.3-5.8 on five, and 0.0 | 1.06-1.14 |
| 20-23 | 333 and 270 | 6.6-6.8 on four, and 0.0 twice | 1.31-1.34 |

The report outlasts its reason. It begins after three windows in which a machine is denied a CPU for 50% of the time, and stays while that is 15% and the machine is an outlier among its neighbors.
Machine 333 waited for 20-41% of each step, with 22 MB of traffic or with 1 MB. A machine that was never reported waited for up to 28%, and carried its 22 MB. Without traffic a machine also uses less CPU time, which raises the slowdown that it compares with its neighbors'.

In the run of cd30542c, the busiest link belonged to the hot machine 248 in 13 of 16 steps, and four of its neighbors had such events. The run on 64 hosts kept no events.

## Open

Nothing was changed, since the hosts were no longer available to test a change. The candidates are to end the report below a higher share than 15%, and to give a slow neighbor of a hot machine the share of traffic that its reported rate allows.
`hulmesh status` names such machines. `StallMonitorTest.ReportEndsOnceTheStallsAreTooShortForANewOne` is an expected failure. A higher share alone would also end the report of a machine under a quota, whose stalls fall once its traffic has drained.
