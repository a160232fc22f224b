# OP116: an etcd member's source address changes after its start

## Found by

A review of the fix of OP115.

## Symptom

A route's source address changed after a member had started. The member did not form a cluster with a second one.

## Cause

etcd checks a peer's source address against its certificate, which had the source addresses as of the member's start.

## Fix

Each second, a member's child process compares the routes' source addresses with the certificate, and reissues it if one is missing. So does a member that waits for its first start. etcd loads the file at each handshake.

## Failed attempts

Certifying all local addresses caused OP115. etcd's flag that skips the check was not used, since it is experimental.

## Cost

One UDP socket for each host in each second, on the hosts of etcd. It sends no packet.

## Test

The cases `source_change` and `running_source_change` in `tests/network/test_secondary_addresses.py`.
