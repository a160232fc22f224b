# PL2: a placement above 32 MiB serves, but cannot be read, drained or repaired

## Found by

independent testing of inputs and limits

## Symptom

With 8,192 experts, 2 replicas and 1,024 layers, `get_placement` and every command that needs the placement failed.

## Cause

All client messages had one limit of 32 MiB.

## Fix

The messages that carry a placement have a limit of their own, for 2^26 slots in all rows.

## Cost

Such a message can take 160 MiB of a node's memory.

## Test

`test_placement_above_the_size_of_a_message_is_read_and_applied`.
