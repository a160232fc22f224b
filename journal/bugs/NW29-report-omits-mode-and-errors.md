# NW29: the report omits a run's mode and its errors

## Found by

Independent testing of the pages and reports.

## Symptom

It compared a `--pipelined` run with a plain one without its warning, and showed an aborted run as a complete one.

## Cause

`config` lacked the options of `bench` itself, and the page got only the summary's numbers.

## Fix

`config` has `pipelined`, `back_to_back`, `expert` and `expert_load_seconds`. A banner names each aborted run, and lists the errors.

## Cost

None.

## Test

`test_report_names_pipelining_and_an_aborted_run`.
