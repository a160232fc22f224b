# OP37: a rotation to credentials without `authority.key` breaks named members

## Found by

Independent testing of the operator's tools.

## Symptom

On a cluster with DNS names it never finished, and left a member out.

## Cause

Without that key, a member presents a certificate with addresses only, but its peer URL kept the name.

## Fix

`rotate` updates the peer URL before it restarts the member.

## Cost

Without the key, the addresses of the members cannot all change at once.

## Test

`test_rotation_to_credentials_without_the_key_of_the_authority_finishes` in `tests/network/test_dns_names.py`.
