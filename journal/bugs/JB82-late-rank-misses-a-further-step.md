# JB82: a rank that has missed a barrier misses a further step (open)

## Found by

The simulator, with seed 104001501.

## Symptom

A rank attached after its peers had dispatched three overlapping calls. It took part in the first, and was lost in the next two, whose barriers it had missed. The fourth call, which they dispatched after its return, committed without it too.
Each outcome names the lost rank, and no row is wrong.

## Cause

A missed barrier makes the rank lost in its job, not only in that call. Its client attached again 3 ms later, and the peers passed the next barrier meanwhile.

## Fix

None was tried. It needs a loss that is limited to a range of calls, which changes the log's entries. The checker is unchanged, and the case was not reproduced on real processes.

## Test

`test_late_rank_misses_only_the_steps_whose_barriers_it_has_missed` in `tests/tools/test_simulate.py`, an expected failure.
