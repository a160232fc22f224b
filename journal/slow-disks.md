# Slow disks

This replaces the last two sections of [result-log.md](result-log.md).

## Problem

Version 0.2.0 replaced a holder whose sync had waited 200 ms, and 4 times as long as the other holder's. That had three faults.

- On a saturated device that all machines share, one of the two syncs often happens to be short. The replacement then adds to the load.
  At hidden size 7168 one step took 26.7 s instead of 4.
- Each source learned by itself, and tested the recovery with a real copy. So one disk delayed a step for each of up to seven sources,
  and again after 5, 20 and 80 s.
- Repair chose its target without regard to disks.

## When a further copy pays

| Option | Verdict |
|---|---|
| No replacement on the same `st_dev` | Wrong for a throttled control group, and for virtual disks on one physical device |
| Ask the root how many ranks are waiting | A round trip through the busiest machine, and one more message type |
| Compare the wait with the time for which the other disk was busy with the whole copy | Chosen |

That busy time is what a further copy would cost. It is a few milliseconds on a healthy disk, and nearly the whole step on a saturated
one. So the source waits until it has lost twice that cost, and at least 200 ms.

## Who remembers

A holder that loses against its replacement is told so. From then on it refuses copies and repairs at their first message, which costs
a source one round trip every 5 s. A source that has no other holder insists.

The holder tests its own recovery, with a dummy copy of the size that it was slow for, up to 4 MiB. We first planned to race a real
copy against a replacement, but that doubles link traffic, and a hung disk would collect such copies in memory without a bound. A disk
that passes the test and is slow again stays out four times as long, up to 2 minutes.

## Result

Real processes on 8 cores, 4x4x4, `reference` with 32 experts. A control group limits one node's writes to 100 kB/s, so its copies of a
step would take 8 s. One run each, of 14 steps, all verified, with the disk named in the status and nothing under-replicated:

| | Healthy, s | First step, s | Worst of the 13 others, s |
|---|---|---|---|
| Version 0.2.0 | 0.76 | 1.04 | 1.89 |
| Now | 0.74 | 1.01 | 0.83 |

`tests/storage/test_copy_placement.py` blocks all writes of one node, also of the root, while steps and fetches go on.

## Replacing every stalled holder

The rule above needs a confirmed holder as its reference, and capped the replacements, so some patterns of stalls blocked a step
([ST46](bugs/ST46-stalled-part-blocks-steps.md)). Without a reference, a source sees the same thing whether its holders have stalled or the device that all
machines share is saturated. A further copy cures the first, and worsens the second.

`experiments/shared_disk.py` runs 32 real nodes whose log writes pass through one FIFO queue of 6 MB/s, in requests of 1 MiB or 64 KiB. With fewer than 32 ranks, some
machines on that device are idle. A cell is the median step in seconds, of one run of 4 steps (2 for the 93 MB), on a loaded host. The queue sets the time, so it follows the written bytes.

| Ranks, request, bytes of a step | 0.4.0 | A | B | C | D (chosen) |
|---|---|---|---|---|---|
| 32, 1 MiB, 23 MB | 4.03 | 9.28 | 4.06 | 4.01 | 4.05 |
| 32, 64 KiB, 23 MB | 3.89 | 12.69 | 4.07 | 4.10 | 4.13 |
| 8, 1 MiB, 23 MB | 3.89 | 9.90 | 5.35 | 3.95 | 3.91 |
| 8, 64 KiB, 23 MB | 3.89 | 10.05 | 11.36 | 3.98 | 3.89 |
| 8, 64 KiB, 93 MB | 15.50 | not run | not run | 21.61 | 15.51 |
| 2, 64 KiB, 93 MB | 15.85 | not run | not run | 45.56 | 15.78 |

- **A: replace any holder after 2 s,** and the next ones after 2 s more each. The copies delay the syncs that they should replace.
- **B: probe first.** A candidate syncs one row, and reports that time and the disk time of its own copies of the call. It gets the copy if both are at most half the wait.
  Stalled disks then get no rows, and many can be tried at once. We expected a probe to wait as long as a copy on a saturated device. But the probe of an idle machine
  waits only for one request of each writer.
- **C: B, and a copy counts as 64 probes** until a holder has confirmed. That only moves the threshold: a long enough step passes any fixed ratio.
- **D: count only the time since the holder's disk last completed a write,** until a holder has confirmed. A saturated disk completes writes, and a stalled one does not. A write has at most 1 MiB, so
  that time is at most 16 rounds of 64 KiB requests, however large the step. A copy counts as 32 probes. The holder's reports already had the signal: its busy time changes when a write completes.

D writes 6% more than 0.4.0 in the second row. We did not separate the probes' share of that from that of replacements after the first confirmations.

Rejected unbuilt:

| Option | Objection |
|---|---|
| A candidate refuses while its own sync is slow | An idle machine on the device accepts, and refusals let each source ask all machines at once |
| Probes of a fixed fraction of the copy | With many idle machines, the probes are the overload |
| A threshold from the source's earlier steps | The first large step has no protection, and one long stall raises the threshold beyond the step's timeout |

The probes of one backup are limited to `(1 + 2t)^2` after `t` seconds, so that 512 machines are tried within 11 s and 4,096 within 32 s. A replacement
is overdue only after as long as the backup had waited before it, so disks that pass the probe and are slow with the copy cost a logarithmic number of copies.

Without a confirmed holder, a candidate whose probe takes 100 ms gets the copy only after 6.4 s.

## Holders that are slow together

Under D, holders that each completed a write every 2 s [were awaited](bugs/ST1051-two-slow-holders-are-never-replaced.md), since they looked like a saturated device. Now, after a wait of 2 s, a holder's longest time without a write counts from 200 ms on.
An idle machine on the same device waits for one request of each writer, which is at least a 16th of that time. So a candidate must have taken at most a 64th.

The same experiment, with one run for each cell. The written bytes differ by at most 0.3 MB a step.

| Ranks, request, bytes of a step | D | Now |
|---|---|---|
| 32, 64 KiB, 23 MB | 4.08 | 4.06 |
| 8, 1 MiB, 23 MB | 3.95 | 3.99 |
| 8, 64 KiB, 23 MB | 3.99 | 4.04 |
| 8, 64 KiB, 93 MB | 17.08 | 16.17 |
| 2, 64 KiB, 93 MB | 15.81 | 16.55 |

Holders are still awaited if they all complete a write every 200 ms, which is 5 MiB/s, or if no candidate is 64 times as fast.
