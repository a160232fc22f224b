# NW18: an empty cell, a spreadsheet error or `2 550` shifts counts to other experts

## Found by

Independent testing of input files.

## Symptom

`place --counts` accepted such a file for 8 experts as one for 4, 7 or 9.

## Cause

The table splitter also serves host files and edge lists. It skips blank lines and runs of white space, and takes every `#` outside a list of seven
English error values for a comment.

## Fix

`ParseCountsTable` rejects, with the line: an empty cell between tabs, an empty row above other rows, an error value in any language, and a space that
may group thousands. A blank line after every count, as Python's `csv` writes on Windows, still loads.

## Cost

A counts file whose columns are aligned with runs of tabs, or with a comment of one word in capitals directly after `#`, is rejected with a message
that says so.

## Test

`test_invalid_counts_file_names_the_cause` in `tests/placement/test_place.py`; `CountsFileTest.LoadsJsonAndTextAsUsersSaveThem` has the files that must still
load.
