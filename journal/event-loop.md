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

## `ppoll`, not Asio or epoll

The loop is a fixed sequence: wait, read every ready socket, poll the node once, write once per link
and client. Asio runs one handler per completion and has no "end of the ready events" hook, which is
the one point that this design needs.

A node has about a dozen descriptors, so building the `ppoll` array in each round is cheap, and there
is no registration state to keep in step with connections that come and go. `ppoll` takes a
nanosecond timeout on every kernel; `epoll_pwait2` needs Linux 5.11. While the process sleeps outside
`ppoll`, a sender's write finds no waiter to wake. epoll was not built, so there is no measured
comparison.

## Batching

After a round, `BatchingPolicy` makes the loop sleep without watching its sockets. The sleep grows
with the recent utilization of the node's links and is zero in light traffic. Only work that the node
already has ready cancels it. [node-cpu-cost.md](node-cpu-cost.md) has its tuning. Unlimited links get no sleep, because a saturated CPU batches by itself.

## The token bucket

A plain bucket with a 4 ms burst loses capacity whenever the process waits longer than that for a
CPU, which a real NIC with a full queue would not. A larger burst would let an idle link beat the
wire. The bucket therefore keeps credit beyond the burst only up to the backlog that the link had
when the process was last running. `NeverLeadsAnIdealWireByMoreThanTheBurst` checks it against an
ideal wire on random schedules.

A link sends once it has half a batch of credit but wakes the loop only for a whole batch. So six
backlogged links fall into one wake-up instead of six.

## Sockets

One read buffer per thread, with only each stream's incomplete tail stored, keeps input in cache. Links
use Reno because this host's default, BBR, paces with timers, and Reno is the one algorithm that an
unprivileged user may always select. `TCP_NOTSENT_LOWAT` of 128 KiB keeps the backlog in the node,
where control frames can overtake it and a detour can take it.
