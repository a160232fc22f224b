# NW403: a processor without POPCNT ends a node with SIGILL

## Found by

A test under QEMU.

## Symptom

On QEMU's default x86-64 model, the program ended with SIGILL and without a message.

## Cause

`CMakeLists.txt` compiled everything with `-mpopcnt`.

## Fix

The flag is gone, so a node serves on any x86-64 processor. The vector kernels for SSE4 and later still use the instruction, and the other code calls libgcc. A check at the start would only have refused such virtual machines.

## Cost

Within the noise, in three alternating runs on a loaded host:

| CPU seconds | With the flag | Without |
|---|---|---|
| `plan --steps 2` | 5.95, 5.21, 5.80 | 5.74, 5.83, 6.11 |
| The nodes of `bench --torus 3x3x3 --steps 8 --link-rate unlimited` | 9.5, 8.8, 7.5 | 8.8, 8.7, 8.3 |

## Test

`tests/network/test_old_processor.py` runs the simulator on that model.
