# NW418: `up` does not name swapped IPv6 cables

**Open.**

## Found by

A test on real processes in network namespaces.

## Symptom

With `rp_filter=2` and two swapped cables that have only IPv6 addresses, `up` times out without naming their ends.

## Cause

As read from the code: `CableChecker` sends an IPv4 broadcast on each cable. The reverse path filter drops it on an interface without an IPv4 address.

## Test

`test_first_start_names_swapped_ipv6_cables` in `tests/network/test_open_network_bugs.py`, an expected failure.
