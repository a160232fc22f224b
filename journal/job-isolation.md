# Isolating jobs

## Problem

A large job slowed a decoding one about 3 times at 5 Mbit/s, although jobs already took turns of 8 KiB on links. At a worker with 0.2 ms a row, a step of one token waited up to 6.7 s behind
a prefill of 32,768. All figures are from real processes on a shared 32-core host at a load of 60 to 120, so they are noisy.

| Queue | Why a small step waited |
|---|---|
| Link | A turn is 13 ms at 5 Mbit/s, and the small job waited for the rest of one on each hop, and for a whole one after its own 8 KiB |
| Node | A busy node ignores its sockets between two rounds |
| Worker | It took all queued rows, of any job, into one batch |

## One policy for links and workers

| Option | Verdict |
|---|---|
| Shorter turns | Not built. Each change of the job costs a step tag, and the small job still waits for every other turn. |
| Strict priority | Not built. It helps only callers that ask, and a busy high-priority job would time the others out. |
| **Start-time fair queueing with a burst** | A job below its share goes first without any option. Priority is a weight of 15, so it needs no second queue and starves nobody. |

The records of a job that goes first also end the neighbor's batching delay, with the wake-up that control messages use. Waking for every small step would defeat batching on 512 machines, so a normal
job wakes only beside one that has used a whole burst alone.

At a worker, a limit on all batches would repeat each expert's fixed cost in a lone prefill. So batches are limited only within 64 batches of another job's request, to 20 ms or ten times that fixed cost.
The first step of a job that arrives during a lone prefill still waits for the running batch. Small jobs that fit one batch share it, as the engines of vLLM must.

## Results

`tools/fault_tails --fault large_job --link-rate 5Mbit`, mean slowdown, without priorities. The link's turns and the wake-up were not measured apart.

| | Dependent job | Independent job |
|---|---|---|
| Before | 2.16, 2.61 | 2.32, 2.89 |
| After | 1.45, 1.64 | 1.44, 2.07 |

The first run of each pair was on the busier host, which slows the healthy passes and so flatters the ratio. The target of 1.5 is therefore not shown. A record is not preempted, and takes 3 ms at that rate;
on an idle emulated link it leaves at once. That may be the rest, but it was not measured.

At the workers, with two prefills for each of the two kinds of expert function:

| | Longest decode step, s | Prefill, s |
|---|---|---|
| The links' turns alone | 3.4, 6.7, 4.8, 6.6 | 6.8 to 7.0 |
| A limit that only arrivals renew | 5.2, 5.1, 4.5, 4.9 | 7.0 to 7.4 |
| Kept: a batch that finds two jobs renews it too | 0.08, 0.13, 0.98, 0.08 | 7.8 to 8.2 |

The second row was a wrong guess: once all of a prefill's rows have arrived, only one job's requests follow, and the limit lapsed. The 0.98 s was in a worker's first prefill, at a load of over 200
([NW231](bugs/NW231-preempted-batch-lifts-the-turn-limit.md)). The prefill now shares its time with about 200 decode steps.

### The priority by itself

Real processes, two machines at 10 Mbit/s and hidden size 1024, with all tokens for the other machine. One non-durable job keeps two steps of 1,024 tokens in flight, and another times 8 steps of 256.
The link limits these steps, so the host's load of over 200 did not matter. Medians in ms, of three alternating runs:

| The timed job | Step |
|---|---|
| Alone (one run) | 152 |
| Beside the large job | 282, 282, 283 |
| The same with `priority="high"` | 155, 152, 158 |

The priority's gain at a worker was not measured.

## The first measurement on a quiet host

Real processes on a quiet host with 32 cores, `tail/decode/large_job/2`, and the simulator with nearly the same jobs. The times are those of the dependent job's step.

| Links | Alone, ms | Beside the large job, ms | Slowdown |
|---|---|---|---|
| 5 Mbit/s, three runs | 9.6 | 17.8 to 18.5 | 1.84 to 1.92 |
| 5 Mbit/s, simulator | 23.9 | 32.5 | 1.36 |
| Unlimited, one run | 1.0 | 5.0 | 4.96 |

At 5 Mbit/s both add 8 to 9 ms, which fits a wait for the record in transmission on each busy hop. The simulator's wire takes a record's time on an idle link too, as a real one does, and the emulated wire does not.
So the ratio of 1.9 has a baseline that no wire of that rate reaches. Only smaller frames than a record would shorten the wait.

On unlimited links, 64 nodes and the large job compete for 32 cores. Turns within a node were not built, and I have not measured how much of those 4 ms is a wait for a core and how much for the node's round.

Beside a prefill at a worker, the longest decode step is now 0.04 s in each of four prefills, which take 7.1 to 7.2 s.

## Urgent records

The guess above, that only smaller frames would help, was wrong. A small job's record went first in the link's queue, and still waited in two batches:

- The rate limiter sends once it has the credit of 1.5 to 3 ms, whichever record is next. A real wire has no such wait.
- A node ignores its links and its client for up to 2.6 ms between two rounds. A wake-up ended that only if the large job had used a burst on the same link, and never for a submission.

A step is now *large* once a machine has queued 256 of its records, and the records of other jobs are then *urgent*. The count does not depend on the row size, as a limit on bytes would.

| Change; the dependent job's step beside the large one, ms | 5 Mbit/s | 50 Mbit/s |
|---|---|---|
| None | 18.1 | 7.5 |
| The limiter lets records that wake their receiver pass once its credit is positive, which affects only control messages so far | 19.2 | 5.5 |
| And urgent records are among them | 15.3 | 5.0 |
| And a node with urgent records does not delay its rounds | 14.8 | 3.5 |

Each is one run of a prototype on real processes, on a loaded host and without `SCHED_BATCH`. The prototype stopped the delays while a small step was open, which an idle job can be for ever.
A node now resumes them 256 records after the last urgent one.

Three alternating runs on 32 quiet cores, with `tools/fault_tails --fault large_job --seconds 4`:

| Links | Alone, ms | Slowdown before | After | Independent job: before; after | The large job's step, s: before; after |
|---|---|---|---|---|---|
| 5 Mbit/s | 9.5-9.7 | 1.82-1.93 | 1.55-1.59 | 1.61-1.68; 1.61-1.72 | |
| 50 Mbit/s | 2.1-2.3 | 2.75-3.31 | 1.51-1.57 | 2.36-2.67; 1.50-1.59 | 0.49-0.50; 0.56 |
| Unlimited | 1.0-1.3 | 3.87-5.01 | 3.86-5.00 | 1.60-1.86; 1.82-1.97 | 0.11-0.12; 0.11 |

So the target of 1.5 is narrowly missed on limited links. The large job pays 13% at 50 Mbit/s, while the small ones run about twice as many steps. Its cost on 512 processes, where the delays save more, was not measured.

## What stands in the way

On limited links, an idle emulated wire sends 4 ms of records at once, and a busy one has no such credit. The simulator's wire has none in either case, and gives 1.36.

On unlimited links no batch is left to skip. The nodes keep polling, and wait for a core for 54% of the time, against 52% without the large job. A round reads up to 320 KiB from each link before it writes to any.
Limits of 32 and 96 KiB on the bytes that a link sends in a round gave 4.8 and 6.4 ms against 4.5, within the noise. The rest would need a round that an urgent record interrupts, and a core that is free for it.

## Fetches

A fetch shared the class of repairs, which gets 1/16 of a full link, although a caller waits for it. All fetches together now take turns like one job. Repairs keep their share, since they follow a fault, when steps are slow already.
Giving the whole class a job's share would have deleted the 1/16, and was rejected unbuilt for that reason.

Simulator, a line of four at 5 Mbit/s that a pipelined job fills: a result of 0.3 MB took 2.7 to 4.0 s, and now takes 0.64 to 0.73 s. An idle link needs 0.47 s. The job waits for the same bytes as before, but within fewer steps.
