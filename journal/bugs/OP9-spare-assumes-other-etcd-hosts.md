# OP9: a spare removes another host's healthy member

## Found by

Independent testing of the operator's tools.

## Symptom

In a cluster that version 0.1.0 had created without `etcd` marks, a spare assumed the newer default hosts, and took over a healthy member.

## Cause

The record of the hosts of the members was written only by a move.

## Fix

A host whose member has data writes it if it is absent. A new directory never does.

## Cost

None.

## Test

`test_spare_takes_the_hosts_of_the_members_from_etcd` in `tests/operations/test_spares.py`.
