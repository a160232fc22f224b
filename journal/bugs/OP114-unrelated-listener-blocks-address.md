# OP114: an unrelated listener keeps a host from regaining an address

## Found by

Independent testing of the fix of OP110.

## Symptom

A host's DNS name returned to an earlier address, and another cluster with the same ports ran at the address that it had left. The host logged "still runs at" and stayed evicted until that cluster stopped.

## Cause

`RequireStoppedPredecessor` takes any listener for the host's predecessor, so the host does not publish its address. Since OP110, a host at a fenced address cannot be a member.

## Fix

Open. The other hosts serve (OP113). The probe must authenticate the listener, which has not been tried. Skipping it for a directory that has the record's generation was rejected: a copy of that directory could displace the running host.

## Cost

None.

## Test

`test_host_regains_its_address_beside_an_unrelated_listener` in `tests/test_dns_names.py`, an expected failure.
