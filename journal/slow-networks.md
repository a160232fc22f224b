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

## Chosen: scale by the slowdown of two windows

`BusyTimeMeter` computes (wire time + stalls) / wire time over windows of 250 ms of busy time, and
scales the wire's time by the smaller of the last two. An isolated stall of any length affects one window
and is ignored. The same run then had 50 such lines, and the first five read 57-84%. Those are
probably real: at this rate the hosts' network is near its limit, as the run at 50 Mbit/s, which was
no faster, shows.

A link that traffic avoids has no stalls, so its window ends after 3 s and the link is tried again. A
network that stays slow should therefore be reported as degraded most of the time, not all of the time.
The one run that was to check the reported rates against a known cap timed out, so their accuracy on a
real network is unmeasured.
