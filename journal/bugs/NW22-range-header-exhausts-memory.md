# NW22: one request without the token takes hundreds of MiB

## Found by

Independent testing of the inputs and limits.

## Symptom

A request of 6 kB for `/`, with 2,000 ranges, made the dashboard allocate 463 MiB.

## Cause

cpp-httplib copies a response for each range. It also stores any number of headers, and compresses responses on request, all without a token.

## Fix

The dashboard reads each request itself, up to 64 KiB, and passes only its first line, `Host` and `Authorization` to the library (`src/operations/monitor/http_server.cc`).
Clearing the parsed ranges in the access check would have left the other two costs.

## Cost

The page is sent uncompressed. An unused connection keeps its thread for 5 s instead of 2 s.

## Test

`test_dashboard_ignores_ranges_and_encodings` and `test_dashboard_closes_connection_after_64_kib_of_headers`.
