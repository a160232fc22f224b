# JB82: a rank that has missed a barrier misses a further step

## Found by

The simulator, with seed 104001501.

## Symptom

A rank attached after its peers had dispatched three overlapping calls. It took part in the first, and was lost in the next two, whose barriers it had missed. The fourth call, which they dispatched after its return, committed without it too.
Each outcome names the lost rank, and no row is wrong.

## Cause

A missed barrier made the rank lost in its job, not only in that call ([PL31](PL31-rank-returns-after-barrier.md)). The fourth call was waiting for the rank, and that loss released its barrier.
The client attached again 3 ms later, as a joiner, so the fifth call would have failed with `JOIN`.

## Options

| Option | Result |
|---|---|
| A loss that is limited to one call | The first guess. The client must still join, since `RankLost` may have made its caller restart. With overlapping dispatches it also needs a new notice, or a wait for that call's outputs deadlocks. |
| Keep the loss, and fail the next call | The peers can restart and commit before the client has attached again |
| Admit the rank only into calls before their barrier | Barriers are not in the log, and here they had passed in an earlier epoch |
| **Fail the call whose barrier was missed, with `JOIN`** | Chosen. The rank is never lost, so there is no gap. |

## Fix

The source reports the missed barrier as its call's failure. The path from there to a lost rank is deleted, and so is the simulator's excuse for a commit without a rank that had missed a barrier.

## Cost

The peers lose that step instead of a later one; after a `JOIN` they restart anyway. A client of which only some ranks miss the barrier used to fail no step, and now fails one.

## Test

`test_rank_that_returns_after_the_barrier_fails_that_step_and_misses_none` in `tests/client/test_python_two_call_hosts.py`, on real processes.
