# OP103: `--since` omits records behind those of a root with an earlier clock

## Found by

Independent testing of the operator's tools.

## Symptom

The root moved to a host whose clock was 1 h behind. `steps --since 10m` and `events --since 10m` listed nothing, although five steps had times of seconds ago.

## Cause

Both scans ended at the first older record.

## Fix

They skip it.

## Cost

If fewer steps than `--limit` match, `steps --since` reads all kept outcomes, as `--slower-than` does.

## Test

`HistoryTest.ListsRecordsBehindThoseOfARootWithAnEarlierClock`.
