# OP92: one host's stalled disk stops all steps through `cluster.log`

## Found by

Independent testing of the core.

## Symptom

The file system of the root's host was frozen. A step of another host raised `OutcomeUnknown` after 60 s.

## Cause

A node wrote its log in the event loop, which blocked while heartbeats went on. The root was evicted after 30 s, and its successor on the same host
blocked in the line of its own epoch. ST12 and ST13 had left this write.

## Fix

`BackgroundLogSink` writes the lines on a separate thread. A node that exits with an error first writes its remaining lines.

## Cost

One more thread in each node. A killed node can lose its last lines. Beyond 1 MiB of unwritten lines, the oldest are dropped and their number is logged.

## Test

`test_root_serves_while_its_log_is_blocked` in `tests/etcd/test_stalled_log.py`, and
`BackgroundLogSinkTest.FullPipeBlocksNoCallerAndEachLineIsWrittenOrCounted`.
