# NW322: a link behind a congested uplink leaves an epoch

## Found by

`test_congested_uplink_causes_no_epoch` failed in 3 of 76 concurrent runs. A code review with a slower uplink then found the causes.

## Symptom

A healthy link left the epoch, and returned 2.6 s or 13 s later.

## Cause

There were two. A stall was excused only if other links had a low measured rate, and a starved link yields its three samples last, so unmeasured links counted as healthy. And a connection without a byte for 5 s was closed with no excuse at all, and no log line.

## Fix

A link now publishes that it has a backlog that drains slowly, which takes one or two seconds. `FindCongestedPorts` is the one rule for both verdicts, and it looks at the hosts of both ends, since acknowledgements are starved too. Congested time does not count as a stall, up to 30 s without a byte. A closure is logged.

The evidence needs delivered bytes. Counting every backlog, or every low estimate, would have excused a host whose port drops large packets. That was rejected unbuilt.

Real processes on a host with a load of 60 to 200:

| Uplink | 0.5.0 | Now |
|---|---|---|
| 5 Mbit/s, the test's | 3 of 76 runs with an epoch (earlier runs) | 0 of 80 |
| 1 Mbit/s, four runs each | Three timeouts after 150 s, and one run with 10 epochs | One timeout, and 0, 1 and 3 epochs |

At 1 Mbit/s, the remaining epochs that were read came from a root whose writes to etcd crossed the uplink, and from one closed connection.

## Cost

One byte in a link state. A path that dies during congestion is closed after up to 30 s instead of 5. On TCP links below 3.6 Mbit/s, a stall now takes 5 s as on faster ones.

## Test

The unchanged test above; `BacklogOfAnUnmeasuredLinkShowsACongestedUplink` in `FlappingTest`; two cases of `ProgressCheckerTest`.
