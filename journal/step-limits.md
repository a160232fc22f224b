# Naming the limit of a step

## Problem

`steps` knew only the longest phase. A worker on rank 7 that slept for 1.5 s showed as "the links and experts of rank 0's tokens". On a cluster that CPUs limited, no view mentioned them,
and the heat map drew links that were 4% busy in dark red, since its colors were relative to the busiest link.

## Who measures

Only the last option was built; the others were compared by reasoning.

| Option | Verdict |
|---|---|
| The last token's source names its slowest host | It knows eight hosts, and not which was slow. That would need a field in every combine record. |
| The root collects telemetry after a slow step | About 50 kB at the root for each step of 512 machines, with control priority, and the answer comes after the outcome is stored. |
| Each machine reports after the outcome | Exact, but it needs a second record and a transaction for each step, so only slow steps could have it. |
| Only in the ranks' reports | Free, but it misses an expert server, which is no rank, and a rank that has finished while its worker serves others. |
| **The ranks' reports, and a message from other machines that are over half busy** | The outcome stores the busiest resource: 8 bytes, and 8 more for a label. |

The counters are of time, not of a call. So a step also names a link or a worker that another job occupies, and the data plane needs no state for each call.

## What counts as busy

| Resource | Rejected | Chosen |
|---|---|---|
| Worker | The time in the expert function. It is known only afterwards, and a process with eight ranks gives each an eighth | The time with an open request |
| CPU | Whatever links and workers leave, which blames CPUs for a long round trip. Or the process's CPU time, which misses the run queue | Both times of `/proc/thread-self/schedstat`, for the node's thread and one data thread |
| Disk | Its whole busy time, since it writes beside a step that links limit | At most the backup phase |

Polling counts as CPU time. Without it, a small step, whose path crosses several mostly idle nodes, would have no limit at all.

## Stored data

`StepTiming` is in log batches, snapshots and the archive. Its one `bool` became a byte of flags that say which fields follow, so earlier values decode, and encode to the same bytes, which the log's hashes need.
Data of version 0.4.0 opens whole, and that version refuses format 4 by name.

## What failed

- A stall of 2 s on a machine outside the job showed as "nothing was busy", although one of 1.5 s had been named: a data thread that waits for its worker slept, and reported only afterwards. It now reports every 20 ms while it has tokens.
- The root extends each message by one interval, so that short steps get a steady load. That blamed the worker for the 12 ms step after its stall. A message that a long step explains is no longer extended.
- Eight more bytes in a report failed a simulator test that compared dispatch records per token within 5%. Healthy minutes ranged from 2.36 to 3.11, so it had passed by chance. Against the tokens' smallest trees, the range is 1.003 to 1.013.

## Results

Real processes, in `tests/operations/test_step_limits.py` and `tests/storage/test_copy_placement.py`: a link of 500 kbit/s, eight nodes on one CPU, a worker that sleeps inside and outside the job, a stalled disk, paused etcd,
and a rank that is late for `exchange`, `dispatch` or `combine` are each named. With workers behind links of 10 Mbit/s, the link is named at 94-99%. A call reads the scheduler's counters twice, at about 1 us for each thread.

**Not done:** an `unlimited` link has no busy time, so a saturated real network without `--link-rate` shows as `latency`. A job's first step, which waits for etcd, shows as a late rank. `bench --no-durable` has no limits in its report.

## A late combine that went unnamed

A caller's time between its dispatch and its combine was first added to the workers' counter, which counts only the time since its previous event. If the terms arrived before the `Combine` message,
that was next to nothing, and 21 of 300 late combines of 0.4 s on a busy host were named `latency` or `cpu`. Covering only calls that finish before the message left 17. Each call now keeps that interval itself.
