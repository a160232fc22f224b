# JB36: Ctrl-C in `result` loses an acknowledged step

## Found by

Independent testing of the clients.

## Symptom

The next `result` raised that the result had already been taken.

## Cause

The native wait can be called once, and the interrupt came before Python had stored what it returned.

## Fix

The binding keeps the result, or the `TokensRefused`.

## Cost

None.

## Test

`test_result_can_be_repeated_after_an_interrupt_that_follows_the_acknowledgement` in `tests/client/test_python_interrupts.py`.
