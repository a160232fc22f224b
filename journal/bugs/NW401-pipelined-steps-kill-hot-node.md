# NW401: pipelined steps kill the node of a hot expert

## Found by

Load tests on real processes under limits on their address space.

## Symptom

100 pipelined steps to one machine took about 200 MiB there, and the same tokens in one step 15 MiB. Under a limit the node exited with `std::bad_alloc`.

## Cause

The window applied to each call, and a host admitted neither its requests nor the sums in its link queues.

## Fix

A rank's calls share one window, and a full buffer drops the row or the sum, which its source sends again: [memory bounds](../memory-bounds.md).
A plane's queue of frames from a later epoch has a limit too, at which its link is reset.

## Cost

See that entry.

## Test

`test_pipelined_steps_to_one_machine_wait_for_its_memory` in `tests/network/test_node_memory.py`, `FlowControlTest`, and `ShardPlaneTest.ResetsLinkWhoseHeldFramesExceedTheMemory`.
