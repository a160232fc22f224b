# OP111: an etcd member at a secondary address does not join

## Found by

Independent testing of the operator's tools.

## Symptom

The host file named each host's second address. `up` failed at its timeout with "waits for one more new member".

## Cause

etcd checks a peer's source address against its certificate. That had only the host file's address, but connections left from the primary one.

## Fix

A member's certificate also has the source address towards each host (see OP115 and OP116). This needs the authority's key, which `hulmesh rotate` adds to credentials of version 0.1.0.

## Cost

None.

## Test

`tests/network/test_secondary_addresses.py`.
