# NW40: a host whose port drops large packets makes other hosts' steps time out

## Found by

Independent testing of the core.

## Symptom

With a smaller MTU on one host's switch port, steps of a job on another host failed with `TIMEOUT`, and the host stayed a member.

## Cause

Each link was reset after 6 s and connected again on the evidence of small packets. The hold-down of NW4 did not help: once all links of the host were held
down, the members needed them, so each epoch had them all.

## Fix

A machine whose connection to another host has ended while it was silent publishes its next session only after it has received 16 KiB on it, and the first heartbeat of each
session between hosts has that size. An epoch with unchanged members has such a heartbeat sent on all links between hosts, so that they fail together and
not one after the other. The host is then evicted, and returns when its port works.

The condition is gone since: [each session between hosts](../link-detectors.md) is published only after its 16 KiB.

## Failed attempts

At first only the end that had reset the connection required the probe. With a fault in one direction that can be the wrong end, and the host returned.

## Cost

A link between hosts that was silent returns up to 0.2 s later. Each link between hosts carries 16 KiB for each connection and for each such epoch. The
first step waits for two resets.

## Test

`test_host_without_large_packets_is_evicted_until_it_is_repaired`.
