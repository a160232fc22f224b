# NW403: a processor without POPCNT ends a node with SIGILL

**Open.**

## Found by

A test under QEMU.

## Symptom

On QEMU's default x86-64 model, the program ends with SIGILL and without a message.

## Cause

As read from the code: `CMakeLists.txt` compiles everything with `-mpopcnt`, and no code checks for the instruction.

## Test

`test_program_has_no_illegal_instruction_without_popcnt` in `tests/network/test_open_processor_bugs.py`, an expected failure. It runs the simulator, and skips without `qemu-x86_64`.
