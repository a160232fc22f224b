# OP422: a quoted pandas header is rejected

## Found by

A test with files as Python's `csv` module writes them.

## Symptom

`"",0,1,...` gave "'' is not a number", and columns from 1 gave "column 1 is empty".

## Cause

The index's name and labels were compared with their quotes.

## Fix

The quotes are removed. Columns from 1 get a message that says so.

## Cost

None.

## Test

Three cases in `tests/placement/test_place.py`.
