# JB25: a step that is freed in the expert function waits for its own outputs

## Found by

Independent testing of the clients.

## Symptom

A dropped step with `copy=False` timed out when the garbage collector ran in the expert function.

## Cause

Its destructor waited until the client no longer read the inputs, on the thread that had to compute the outputs.

## Fix

The destructor never waits. The binding keeps the inputs until the client has released the step's storage, and frees them at a later call,
since that release happens under a lock and without the GIL.

## Cost

Dropping such a step no longer waits for its outputs. Its inputs must stay unchanged until then, as documented.

## Test

`test_step_without_a_copy_can_be_freed_in_the_expert_function` in `tests/client/test_python_interrupts.py`.
