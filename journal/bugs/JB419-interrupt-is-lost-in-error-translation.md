# JB419: a Ctrl-C that arrives as a call fails is lost

## Found by

A test that sends signals during failing calls.

## Symptom

13 to 19 of 100 signals raised no `KeyboardInterrupt`, and the call raised `RuntimeError`.

## Cause

The signal handler ran in the constructor of the call's exception. pybind11 discards an exception of a translator.

## Fix

The translator restores the handler's exception, so the call ends as an interrupted one.

## Cost

None.

## Test

`test_interrupt_while_an_exception_is_created_is_not_lost` in `tests/client/test_python_process.py`.
