# PL15: `get_placement` on an evicted host returns the old placement

## Found by

independent testing of the core

## Symptom

A client on a host that was cut off got the placement from before the cut, while `status` there refused to answer.

## Cause

The node answered from its replica without any check.

## Fix

The client first asks that node for the status, which it gives only while its side has a quorum, and normally as of the root's present
state. Confirming each read through etcd would break `status` while etcd is down.

## Cost

`get_placement` takes as long as a status, and raises `Unavailable` without a quorum.

## Test

`test_machine_that_is_cut_off_gives_no_placement`.
