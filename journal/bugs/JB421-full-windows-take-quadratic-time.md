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

Durable jobs had a second cause: each commit visited all open calls, which took about 40% of a node's samples. Each such loop now stops at a job's first undecided call.

| Loop | It goes further only for |
|---|---|
| `CallTracker` | A job whose version has changed, that is not steady, or that has a held or failed call. The end of a commit delay visits only the calls since the previous one |
| `OutcomeNotifier` | A job with a waiter that forces its outcome, or whose client was replaced |
| `BackupSource`, `DemandRecorder`, `ReportAggregator` | Nothing |
| `NonDurableCalls` | A job whose client is lost |

The nodes' CPU milliseconds a step, in three alternating runs of `experiments/send_window.py` on 32 idle cores, before (83f5a19d) and after:

| Jobs | Before: 16 in flight | Full windows | After: 16 in flight | Full windows |
|---|---|---|---|---|
| 32 durable, window 1,024 | 0.61, 0.75, 0.66 | 0.50, 0.60, 0.68 | 0.56, 0.59, 0.66 | 0.47, 0.48, 0.51 |
| 32 non-durable, window 1,024 | 0.15, 0.18, 0.19 | 0.15, 0.17, 0.25 | 0.17, 0.15, 0.16 | 0.19, 0.20, 0.18 |
| 256 durable, window 128 | 0.44, 0.53, 0.51 | 0.89, 1.11, 1.15 | 0.51, 0.49, 0.52 | 0.74, 0.73, 0.69 |

The ratio of 256 durable jobs fell from 2.0-2.2 to 1.3-1.5, and their 32,768 steps take 12 s. The non-durable ratio is at most 1.4 on an idle host in both commits, and nothing was changed for the 2.1 of a loaded one.
With 32,768 steps in flight, a step still waits as long as all of them take, so a slower host can reach a timeout of 30 s.

## Cost

None.

## Test

`CallTrackerTest.CommitLeavesNoWorkForCallsThatHaveStarted`. No test asserts the time, since tests must pass on a loaded host; `experiments/send_window.py` measures it, and `tests/client/test_full_windows.py` runs 256 durable jobs with `--runxfail`.
`FlowControlTest.CallsOfOneRankShareOneWindowOldestFirst`, `OutcomeNotifierTest` and the simulator's campaigns check that no call is left unvisited.
