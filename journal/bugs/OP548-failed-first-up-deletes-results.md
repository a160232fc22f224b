# OP548: a first `up` that fails deletes acknowledged results

## Found by

Independent testing of the operator's tools.

## Symptom

One node hung at the first start, so `up` kept waiting while the others acknowledged steps. When it failed or was interrupted, it deleted the cluster.

## Cause

On one host, the guard deleted all files until `up` had returned.

## Fix

`up` creates the file `is_unused`, and a node deletes it before it reads from any client. The guard ends the processes, and deletes the cluster only if the file still exists. A deletion needs no free space.

## Cost

After a client, even `status`, has connected, a failed first start leaves a stopped cluster.

## Test

`test_failed_first_start_keeps_acknowledged_results` in `tests/operations/test_launch_guard.py`.
