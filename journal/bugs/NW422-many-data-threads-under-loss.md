# NW422: a machine with many data threads does not reconnect under packet loss

**Open.**

## Found by

A test on real processes in network namespaces.

## Symptom

With 32 data threads and 10% loss, a restarted machine still lacks links after 70 s.

## Cause

As read from the code: a link has one TCP connection for the node and one for each data thread. `LinkConnector` gives each 300 ms, less than the kernel's first retransmission of a SYN, and ends all if one is late.

## Test

`test_machine_with_32_data_threads_rejoins_under_packet_loss` in `tests/network/test_open_network_bugs.py`, an expected failure. Only `--runxfail` runs it.
