# JB801: the send window collapses at a full worker if another worker answers

## Found by

Independent testing of the fix of JB564, on real processes.

## Symptom

Four ranks send 31 MiB to a worker with 150 MiB to spare and calls of 0.5 s, and as much to a fast one. A step takes 7 to 15 s; 0.5.0, which has no bound, takes 0.7 s.

## Cause

`SendWindow::HandleResult` ended a series of drops at any result, so the fast worker's results made each halving permanent. The window then grew by one token for each slow call.

## Fix

The window loses only its dropped tokens, and grows again once further drops are overdue: [the send window](../send-window.md). The step takes 4 or 5 calls, and 2.2 to 2.8 s.

## Cost

A full buffer stays full instead of half empty, and each source probes it with a token, at most every 200 ms once the backoff has grown.

## Test

`SendWindowTest`, and `FlowControlTest.ResultsOfAFastWorkerLeaveAFullOneItsWindow` in `src/control/exchange/flow_control_test.cc`.
