# The daemon's event loop

## Problem

512 processes share 32 cores and move about 14 GB in 1.1 s. `hulmesh roofline` (512 processes, this
host, one run of 0.7 s per size, not otherwise idle) shows that the cost is per write until about
16 KiB:

| Bytes per write | 256 | 4 KiB | 16 KiB | 64 KiB | 256 KiB |
|---|---|---|---|---|---|
| GB/s | 0.65 | 7.5 | 27 | 45 | 61 |
| Million writes a second | 2.55 | 1.83 | 1.65 | 0.69 | 0.23 |

A loop that forwards whatever has arrived, as soon as it arrives, writes about one record of 1-2 KiB
at a time. So the loop must collect input for a while, and must not when a step is small.

## A fixed sequence on epoll, not Asio

The loop is a fixed sequence: wait, read every ready socket, poll the node once, write once per link
and client. Asio runs one handler per completion and has no "end of the ready events" hook, which is
the one point that this design needs.

The first version used `ppoll`, on the guess that a dozen descriptors are too few to matter. They do
matter when each is cold: polling them was 11% of a step of one token a machine. `PollSet` kept its
interface, in which each round names its descriptors anew, and now tells epoll only the differences. A
closed descriptor's number can return in the same round, so `FileDescriptor` carries a serial number.
`epoll_wait` rounds timeouts up to 1 ms, which the token bucket absorbs; `epoll_pwait2` would need
Linux 5.11.

512 processes, unlimited links, one token a machine, 60 steps, run back to back:

| | Step p50, ms | CPU s a step |
|---|---|---|
| `ppoll`, TCP | 50.8, 49.9 | 1.31, 1.33 |
| epoll, TCP | 47.3, 42.7 | 1.20, 1.14 |
| epoll, Unix sockets | 36.8 | 1.01 |
| `ppoll`, Unix sockets (another pair: 53.3 and 1.25 with TCP) | 47.6 | 1.06 |

On `reference` at 50 Mbit/s epoll changed nothing (32.2 to 31.9 CPU s), and Unix sockets saved 3%.

Large writes reverse the order. The roofline benchmark moved 38, 43 and 51 GB/s over Unix sockets with
writes of 16, 64 and 256 KiB, and 27, 51 and 62 over TCP. At hidden size 7168 and 100 Mbit/s, the time
ratios of three steps were 1.21, 1.17, 1.35 and 1.33, 1.15, 1.40 with TCP, against 1.32, 1.50, 1.62 and 1.29,
1.38, 1.52. So local links used TCP from hidden size 4096 on, until Unix sockets got [splices](zero-copy-links.md).

Link-time optimization changed nothing for one token a machine: 0.96 and 0.94 CPU s against 0.99, 0.91
and 1.01.

## Batching

After a round, `BatchingPolicy` makes the loop sleep without watching its sockets. The sleep grows
with the recent utilization of the node's links and is zero in light traffic. Only work that the node
already has ready cancels it. [node-cpu-cost.md](node-cpu-cost.md) has its tuning. Unlimited links get no sleep, because a saturated CPU batches by itself.

Utilization alone is the wrong signal for a long step on half-empty links. At 10x10x10 and 50 Mbit/s a
node ran 490 rounds a step, most of them for under 100 KiB, and the CPUs saturated. What a delay costs
is latency, and a step can absorb latency except at its two ends. So the delay may also be 1% of the
step's minimum duration, 1/6 of the elapsed time or 1/20 of the remaining time, whichever is least.

| 10x10x10, steps after the second | Time ratio |
|---|---|
| Utilization only | 1.53, 1.69 |
| Remaining time taken from the minimum duration | 1.53, 1.76; 1.71, 1.19; 1.46, 1.14 |
| Remaining time also extrapolated from the source's finished tokens (kept) | 1.30, 1.31, 1.29, 1.28 |
| 1/10 of the remaining time; 30 ms instead of 20 (medians of 4, against 1.18 in the same run) | 1.23; 1.31 |

The second row was bistable. Once a step was late, its remaining time was negative, the delay fell to
zero, small rounds saturated the CPUs, and the hot hosts fell further behind.

Pacing was tried with it. Anything that sends earlier is much worse at 10x10x10, because a saturated host
starves the hot experts: 1.42 with tokens spread over 75% of the minimum duration instead of 85%, and 1.51
with 12% instead of 5% sent at once, against 1.18. Spreading over 92%, or a window of 120 tokens, made no
clear difference. Not making up for time that a source has lost gave 1.30, 1.42 and 1.58 against 1.33, 1.57
and 1.70 in three noisy runs. It was left out because it could slow the first step of each layer, where
sources wait for planning rounds, and that was not measured; it is the next thing to try.

## The token bucket

A plain bucket with a 4 ms burst loses capacity whenever the process waits longer than that for a
CPU, which a real NIC with a full queue would not. A larger burst would let an idle link beat the
wire. The bucket therefore keeps credit beyond the burst only up to the backlog that the link had
when the process was last running. `NeverLeadsAnIdealWireByMoreThanTheBurst` checks it against an
ideal wire on random schedules.

With a 4 ms burst and a 10 ms delay, half of the bytes wait a further round. Letting the delay itself
earn credit sends them at once, while they are still in the cache. It gained 3% on `reference` at
80 Mbit/s (1.52 to 1.48, within the noise) and lost 16% at 10x10x10 (1.25 to 1.45), probably because it
front-loads the CPUs. It was dropped.

A link sends once it has half a batch of credit but wakes the loop only for a whole batch. So six
backlogged links fall into one wake-up instead of six.

## Sockets

One read buffer per thread, with only each stream's incomplete tail stored, keeps input in cache. Links
use Reno because this host's default, BBR, paces with timers, and Reno is the one algorithm that an
unprivileged user may always select. `TCP_NOTSENT_LOWAT` of 128 KiB keeps the backlog in the node,
where control frames can overtake it and a detour can take it.

## Waking for control messages

A trace of all rounds showed `balanced` on 24 of 32 cores, in waves 150 ms apart. Each wave was a planning
round, which crosses the spanning tree twice through nodes that sleep for 10 ms. To keep those passes short, the
delay had been off while a source waited for guidance. At 1,000 machines that was worse: the first step ran
40 to 50 rounds of 20 KB in 200 ms, which saturated the CPUs with fixed costs.

Now a node that sends a control message while it batches also sends an empty datagram, which ends its neighbor's
sleep. Urgent data on the link itself would have been simpler, but a Unix socket wakes those who wait for it on
every write. The settings were switched from step to step, except in the second row:

| Change | Case | Time ratio |
|---|---|---|
| The datagram | `balanced`; 70 Mbit/s | 5.15 to 4.09; 1.11 to 1.10 |
| The delay stays on between planning rounds | 10x10x10, first step | 1.88, 2.25 to 1.48 |
| Before the first guidance, the step's duration is estimated from the own batch | 10x10x10; 80 Mbit/s; `balanced` | 1.10 to 1.06; 1.09 to 1.08; 3.88 to 3.94 |

A faster ramp (1/3 of the elapsed time), 1/10 of the remaining time, 2% of the duration, pacing over 95% and a
window of 256 KiB each changed less than the noise or lost up to 4%. The datagram now goes to the heartbeats' UDP port, so it also wakes neighbors on other hosts; that gain was not measured by itself.

## Unlimited links

"A saturated CPU batches by itself" was half true: a node with new input keeps its time slice and runs many small
rounds. Step seconds of `reference` on unlimited links, switched from step to step:

| Change | Before | After | Kept |
|---|---|---|---|
| No longer sending after each 128 KiB of input, which only helped while the queue was to stay in the cache | 0.84 | 0.76 | Yes |
| A delay of up to 10 ms in the middle of a step | 0.89 | 0.83 | No: it would limit the rate of a cluster with idle CPUs |
| `sched_yield` after a round of 16 to 600 KiB | 0.84 | 0.76 | Yes |

On links with a rate, yielding made no clear difference to large steps. It helps [small ones](small-step-latency.md#a-second-attempt-at-polling), so
it now follows every round from 512 bytes on.
