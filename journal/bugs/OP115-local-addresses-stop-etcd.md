# OP115: the list of local addresses keeps etcd from starting

## Found by

Independent testing of the fix of OP111.

## Symptom

With `AF_NETLINK` denied, a member exited with "cannot list the network interfaces". With 12,000 local addresses, the members waited for each other.

## Cause

A member's certificate had all local addresses. Listing them needs netlink, and 12,000 of them made a file of 98 kB, probably above etcd's limit for a TLS handshake message.

## Fix

Besides the host's own address, the certificate has only the source address towards each host. A connected UDP socket yields it without sending a packet.

## Cost

A source address that comes into use later needs a new certificate (OP116).

## Test

The case `many_addresses` in `tests/network/test_secondary_addresses.py`.
