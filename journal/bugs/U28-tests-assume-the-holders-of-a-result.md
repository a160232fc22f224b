# U28: tests assume which machines hold a result

## Found by

The test suite under load, once.

## Symptom

In `test_stopped_holders_of_a_missed_step_are_not_safe_to_stop[True]`, `fetch` returned the result of rank 3 instead of raising `ResultUnreachable`. The logs of that run are gone.

## Cause

The test assumed that only machines 3 and 4, which stay stopped, have the result. Two legal behaviors break that, and each gave the symptom when it was forced. It is unknown which one the failed run had.

| Condition, one run each | Logs with the result after the step | After the recovery | `fetch` |
|---|---|---|---|
| None | 3, 4 | 3, 4 | `ResultUnreachable` |
| Machine 4 is paused for 0.3 s in the step, so the backup is hedged | 2, 3 | 0, 2, 3 | Succeeds |
| Host d stops first, as the parallel `stop_all` allows, so the result is repaired | 3, 4 | 0, 2, 3, 4 | Succeeds |

A running machine had a copy in both cases, so the system was right.

## Fix

`run_step_with_holders` reads the machines' logs, and releases and repeats the step until exactly the expected machines have its result. The test then stops hosts a, b and c, in that order, before the holders. Its assertions and limits are unchanged.
It passed once with the pause, after releasing a step on machines 2 and 3, and once with host d stopped before e. Without faults, `[True]` passed 8 of 8 runs and `[False]` 3 of 3.

`test_restarted_non_member_on_another_host_serves_a_result_and_its_repair` assumed machine 4 and one of its neighbors, and now uses the same function. It passes; no failure of it was reproduced.

Six tests on one host had a similar assumption, and use the same loop, `commit_with_holders`: two in `test_non_member_fetch.py`, one in `test_failed_sync.py` and three in `test_drain_safety.py`. The one with a large result now stores it uncompressed, so that its rows can be found.
