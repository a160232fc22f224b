# JB501: without peers, `get_outcome` of a later call hides an earlier failed step

## Found by

A test of the client with real processes.

## Symptom

A step gave early outputs and failed. The caller resolved and repeated the next step, and `synchronize` returned normally.

## Cause

Any failed outcome counted as a report of all earlier failures, once the job had resumed. That is needed only with peers, which restart together.

## Fix

Without peers, an outcome stands for its own call and the later ones.

## Cost

None.

## Test

`test_outcome_of_a_later_call_reports_no_earlier_failure_without_peers` in `tests/client/test_python_tickets.py`.
