# OP6: a replaced host without machines takes its name back

## Found by

Independent testing of the operator's tools.

## Symptom

While its spare was stopped, `up` on the old host succeeded, and the spare refused to start from then on.

## Cause

Only nodes synchronized `deployment.json`, so `has_unpublished_address` stayed set on a host without any.

## Fix

There, a child of the etcd member now does so. For existing directories, a host at its first address that has applied no record, and whose member has data, is no spare.

## Cost

One more process on such a host.

## Test

`test_replaced_host_without_machines_stays_out` in `tests/operations/test_spares.py`.
