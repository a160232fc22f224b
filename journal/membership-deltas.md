# Cheaper epochs, and none for a link's rate

## Problem

Each epoch flooded its whole record, 10 bytes a machine, over nearly every link: 212 kB a machine on 4,096. Each new connection carried all link states in both directions.
And a link that crossed 25% of its rate started an epoch, which needed a backoff of its own ([NW52](bugs/NW52-rate-epochs-restart-steps.md)).

## Deltas

| Option | Verdict |
|---|---|
| Deltas in etcd | Not built. It changes the stored format, and saves bytes only at the root |
| The record down the spanning tree alone | Not built. An epoch must precede its records on every link, and reach the machines that it evicts |
| A delta from any earlier epoch, and a request for the record if it does not fit | Not built. Records would overtake the answer |
| **A delta only for the next epoch on the same connection, with a hash of the result** | Chosen |

A new process ignores an epoch that does not admit it, so it keeps that record as the base of the neighbor's next delta.
A new connection starts with one hash for each 16 machines, and then carries only the groups that differ. A restarted machine still gets all states from each neighbor.

Simulator, bytes a machine of the step with the fault, less those of a healthy step (`--experts=64 --hidden=128 --tokens=1 --link-rate=400Gbit --optimize=0`):

| Fault | Machines | Before, kB | After, kB |
|---|---|---|---|
| Kill | 512 | 33.0 | 8.0 |
| Kill | 1,728 | | 7.7 |
| Kill | 4,096 | 212, in 0.4.0 with 2,048 experts | 8.3 |
| Cut link | 512 | 35.2 | 9.7 |

Hedging now ends the step of a cut link before its epoch, so that step no longer shows these bytes. A restart was not measured.
Of the kill on 512, the neighbors' link states are 4.3 kB, storage messages 1.6 kB and the epoch 0.7 kB.

## A link's failure still starts an epoch

The epoch is the generation of handles, the unit of losses, and the reason why no message between components needs an acknowledgement: it arrives once, or a new epoch follows.

| Option | Verdict |
|---|---|
| A minor epoch that the root floods without etcd | Not built. It restarts the same seals and reports, and saves only the commit: 2.5 ms of 715. Without etcd no step commits anyway |
| Links that keep and replay their messages | Not built. Each hop would copy and retain each backup, and tokens would need a second generation |

## A link's rate needs none

Tokens and backups already had detours, so I expected that the rate epochs could simply be deleted. But prices and samples use the epoch's spanning tree.
Control messages now bypass a slow link through a *tunnel*. Both ends count the link's messages, and only those in the tunnel carry their number, so a healthy link pays one increment.

Simulator, 6x6x6 at 10 Mbit/s with 64 tokens, where link +x of the root slows down. The step of the fault, and the last of the next three, in ms. A healthy step takes 264 to 274.

| Rate | Rate epochs | None | Tunnel | Tunnel, and a stall below 4.5 kB/s |
|---|---|---|---|---|
| 10% | 438; 260 | 448; 461 | 391; 274 | 387; 276 |
| 1% | 1,344; 252 | 2,575; 2,702 | 1,421; 272 | 1,420; 277 |
| 0.1% | 2,488; 252 | 30,253; 260 (an epoch after 30 s) | 14,171; 278 | 2,490; 247 |

A tunnel cannot recall what is already on the wire, and at 1.25 kB/s that took 14 s. Such a link now counts as stalled, and leaves the epoch.
On 4x4x4 at 50 Mbit/s and 1%, over eight positions of the link, the fault's step took 112 to 213 ms with a median of 115; with rate epochs, 113 to 212 with 138.

**Cost.** The tunnel adds two hops to one edge of the tree until the next epoch. Tokens in the kernel's buffer of a slow TCP link are awaited, where the rate epoch sent them again.

**A wrong guess.** With the link at 1%, later steps on 4x4x4 took 165 ms instead of 115. I blamed backups on the epoch's paths, and gave them the view's. That helped only at 0.1% (167 to 140 ms):
seven of the eight positions have the 165 ms with rate epochs too.

## Starting a large cluster

Real processes on a host with a load of 100 to 200. With deltas, `up` of 12x12x12 took 7.5 s and 113 s of CPU time, and the median node had 4.4 MB. In its profile, a fifth was the search for the component,
and another fifth the kernel's allocation of pages. So states are now sent in messages of 8 KiB and decoded one by one, and a machine without an epoch searches at most once a second while links are missing.

16x16x16 then did not serve within 150 s, in which it got 1,100 s of CPU time. A quarter was still the search, which read the 208 bytes of each state, and many machines were candidates of components that the overload had split.
The search now reads one byte a machine. That was not enough: see [4,096 machines](scale-4096.md).
