# OP74: under a service manager, the upgrade succeeds and leaves version 0.3.0 running

## Found by

Independent testing of the operator's tools.

## Symptom

The units restarted the old program after `down`. The new `up` printed "serving", and new clients could not connect.

## Cause

The report that `up` reads from a node had no version, and the manual did not say to stop the units.

## Fix

The report has the protocol version, and each command that reads one of another version fails with the remedy. The manual says to use the service manager.

## Cost

None. `down` still cannot tell whether a service manager will restart its processes.

## Test

`test_up_refuses_a_running_node_of_another_version` in `tests/operations/test_cluster_lifecycle.py`.
