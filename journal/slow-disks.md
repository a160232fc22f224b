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
