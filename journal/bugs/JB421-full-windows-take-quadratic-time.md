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

On a loaded host, a step of 32 durable jobs with full windows costs 1.03 times the CPU time of one with 16 in flight, and a step of 256 jobs 1.42 times. Those complete in 18 s.

## Cost

None.

## Test

`CallTrackerTest.CommitLeavesNoWorkForCallsThatHaveStarted`. No test asserts the time, since tests must pass on a loaded host; `experiments/send_window.py` measures it.
`FlowControlTest.CallsOfOneRankShareOneWindowOldestFirst`, `OutcomeNotifierTest` and the simulator's campaigns check that no call is left unvisited.
