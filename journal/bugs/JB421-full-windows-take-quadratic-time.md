# JB421: full windows of many jobs take quadratic time

## Found by

A load test on real processes, with 32 non-durable jobs and `--window 1024`.

## Symptom

A step cost the nodes 8 to 10 times the CPU time that it did with 16 in flight. With the default window, all of 256 jobs timed out.

## Cause

The end of a call scanned all buckets of each link, and each round of the event loop visited every open call in the shard, the exchange and `NonDurableCalls`.

## Fix

A stream finds its buckets by binary search. All three visit only the calls that have had input, and each job's oldest. The shard also stops at the first source that waits for its job's window.

The ratio was then 1.4, and 2.1 on a host with a load average of 200. The profile is flat, and its largest entries are cache misses in `malloc`, copies and that search.
256 non-durable jobs with full default windows complete. A round still visits each job with open calls, and the router each open step that it prices.

**Durable jobs are only partly fixed.** 256 of them with full windows still timed out at 30 s in all four runs, on a host with a load average of about 100. Each commit visits all open calls in
`CallTracker`, `OutcomeNotifier`, `BackupSource` and `DemandRecorder`, which had about 40% of a node's samples.

## Cost

None.

## Test

`tests/client/test_full_windows.py` has the durable case, as an expected failure. No other test asserts the time, since tests must pass on a loaded host.
`FlowControlTest.CallsOfOneRankShareOneWindowOldestFirst` and the simulator's campaigns check that no call is left unvisited.
