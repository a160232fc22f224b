# PL49: a change of a dead root's rebalancer delays the repair by 15 s

## Found by

Independent testing of the core.

## Symptom

The root and two other machines were killed during a change of the rebalancer. Tokens were refused for the whole outage of 13 s, and the change came into use
20 ms after their return.

## Cause

The change could not switch, since an expert's only new host was dead. The log does not say who requested a change, so the new root waited 15 s for a client
to repeat an explicit request. The rebalancer starts no repair during a change.

## Fix

With `--rebalance-slots`, a change whose request the root does not know waits 1 s for its new host, as a computed one does.

## Cost

With the rebalancer, an explicit placement is abandoned, with an error, if its requester and a new host are both absent for 1 s after a change of the root.

## Test

`PlacementChangeTest.NewRootAbandonsTheRebalancersChangeIfTheNewHostsWorkerDies`.
