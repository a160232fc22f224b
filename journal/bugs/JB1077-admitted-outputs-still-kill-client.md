# JB1077: admitted outputs still kill a client in a control group

## Found by

A test of the fix of JB1002 on real processes.

## Symptom

A client that was also the worker pipelined steps until a `MemoryError`, and was killed when they ran. So was any client with outputs below 128 KiB.

## Cause

The outputs reserved all memory but 8 MiB, which the worker's budget and the rings' untouched pages also counted on. Small outputs were not admitted.

## Fix

The unwritten pages of the output rings count as reserved too, [as far as rows can fill them](JB1226-unused-rings-refuse-small-steps.md). A further output must leave free half as many bytes as are still unwritten, and the worker's budget excludes the unwritten ones. Small outputs are written at once, and measured whenever their total reaches a further MiB.

## Cost

Outputs that are all still unwritten can take two thirds of the free memory. A single one can take all.

## Test

`test_outputs_of_pipelined_steps_are_admitted_together` in `tests/client/test_client_limits.py` covers the small outputs and the free share. A port of the worker's case passed without the fix, so only the reproducer shows that one.
