# OP116: an etcd member's source address changes after its start

## Found by

A review of the fix of OP115.

## Symptom

A route's source address changed after a member had started. The member did not form a cluster with a second one.

## Cause

etcd checks a peer's source address against its certificate, which has the source addresses as of the member's start.

## Fix

Open. `hulmesh down` and `hulmesh up` on the member's host issue a new certificate. Certifying all local addresses was tried and caused OP115. Renewing the certificate when a route changes has not been tried.

## Cost

None.

## Test

The case `source_change` in `tests/test_secondary_addresses.py`, an expected failure.
