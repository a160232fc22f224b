# NW1005: the bytes that an emulated latency delays kill a relay

## Found by

A test on real processes under limits on their memory.

## Symptom

With `--link-latency 100ms` and unlimited links, a dispatch of 8,000 tokens ended a relay with 32 MiB to spare.

## Cause

Each emulated wire held up to 16 MiB outside every limit. The link's queue drained into it, and so dropped nothing.

## Fix

A wire's bytes have a buffer's limit, at which it takes no frame.

## Cost

At the limit, a wire carries less than its rate.

## Test

`test_relay_survives_the_bytes_of_an_emulated_latency` in `tests/network/test_node_memory.py`. Without the fix it failed in one of two runs on a loaded host, where the links may be too slow to fill the relay.
