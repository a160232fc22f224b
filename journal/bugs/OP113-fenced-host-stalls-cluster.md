# OP113: one fenced host keeps all hosts from serving

## Found by

Independent testing of the fix of OP110.

## Symptom

A host's DNS name returned to an earlier address at a restart of all hosts. While that host could not publish the address, no host served, and no log named the cause.

## Cause

The address stays fenced until its host publishes it. The other hosts had resolved the same address, so they kept the host's link states, and the candidate repeated an epoch that etcd rejected.

## Fix

An epoch's transaction also reads the fence keys. If it fails, the candidate logs each fenced host's name and address, and treats its links as down until its link states have another address or generation. A candidate whose own host is fenced resigns. etcd still checks each epoch.

## Cost

One range read in each epoch's transaction. It takes one failed transaction to learn of a fenced host; see also OP118.

## Test

`test_other_hosts_serve_while_one_has_a_fenced_address` in `tests/network/test_dns_names.py`, and `LinkStateDatabaseTest.OmitsFencedMachineUntilItsGenerationRises`.
