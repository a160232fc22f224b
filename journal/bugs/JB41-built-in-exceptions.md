# JB41: arguments of the wrong type raise built-in exceptions

## Found by

Reading the code of the clients.

## Symptom

A text as `timeout`, a number as `ranks` or `world`, a list as `terms` and a ticket without integers raised `TypeError` or `ValueError`,
which are no `hulmesh.Error`. A failed allocation on an I/O thread ended the process.

## Cause

These were used without a check, and the threads caught only `hulmesh::Error`.

## Fix

They raise `InvalidArgument` with the parameter's name. A failed allocation closes the connection, or fails the fetching call.

## Cost

None.

## Test

`test_arguments_of_the_wrong_type_raise_invalid_argument` in `tests/client/test_python_call_errors.py`. The failed allocation has no test.
