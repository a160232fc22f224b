# OP21: DNS names that are added at a restart never reach etcd

## Found by

Independent testing of the operator's tools.

## Symptom

After all addresses had changed, etcd had no quorum, although the host file had names.

## Cause

Peer URLs were updated once, before the start, when a restarting cluster has no quorum.

## Fix

`DeploymentWatcher` repeats the update until it succeeds, and when the URL changes. `up` and `rotate` also make it before they return.

## Cost

None.

## Test

`test_names_that_are_added_at_a_restart_survive_new_addresses` in `tests/network/test_dns_names.py`.
