# NW400: raising the link rate reports healthy links at 10%

## Found by

Independent testing of `configure` under load, with data threads.

## Symptom

`events` showed links at 10% for some milliseconds.

## Cause

The threads' counters arrive late, so bytes that were sent at the previous rate were compared with the new one.

## Fix

The counters have the time that their bytes need at the nominal rate of their moment, so a sample needs no rate at all. Waiting for a report of each thread was rejected unbuilt: an idle thread sends none.

## Cost

Eight bytes a port in a thread's counters.

## Test

`LateCountersOfThePreviousNominalRateDegradeNoLink` in `LinkMonitorTest`.
