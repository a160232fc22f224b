# NW9: a node does not start while one cable has no address

## Found by

Independent testing of the core.

## Symptom

Network managers remove the address of an unplugged interface. The node then could not restart, although its other cables worked.

## Cause

The listeners, the heartbeat sockets and the check of `up` bound each wiring address.

## Fix

Wiring addresses are bound with `IP_FREEBIND`. The first `up` still rejects a missing one, which is more likely a typing error.

## Cost

None.

## Test

`test_cable_without_large_packets_or_address_stays_out_until_it_is_repaired`.
