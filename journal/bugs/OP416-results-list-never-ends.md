# OP416: `results list` does not end while jobs commit

## Found by

Independent testing of the storage, with real processes.

## Symptom

With links of 40 ms, `results list` and `results release --all` ran for over 30 s.

## Cause

Paging ended only at an empty page, and each page had the steps since the last.

## Fix

It ends at the number of decided steps at its start.

## Cost

One request for the status.

## Test

`test_results_list_ends_while_jobs_commit`.
