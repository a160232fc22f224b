# Finding a slow link without a rate, and in short steps

## Problem

With the defaults of several hosts, a link at 10% was never drained ([NW411](bugs/NW411-slow-link-without-link-rate.md)). With a rate it took 6 to 10 short steps, or over 12 on shaped veth pairs
([NW412](bugs/NW412-slow-tcp-link-in-short-steps.md)). Any faster rule must not degrade the links of a shared network, of a slow receiver or of an overloaded host.

All figures are from real processes, most from `experiments/slow_link_detection.py` on 3x3x3, on 32 cores at a load of 50 to 540. Each is one run unless stated.

## The evidence of slowness

| Option | Result |
|---|---|
| Three samples of 25 ms in one backlog, kept up by a probe | 2 to 10 short steps. If both directions are slow, acknowledgements wait behind the other one's probe and arrive at once, so no backlog has three samples |
| **Backlogs that add up to 100 ms and 30 segments, at the rate of the faster direction** | 1 or 2 steps in 8 of 8 runs. The other direction's rate tells late acknowledgements from a slow path |

The second option degraded 7 links around a receiver that was paused for 150 ms at a time. I had assumed that such a receiver closes its window. Long before that, Linux delays each acknowledgement by 40 ms,
and the sender delivers one congestion window each time. A slow path is never that silent, unless its packets wait in the sender's own interface. A sample with such a silence is dropped now, and that case has none.
With a link rate, four data threads and overloaded cores, three runs had 3, 0 and 1 false degradations, and the previous code 10.

A link whose queue delays its heartbeats is closed, and the next connection had to find it again, which cost a step of 2 to 3 s. An estimate below 25% now outlasts the connection.

## The reference

A machine's peak throughput alone would degrade all links of a saturated interface. So the link states carry the rates of backlogs, and the peers' rate is the reference if it is lower.

| What a link publishes | False degradations in three shared networks | A cable of 400 Mbit/s at 10%, on overloaded hosts |
|---|---|---|
| Its lowest recent sample | Not run. Late acknowledgements lowered a reference of 42 Mbit/s to 8, and a slow link was cleared | |
| The mean of all samples | 0, 3, 4 | Not found; found in one step in 3 of 3 runs on quiet cores |
| The same, if the samples are 40% of its bytes | 1, 17, 31 | Not found; on quiet cores as above |
| The mean of the steady samples, if they are 40% of its bytes | 2, 40, 54 | Found |
| **The mean of the steady samples** | 0, 0, 1 | Not found; not run on quiet cores |

The runs have 25 to 40 steps, at a load of about 270, and the fourth row at 500. At a load of 190, the second and the last row had no false degradation in 140 steps.
An even load is the normal state, so the rule with the fewest false degradations was chosen.

## Token buckets

A shaper passes a burst at any rate. So a peak overstates a link ([NW864](bugs/NW864-token-bucket-degrades-healthy-links.md)), and a probe can clear a slow one ([NW868](bugs/NW868-token-bucket-clears-slow-link.md)).
The first link that empties its bucket looks exactly like one that has become slow, and any history of one link fits some bucket. A rule therefore needs a bound on the bucket, and enough bytes to exceed it.

| Option for NW864 | Result |
|---|---|
| The rest of the cluster's backlogs as a further reference | Up to 3 degraded links instead of 6. Backlogs are too rare, and their first samples include the burst |
| Remember those rates | Not built. It misses the first link, and rates from an overload would hide later faults |
| Ignore a backlog that follows a burst, for up to 1 s | Not built. A real slowdown within a busy pass would need ten short steps |
| Measure each machine's sustained rate at its start | Not built. It saturates the network during every start, and is too low if the hosts share that |
| **Probe another link before the report** | None in 56 steps. A real link at 10% is still drained after one short step, in 2 of 2 runs |

An overdue check counts for the fault, since an overloaded host must still find it. A check keeps only 0.2 s of the slow rate in flight, so a failed one delays tokens by that much.
A link whose rate has risen is checked again. I had overlooked that: the unit test's recovered link stayed at 3% of its own burst for ever.

## Stalls of overloaded hosts

A receiver that waits for a CPU gives a healthy link a brief, slow backlog, and two of those hid a slow cable ([NW865](bugs/NW865-overloaded-hosts-hide-slow-link.md)). All rows have the check above. The shared networks have 9 and 27 hosts, at a load of 150 to 700.

| Which backlogs of peers excuse a link | The cable at 10% stays drained from the third step | False degradations in 320 steps of shared networks |
|---|---|---|
| All | 0 of 3 runs | 0 |
| Steady ones, of its two hosts | 3 of 3 | 19 |
| Steady ones, or else those of the whole cluster | 1 of 5 | 21 |
| **All, but only steady ones of its two hosts once its own is steady for 0.3 s** | 6 of 6 | 0, at a load of up to 270 |

I had expected the check to prevent the false degradations of the second row. It probes another link of the sender, so it presumably misses congestion at the receiver's host.

## What remains

- **NW865.** On overloaded hosts, short steps need 0.3 s of backlog to find a slow link.
- Three slow links from or to one host, and a slow path between two hosts, count as a shared network. They need `--link-rate`.
- A link that recovers is seen by its next probe, after 0.4 to 3.6 s.
- The cost of reading the counters, and of the floods on hundreds of hosts, was not measured.
