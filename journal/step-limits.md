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

**Not done:** `bench --no-durable` has no limits in its report.

## Three wrong names

| Wrong name | Cause | Now |
|---|---|---|
| `link`, in 9 of 10 steps [on 256 hosts](time-full-size.md) that stalled, although it was busy for as little as 47% of a step | Half of the exchange sufficed | Two thirds. Below that, the limit is `latency`, and the text still names the link. A two-call step keeps the half, since a hot machine's cable carries its dispatch and its sums in turn |
| `latency` on a saturated network with `unlimited` links | Busy time was bytes over the nominal rate | The kernel's `tcpi_busy_time` less `tcpi_rwnd_limited`, from each sample with unsent bytes to the next |
| `late_rank` for a job's first step | All ranks start when etcd has the job's start, so it named whichever finished last | `job_start`, from a flag of the ranks that held the call |

For unlimited links, three options were rejected unbuilt. The whole `tcpi_busy_time` includes the round trips of an idle link. The time with output in the process misses a backlog that fits the kernel's queue, and includes a slow receiver.
The kernel's delivery rate is that of one of a link's connections. The sample costs one `getsockopt` in a round with a backlog or 16 KiB of new bytes, only between hosts; I have not timed it.

Real processes: a step behind a token bucket of 2 Mbit/s names its link, and a first step `job_start`. The two thirds were not run on many hosts again, and no counter measures a stall of the hypervisor.

## A late combine that went unnamed

A caller's time between its dispatch and its combine was first added to the workers' counter, which counts only the time since its previous event. If the terms arrived before the `Combine` message,
that was next to nothing, and 21 of 300 late combines of 0.4 s on a busy host were named `latency` or `cpu`. Covering only calls that finish before the message left 17. Each call now keeps that interval itself.
