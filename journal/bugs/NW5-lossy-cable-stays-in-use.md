# NW5: a cable with heavy loss stays in use

## Found by

Independent testing of the core.

## Symptom

With 45% loss on one cable, steps took 33 s or timed out.

## Cause

Heartbeat datagrams and occasional frames kept the link alive. The rate estimate needs three samples and stops at 1%, far above the 2 KB/s that got
through.

## Fix

`ProgressChecker` reports a stall when the same bytes have waited for 5 s, under 1% of the nominal rate (1 Mbit/s on an unlimited link) was
acknowledged, and the receiver's window was open. A stall holds the link down at once. NW51 excludes a path that is slow but steady.

## Failed attempts

A reset of the stalled connection was rejected: on the last path it would evict machines. A hold-down never removes that path.

## Cost

One `TCP_INFO` call a second for each TCP link. The cable is tried again after each hold-down, which costs a step 5 s.

## Test

`ProgressCheckerTest` and `FlappingTest.StalledLinkLeavesTheEpochUntilItDeliversAgain`.
