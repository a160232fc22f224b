# NW4: a cable that drops large packets fails every step

## Found by

Independent testing of the core.

## Symptom

A cable whose ends had different MTUs passed handshakes and heartbeats, but no full frame. Every step timed out.

## Cause

The link was reset after 6 s, connected again at once, and was admitted on the evidence of small packets.

## Fix

The hold-down of NW3 takes it out after the second reset. A held-down link between hosts has a heartbeat of 16 KiB every 2 s, so it is reset again before the
hold-down ends.

Both were later replaced: [each connection starts with 16 KiB](../link-detectors.md), so such a cable is never live again.

## Cost

The first step waits for two resets. 16 KiB every 2 s on an unused link.

## Test

`test_cable_without_large_packets_or_address_stays_out_until_it_is_repaired`.
