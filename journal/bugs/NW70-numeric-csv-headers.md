# NW70: two numeric CSV headers shift the counts

## Found by

Independent testing of the operator's tools.

## Symptom

Without `--experts` and `--layers`, the header `1,2,...,8` became layer 0. The 0 that pandas writes above an unnamed series became expert 0, so expert 1 got its replicas.

## Cause

Only a header of 8 or more indexes from 0 was recognized.

## Fix

Indexes from 1 are rejected too, and so is a 0 above a single column of a multiple of 8 counts. Above any other number of counts, it is taken for a count, which it may be; `--experts` detects that.

## Failed attempts

Both checks first ignored `--experts` and `--layers`, which settle the reading.

## Cost

A single column for 9, 17, ... experts whose first has no load needs `--experts`.

## Test

Two cases of the test of invalid counts in `tests/placement/test_place.py`, and `test_flag_confirms_counts_that_resemble_a_header`.
