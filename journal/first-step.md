# The first step

## Problem

The p99 of a short run is its first step. On the ring at 10 Gbit/s it took 1.5 to 2 times as long as the others, and its sources started 50 to 110 ms after the submission.
That delay had been blamed on the job's start, which needs a write to etcd.

All figures are from real processes at hidden size 7168, with the hosts and cases of [time-fast-links.md](time-fast-links.md).

## Where the time went

`perf` on the busy host, in intervals of 10 ms. A huge page's first touch takes about 6 ms there, since the hypervisor maps its memory only then.

| Ring, ms after the submission | Busy threads | In page faults |
|---|---|---|
| 0 to 60 | The nodes' threads, which copy their batches. The job starts when the last one has finished and reported | 85% |
| 60 to 140 | The data threads, whose link queues and held sums grow to their windows | 70% |
| 140 to 330 | The same, with new blocks for the results | 25% |

So the job's start is not slow. The first step had 143 us of page faults a token, and the later ones 6. The second step faulted its batch in again, because `malloc` had split the first one's hole.
A step after 5 s of silence paid the same, since the pools are trimmed then.

## Options

| Option | Verdict |
|---|---|
| Report the submission before copying the batch | Not built. The data threads would wait for the same faults |
| Idle data threads fault the memory in when a batch is announced | Not built. They are idle only until the job starts |
| A client's option with its largest batch | Not built. Few callers would set it |
| A reserve for each pool | Not built. The pools' peaks differ from machine to machine |
| **One reserve of huge pages for all pools of a node with data threads** | Chosen. It holds 2,048 result rows for each thread, so 112 MiB at hidden size 7168 and nothing below 512. A thread of its own fills it, so `up` takes no longer |
| **A batch from 4 MiB on is in pooled chunks** | Chosen. It draws on the reserve, and is faulted in only once without one |

The reserve does not raise the peak of a step that would need as much. A cluster with only small steps keeps it unused, so a host gives it at most a sixteenth of its available memory.

## Gain

First steps in ms, in three alternating runs:

| | Without the reserve | With it | Later steps |
|---|---|---|---|
| Busy host, fast; its sources' start in one profile | 567, 524, 471; 89-114 | 353, 393, 385 | 310-374 |
| Busy host, ring; its sources' start | 289, 254, 215; 58-78 | 214, 225, 249; 13-29 | 171-200 |
| Quiet host, fast, with pooled batches on both sides | 395, 401, 465 | 401, 385, 459 | 300-350 |
| Quiet host, ring | 221, 271, 253 | 218, 252, 262 | 163-192 |

So it gains only where a first touch is slow. On the quiet host the first step [waits for the disk](time-fast-links.md#what-stands-in-the-way), which hides the faults. I had expected 60 ms there too.
The nodes' peak memory on the ring rose from about 1.1 to 1.3 GB.

## A client that polled through the first step

On 512 processes, page faults were small, but the client's threads used a third of the first step's CPU time in `sched_yield`. The nodes poll while their job starts, and tell their clients to poll too.
They withdrew that hint only when a poll ended without input, and a large step goes from polling straight to periodic rounds. Later steps were spared only by the pause of polling after a large step.
A periodic round now withdraws the hint.

| `reference`, quiet host, three alternating runs | Before | After |
|---|---|---|
| First step, ms | 1,267, 1,279, 1,177 | 1,059, 1,071, 1,056 |
| The client's CPU us a token | 33, 35, 43 | 4, 4, 4 |

No test covers it, since it changes only times. The sources of that step still start after 50 to 60 ms on the busy host, against 5 ms later.
