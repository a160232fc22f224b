# NW900: with many nodes a CPU, polling does not yield to a few busy programs

## Found by

Independent testing of [the longer threshold for slow yields](../time-small-steps.md), on real processes.

## Symptom

With 16 nodes and two or three busy loops on one CPU, small steps took 1.4 to 2.1 times as long as in 0.5.0.

## Cause

The threshold allowed each polling thread a whole time slice, 18 ms in all. The time slices of a few busy programs fit into that, so polling was never suspended.

## Fix

The long threshold applies only while the thread itself gets at least half of an equal share of the CPU, which shows that the polling threads fill it. Otherwise the threshold is that of 0.5.0. Beside three busy loops, a thread had 0.23 of such a share. It reads its CPU time only after a yield that exceeds the short threshold.

| 2x2x4 on one CPU; p50 in ms, three runs in rotation on a loaded host | 2 busy loops | 3 busy loops |
|---|---|---|
| 0.5.0 | 10.4, 12.8, 12.5 | 14.4, 12.3, 15.2 |
| Before the fix (earlier runs) | 19.8, 19.9, 20.9 | 29.4, 27.8, 28.7 |
| After it | 14.2, 10.5, 11.3 | 15.7, 14.4, 13.8 |

## Failed attempts

| Variant | 3 busy loops, ms |
|---|---|
| The wall time of the thread's rounds pays for its long yields | 21-26 |
| Its CPU time pays for them | 26-27. The long yields are only half of the time that the loops take |
| Its CPU time against all yields, also that of a suspension | 18-21. Each suspension restored the long threshold |

## Cost

One system call after a long yield. Nothing changes with up to 4 nodes a CPU.

## Test

`PollingBackoffTest.SuspendsIfItsOwnRoundsAreTooShortToExplainTheYields`.
