# Computing time as a resource

## Problem

Routes followed only the links' prices. One slow worker took steps from 20 to 490 ms for good, although each of its
experts had a replica, and with equal workers one replica could get 1.5 times its share.

## The signal

| Option | Verdict |
|---|---|
| The time from a request to its reply, measured by the node | It includes the client's wait for a batch and for a thread. With one client for 512 ranks, every host would look slow, by random amounts. |
| The time per row, compared with the other hosts' | A cold expert's calls have one row, so their fixed cost makes it look slow, and every host would flood its value all the time |
| **The time in the expert function, compared with the step's** | A host matters only if it computes for much of a step, which no cold host does |

The client reports the time per row with each reply. A host is *bound* after two windows in a row, of whole steps and at
least 20 ms, in which it computed for half of the steps' time. It stays so while it computes for a quarter.

Only a bound host that has replicas floods its time per row, and then those replicas flood theirs. A placement without
replicas, and a run whose experts are fast, send nothing. The status gets all hosts' times with the link loads.

## The reaction

Sources pin the slots of an expert with a bound host, in a low-discrepancy sequence with weights by speed. Other experts stay
with the router. Hosts within 1.5 times of each other count as equal, because a host's time per row rises when it gets
fewer rows, which would amplify noise. A bound host at 4 times or more gets nothing: if its cost is per call, any share keeps
the step slow. It gets its load back after 2 s, and after twice as long each time that it is still slow, up to 64 s. Each such
probe costs one slow step.

## Measurements

`experiments/slow_workers.py`: real processes on 2x2x2, two replicas, 384 rows a step, experts that sleep per row. The host
was busy with other work. Three runs each; step times in ms.

| Case | Without pinning | With |
|---|---|---|
| One worker at 10 ms a row, the others at 0 | 408 to 584 in every step | 447 to 525 in two steps, then 7 to 20; the worker is named |
| All at 2 ms a row: steps 4 to 12 | 128 to 181 | 113 to 172 |
| The same: the busiest machine's rows over the mean | 1.29 | 1.11 |
| One at 5 ms a row, the others at 2: steps 4 to 12 | 223 to 303 | 146 to 254, mostly below 185; the worker is named |

## Wrong guesses

- Deciding at the outcome is one step too late: the client's next step starts with that outcome, before the flood arrives. The
  second window now counts as soon as it has computed for half of the first one's length.
- Every host first reported the lower time of its last two windows, to ignore a pause. When all workers slowed down together,
  a host that was not yet bound still showed its earlier time, so its replica seemed a hundred times slower and lost all load:
  one step took 215 to 235 ms instead of about 130. Only a bound host reports the lower time now. With the threshold of
  one half, such a step still occurred in two of three runs, directly after all workers had become 100 times slower.
- The first threshold was 70% of a step. Equal workers then hovered around it, some experts stayed with the router, and the
  busiest machine had 1.12 to 1.32 times the mean.

## Two-call steps

Their experts run between the caller's calls, so the node takes the time from the barrier to the first reply. That includes whatever else the caller does, such as another micro-batch, which is the same
for few rows as for many. By its time per row alone, a cold host would seem slow, lose load to a hot one, and seem slower still. So a host counts as slower only if it also computes 1.2 times as long
in a step as its fastest replica. While it does, it keeps publishing the longer time, or it would get its load back as soon as the times are even.

Eight ranks on 2x2x2 with two replicas and 12 tokens each, on idle cores, one run of 12 steps each:

| The callers sleep | Steps, ms | Busiest machine's rows over the mean | Named |
|---|---|---|---|
| 10 ms a row on one rank | 513, 431, then 24 to 39 | 1.95, its replica | That rank |
| 2 ms a row on all | 125 to 160 | 1.05 | None |
| 100 ms whatever the rows | 120 to 154 | 1.05 | None |

## Limits

Weights are per expert, and ignore what else a host computes. A worker that is slow and is an expert's only host is named, but keeps its load.
