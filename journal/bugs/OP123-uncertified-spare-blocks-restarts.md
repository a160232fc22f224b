# OP123: a spare that its certificate does not name keeps other hosts from restarting

## Found by

Independent testing of upgrades.

## Symptom

A cluster had credentials without `authority.key` and a host file without `etcd` marks. The spare of an etcd host published its address, and only then exited with 1. After that, `up` failed on every other host, so etcd lost its quorum at the next restart.

## Cause

A new directory checked the certificate only for the etcd hosts that its host file implies, and that default has changed. An existing directory checked it for the members of other hosts too.

## Fix

A host checks the certificate again before it publishes an address, with the members that etcd records. An existing directory checks only its own member's address.

## Cost

None.

## Test

The two tests with the fixture `keyless_hosts` in `tests/operations/test_replaced_hosts.py`.
