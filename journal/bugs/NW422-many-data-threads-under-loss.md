# NW422: a machine with many data threads does not reconnect under packet loss

## Found by

A test on real processes in network namespaces.

## Symptom

With 32 data threads and 10% loss, a restarted machine still lacks links after 70 s.

## Cause

One connection that was not established within 300 ms ended all 33 of its link.

## Fix

Only that connection is dialed again, within the handshake timeout of the others. All links were up after 4.1 s in both restarts of one run.

## Cost

None.

## Test

`LinkConnectorTest.LateConnectionsOfABundleAreDialedAgainBesideTheOthers`. Only `--runxfail` runs the case on real processes, in `tests/network/test_open_network_bugs.py`.
