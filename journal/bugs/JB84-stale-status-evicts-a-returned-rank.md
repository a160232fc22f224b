# JB84: a stale status makes a client omit a rank that has returned

## Found by

The simulator, in 1 of 10,000 seeds. Version 0.4.0 has the same code.

## Symptom

A client stopped sending its calls to one of its ranks, which the log had as active. Its job, which had no timeouts, never completed another step.

## Cause

A waiting client asks any node for the members, to learn of an eviction that its own, paused node cannot report. It trusted an answer whose request was sent after the rank's attachment.
This answer came from a node that had just resumed, and named an epoch before the rank's return. The client then waited for its node to report the loss, which had never happened.

## Fix

The reply to an attachment names its epoch, and an earlier epoch's members say nothing about it.

## Test

`IgnoresAnEvictionThatPrecedesTheAttachment` in `src/client/protocol/client_session_test.cc`.
