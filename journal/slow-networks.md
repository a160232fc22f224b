# Busy time when a real network is the limit

## Problem

The router measures a link as bytes over busy time. For the emulated wire that is exact for each frame,
so the link monitor does not average. Between hosts the real network can be slower than the wire, and
that must show as a degraded link. A receiver that merely waits for a CPU must not.

## Telling the two apart

A full socket means either. `TCP_INFO` separates them: a late receiver closes its window, which counts
as `tcpi_rwnd_limited`. A stall is the growth of `tcpi_busy_time - tcpi_rwnd_limited` while the socket
is full. Links within a host never count stalls. A stall also forfeits its credit in the token bucket;
otherwise the bytes sent on that credit would count the same time again.

## First attempt: add each stall to the busy time

Real processes, 512 machines on 8 virtual hosts, `reference` at 25 Mbit/s, 6 steps: 126 log lines about
link rates, such as "runs at 3%" followed by "runs at 100%" 30 ms later. One stall of 30 ms, charged to
one frame of 1 ms, reads as 3%, and the next frame reads as 100%. A network that is really slow would
flap in the same way.

## Second attempt: scale by the slowdown of two windows

`BusyTimeMeter` computes (wire time + stalls) / wire time over windows of 250 ms of busy time, and
scales the wire's time by the smaller of the last two. An isolated stall of any length affects one window
and is ignored. The same run then had 50 such lines, and the first five read 57-84%. Those are
probably real: at this rate the hosts' network is near its limit, as the run at 50 Mbit/s, which was
no faster, shows.

A link that traffic avoids has no stalls, so its window ended after 3 s and the link was tried again.

## Chosen: count the network's queues, and remember

Against a known cap, the second attempt failed. Real processes, 512 machines on 8 virtual hosts,
`reference` at 25 Mbit/s. The path between two of the hosts was capped at 80 Mbit/s, a tenth of the
nominal rate of its 32 links. A step takes 2.3 s without the cap. One run of 8-14 steps each:

| Variant | Median step, s | Logged changes between healthy and degraded, a step |
|---|---|---|
| Stalls ignored | 18.6 | 0 |
| The smaller slowdown of two windows | 13.0 | 219 |
| Its moving average over wall time, half-life 4 s or 1.5 s | 12.6, 14.1 | 111, 192 |
| Its geometric mean over busy time, half-life 1.5 s or 1 s | 12.1, 10.1 | 40, 43 |
| The same, and bytes that are not acknowledged within 150 ms count as busy time (chosen) | 4.8, 4.9 | 8, 11 |

The first guess was that the estimate forgot too fast, since a link that had drained early was healthy
again at the next step. That was the smaller part. Mostly the sockets were not full: a link carries
only 4 MB a step, and the send buffer and the network's queue held seconds of it. The delay then slowed
the sources' windows without a stall.

Idle time counts at 5%, so a link that traffic avoids is still tried again: 10% becomes 32% in 20 s. A
network that recovers is therefore used later than an emulated link, which is measured exactly.

When the limit is a host's whole network, no route avoids it. With one host capped at 800 Mbit/s,
the first two variants and two kinds of averaging took 4.6-5.0 s, where the cap allows about 4.5 s. There the
router still moves traffic off the links that measure slow, and `load_ratio`, which assumes the nominal
rates, rises from 1.05 to 1.2-1.7. Ignoring stalls would hold it at 1.05, at the price of the first row.

This meter was later replaced by one that needs no limiter and probes for recovery; see [real-links.md](real-links.md). Its two-host figures were not measured again.
