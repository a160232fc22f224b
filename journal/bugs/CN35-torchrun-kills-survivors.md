# CN35: the only documented launcher kills the survivors

## Found by

Review of the connectors' code.

## Symptom

Under torchrun, `replicas=2` could not carry `generate` through the death of a process.

## Cause

torchrun ends all processes when one fails, which no library should prevent.

## Fix

The manual shows a launch with `RANK`, `WORLD_SIZE`, `MASTER_ADDR` and `MASTER_PORT`, and a test runs it. The code is unchanged.

## Cost

None.

## Test

`test_processes_of_a_shell_generate_through_the_death_of_the_first` in `tests/pytorch/test_python_torch_launchers.py`.
