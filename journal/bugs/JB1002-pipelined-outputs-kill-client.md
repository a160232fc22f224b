# JB1002: pipelined outputs kill a client in a control group

## Found by

Independent testing of the clients at their limits, on real processes.

A second test found it independently, as JB1023.

## Symptom

24 steps with 14 MB of outputs each were accepted under a limit of 256 MiB, and the kernel killed the process when the rows arrived.

## Cause

The kernel counts a page only once it is written, so each output was compared with the same free memory. Outputs below 1 MiB, and the growth of a reused mapping, were not admitted at all.

## Fix

The pools record what their users will write. If that does not fit beside a new allocation, `mincore` tells how much of it is still unwritten. Small outputs are measured once for each MiB, and a reused mapping for its growth.

Writing the pages at once was rejected unbuilt, since it moves all page faults of a new output in front of the step.

## Cost

An entry in a map for each allocation of 128 KiB or more. [JB1077](JB1077-admitted-outputs-still-kill-client.md) completes the fix.

## Test

`test_outputs_of_pipelined_steps_are_admitted_together` in `tests/client/test_client_limits.py`.
