# NW402: a two-call step kills a relay at a slow link

## Found by

A fault test on real processes under limits on their memory.

## Symptom

All sources and hosts admitted a step. A node without tokens or experts exited with `std::bad_alloc`, and the step was acknowledged with 10 lost ranks.

## Cause

Two-call steps had no window, and link queues no bound.

## Fix

A relay drops the rows and terms for which it has no memory. The source then shrinks its [window](../send-window.md), and sends such a token again.
Its hosts answer from the replies that they keep, so no caller sees a slot twice: [memory bounds](../memory-bounds.md).

## Cost

A dropped term costs the bytes of its row once more.

## Test

`test_two_call_step_waits_for_the_memory_of_relays_at_a_slow_link` in `tests/network/test_node_memory.py`, and `FlowControlTest.CallerGetsEachSlotOnceThroughRelayWithoutMemory`.
