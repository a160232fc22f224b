# NW413: a cut link beside a slow one stalls a short step

## Found by

A fault test on real processes.

## Symptom

If a link runs at 25% and one of the next machine is cut, a short step takes 0.75 s, until the link's eviction.

## Cause

The slow link's detours and its tunnel crossed the cut link, and only its sender knows them. Also, a machine that only forwards a record did not probe its links, and neither did a member that awaits the log of a new epoch.

## Fix

The sender floods such a link as *delayed*, and all machines treat it as unresponsive. A machine probes a link that has taken a token or a routed record and is silent since. On 32 quiet cores, in three runs alternating with 0.5.0, the step took 35-39 ms instead of 0.73 s.

Rejected unbuilt: each machine computing all detours, which takes six searches for each degraded link, and blocking all degraded links, which leaves no route if many are.

## Cost

A byte in each link state, and a probe on a link that is silent after such a record.

## Test

`AcknowledgementsAvoidATunnelThroughACutLink` in `hedging_test.cc`, and `LinkProberTest.RelayOfABackupProbesItsNextLinkWithoutAStep`. Only `--runxfail` runs the case on real processes, in `tests/network/test_open_routing_bugs.py`.
