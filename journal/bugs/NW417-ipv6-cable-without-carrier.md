# NW417: the first `up` fails while an IPv6 cable has no carrier

## Found by

A test on real processes in network namespaces.

## Symptom

If the neighbor has not booted, `up` fails with "Cannot assign requested address". An IPv4 cable does not.

## Cause

`CheckPorts` tests an address by binding it. Linux keeps an IPv6 address tentative until its interface has a carrier.

## Fix

An IPv6 address that an interface has, but that cannot be bound, passes the check. So does its route, since the kernel selects no tentative address as a source.

## Cost

Two cables in one subnet are not reported while one has no carrier.

## Test

`test_first_start_accepts_an_ipv6_cable_without_a_carrier` in `tests/network/test_open_network_bugs.py`.
