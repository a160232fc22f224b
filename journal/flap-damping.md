# One damper, and a root that moves without an eviction

## Problem

Four mechanisms kept faults from causing too many epochs: a hold-down at each link, the root's history of restarts, its count of its own outages, and a backoff for rates.
The last three were lost with the root. They still left steps without a commit at a long round trip ([NW81](bugs/NW81-fast-crash-loop-stops-all-steps.md), [NW82](bugs/NW82-repeatedly-paused-root-stops-all-steps.md)).
And a silent root stopped all jobs for 0.7 s.

## Damping

A crash loop, a repeated pause and a flapping cable all look the same to a neighbor: its connection keeps ending. So each link has a history, the link states carry its verdict, and the members and the root
are functions of those states. [Rates](membership-deltas.md) need no damping any more.

| Option | Verdict |
|---|---|
| One flag for all causes | Not built. A repaired machine would stay out for up to 2 minutes, or hang on the one link whose other end has also restarted |
| Admit an unstable machine after each commit | Not built. A repeatedly paused one would cost a detection time each time |
| **One rule with two limits: *held down* for cables, *on probation* for any cause** | Chosen |

The required uptime is twice the failed one, where the hold-down used to double blindly. A member that is still connected is never evicted for a flag, as NW42 requires.

Two members have no better choice than to wait for each other, so a flagged link between them gets the longest timeout. Doing so for any flagged link in use was rejected unbuilt: a machine that was paused three times would then be detected late.

Simulator, a round trip of 280 ms, commits in about 60 s:

| Fault | Before | After |
|---|---|---|
| The middle of a line of five restarts every 1.5 s | 0 | 45 to 47 |
| The root of two is paused for 0.9 s of each 1.6 s | 0 | 24 to 25 |

## A silent root

| Option | Verdict |
|---|---|
| A timeout of 0.35 s for all links | Not built. A pause of 0.4 s would lose a rank that 0.4.0 keeps |
| Close early if the kernel says that the neighbor is stopped | Not built. It speeds up only the emulation |
| Act on the reports of unresponsive links | Not built. Only machines that wait for a step make them, and a step's time delays them |
| **Move the role when all neighbors suspect the root, and keep the machine** | Chosen |

A wrong suspicion then costs one epoch, and evicts nothing. The old root's links count as slow, so it is a leaf of the new tree. Within a host, a link to the root is suspected after a heartbeat interval and two checks,
320 ms, unless the root's heartbeat thread waits for a CPU. A root that stays silent now causes two epochs.

Real processes, `scripts/measure 'tail/decode/pause_root_after*/2'`, three clusters at a time on a host with a load of over 100. The longest step of the job beside the root, in ms:

| Variant | Runs |
|---|---|
| Before | 670 to 710, on a quiet host |
| The role moves | 90, 141, 246, 281, 286, 717, 719, 741 |
| And a suspected link counts as unresponsive | 103, 163, 239, 289, 323, 329, 332, 339, 349, 350, 409, 869 |

That job has replicas on the old root, so it also needs hedging. I did not trace the three slow runs, but guessed that the budget or the timeout of probes had withheld the report. In the run of 869 ms, a pass of each job was 1.9 s late.

No false suspicion had an effect in these runs, one each:

| Case | New epochs |
|---|---|
| 64 nodes and 64 busy loops on two cores, 12 steps | 0 |
| 12 nodes on three hosts at a round trip of 300 ms, with steps and 64 busy loops on two cores for 15 s (`experiments/long_round_trip.py`) | 0 |

## What was not merged

Silence and suspicion now share one timer. The detectors of a link have [their own entry](link-detectors.md).

## A long round trip to etcd

At 300 ms, `status` took 5 to 13 s, most after a pause of etcd's leader had ended. It asked each follower in turn for a quorum read on a new TLS connection, although the leader's own read had already failed to be fast,
which makes that test say nothing. It now stops there.

While the leader is paused, etcd's own election took up to about 7 s, during which `status` rightly says that etcd has no quorum. The root resigns after 3 s, and a candidate needs longer than that to connect to three members and read.
After the first resignation, the others therefore wait 9 s. The successor took 5.4 s, and the slowest step 10 s. `status` took 1 to 7 s on two cores. `up` took 30 to 70 s at that round trip; see [the trace](start-at-long-round-trips.md).
