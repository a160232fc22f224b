# OP128: a spare inherits its predecessor's unfinished rotation

## Found by

Independent testing of the fix of OP120.

## Symptom

A host begins a rotation alone, and a spare replaces it. On a host that has missed the previous rotation, `rotate` to the current credentials waits for its timeout, and exits with 1, naming the replaced host. Its own rotation has finished, and it can start.

## Cause

The record in etcd belongs to the host's index, and a replacement does not reset it. Since OP120, `IsPartialRotation` also counts a record whose previous credentials are the target.

## Fix

The transaction in which a spare publishes its address deletes the record. A new directory at the same address publishes nothing, and so keeps it; `rotate` to the current credentials on all hosts clears that one.

## Test

`test_late_host_rotates_after_a_host_with_an_unfinished_rotation_is_replaced` in `tests/operations/test_replaced_hosts.py`.
