# NW418: `up` does not name swapped IPv6 cables

## Found by

A test on real processes in network namespaces.

## Symptom

With `rp_filter=2` and two swapped cables that have only IPv6 addresses, `up` times out without naming their ends.

## Cause

`CableChecker` sent an IPv4 broadcast on each cable. The reverse path filter drops it on an interface without an IPv4 address.

## Fix

A port with an IPv6 address also sends to, and listens on, the group of all nodes of its interface.

## Cost

One more socket for such a port, and four datagrams a second while it has no connection.

## Test

`test_first_start_names_swapped_ipv6_cables` in `tests/network/test_open_network_bugs.py`.
