# JB1028: a dispatch without the memory to decode its requests refuses none

## Found by

Independent testing of the clients at their limits, on real processes.

## Symptom

It raised `MemoryError`, and its peers waited for their whole timeout.

## Cause

The refusals were made from the decoded requests, which did not exist yet.

## Fix

After any failure of the decoding, they are made one by one from the received messages.

## Cost

None.

## Test

`test_dispatch_without_memory_to_decode_its_requests_refuses_them` in `tests/client/test_client_limits.py`.
