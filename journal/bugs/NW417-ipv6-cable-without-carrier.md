# NW417: the first `up` fails while an IPv6 cable has no carrier

**Open.**

## Found by

A test on real processes in network namespaces.

## Symptom

If the neighbor has not booted, `up` fails with "Cannot assign requested address". An IPv4 cable does not.

## Cause

As read from the code: `CheckPorts` tests an address by binding it. Linux keeps an IPv6 address tentative until its interface has a carrier.

## Test

`test_first_start_accepts_an_ipv6_cable_without_a_carrier` in `tests/network/test_open_network_bugs.py`, an expected failure.
