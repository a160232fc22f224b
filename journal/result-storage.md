# Result storage

This describes version 0.1.0. [result-log.md](result-log.md) has what replaced its files, archive and repair.

## Problem

A step may be acknowledged only when its results survive one crash, so the backup is on the critical path of every step. Three
things make it awkward:

- A step has no number until etcd records it, but its results must be on two disks before that.
- Backup records take a different path per token, so they arrive in any order.
- The same code serves steps of 293 rows of 2-14 KiB and 200 steps a second of a few rows, on 512 processes that share 32 cores.

Most choices below were made by counting messages and system calls, and the rejected options were not built. The counts are
asserted in `src/storage/*_test.cc`. Where a choice was changed by a measurement, it says so.

## Confirming a copy

| Option | After the last token | Verdict |
|---|---|---|
| A seal message with count and digest, answered by the holder | The seal can overtake records on other paths, so the holder needs the same completion logic anyway; one more message | Rejected |
| An acknowledgement per record | 293 more control messages per rank and step | Rejected |
| The token count in every record; the holder confirms when it is complete | One one-way message; 4 bytes more per record (33 in all, 1.6% of a 2 KiB row) | Chosen |

The digest is a sum of per-token hashes, so neither side sorts. The same hash, XORed with the file's nonce, is the record's
checksum, so each machine hashes a row once for storage.

After an epoch change the source could send everything again, which is 600 KB, or 0.19 s of one 25 Mbit/s link. It asks for a
bitmap instead (37 bytes for 293 tokens) and sends what is missing, which costs a round trip when the holder is new.

## Files

| Option | Verdict |
|---|---|
| One shared log per machine | Results of a dead rank stay until released, so one of them would pin a whole log segment, or need compaction |
| A slot per token index | Arrival order is random, so every row would be its own write: 293 per copy |
| One file per copy, records in arrival order, written in batches | Chosen: 5 writes for 293 rows of 2 KiB, 1 for a small step |

Files are overwritten and not truncated or deleted. That leaves valid-looking records of an earlier use behind the new ones,
which is why each checksum includes a nonce.

## When to write the commit record (a wrong guess)

The first version wrote commit records lazily, every 100 ms or 64 steps, reasoning that the 128 outcomes of the history restore
them after a crash. At 200 steps a second most files are reused before that, so a small step cost 1 write per copy and not 2.

The simulator lost results this way (seeds 543 and 4857): a machine crashed, the others ran more than 128 steps, and the copy on
its intact disk could not be identified. The write was then made in the same round as the outcome. That only narrowed the window:
a holder can always die between the commit and the arrival of the outcome. With the archive below, the record is lazy again.

## Outcomes that leave the history

Two bugs had one cause, the end of all knowledge about a step after 128 more. A result was lost if all its holders missed the
outcome and stayed away that long (reproduced on real processes with one copy). And a fetch for a failed step, a lost rank or a
rank without tokens said *lost* or *expired*. An earlier note here claimed that the first needs unbounded space in etcd. That was
a wrong guess: an absent machine gets no new copies, so what it can have missed is bounded. The sizes below are computed.

| Option | Verdict |
|---|---|
| A longer history | Only moves the limit, at 16 KB a step on each of 512 nodes |
| Members keep outcomes for absent holders | Lost when those members are wiped in turn; needs its own repair protocol |
| Keep whole outcomes in etcd around each epoch change | 1.5 MB a change at 512 ranks, and no point at which a dead machine's share can be deleted |
| Write the departed machines' records with the epoch | Up to 22 MB in one transaction after a restart of 1,000 machines, on the critical path of a failover |
| Archive an outcome only if *all* holders are absent | The remaining holder can lose its disk later, while the absent one still has a copy |
| Per 32 steps: one summary, and the records of each absent holder | Chosen: two more operations in every 32nd transaction, and about 11 KB per long absence |

"Absent" must mean "has not stored the record". The root knows that from the history reports, but a new epoch used to run 40
steps without one, so a chain of short epochs could outrun a member that was never evicted. Members now report as soon as they
have caught up, and only the transaction that archives a chunk waits for the report.

Exact statuses for all time need unbounded space, because groups with different ranks can interleave in any order. Summaries are
kept for 2^20 steps: about 5 MB, and 270 MB if the ranks of 1,000 machines differ in every step.

## A failed sync

After a failed `fdatasync`, Linux marks the pages clean and keeps them cached. A restarted node verified the file from the cache,
synced nothing, and confirmed the copy. Deleting the file on the error fails if the process is killed first, and
`POSIX_FADV_DONTNEED` is only advice. Recovery therefore writes the bytes again before it syncs: the whole file for an undecided
copy, and only the two blocks for a committed one, whose records were synced before its commit record was written. This is tested
on the memory disk's model of that behavior, not on a failing device.

## etcd's space quota

The maintenance guide of etcd 3.4 gives three steps after the alarm `NOSPACE`: compact, defragment each member (this is not
replicated), and clear the alarm. The node that gets the error runs them on a thread. A partial attempt is harmless, since a member
that is still too large raises the alarm again. The test reaches a real quota of 4 MB; one of 2 GiB was not tried.
That defragmentation later proved unsafe, and [the quota was removed](etcd-corruption.md#defragmentation).

## CPU cost

`perf record -g` of `hulmesh bench --link-rate unlimited` on real processes and ext4, as shares of all samples, with commit records
written every 100 ms and before the changes below:

| Workload | `pwrite` | Creating files | One-shot XXH3 (rows and blocks) |
|---|---|---|---|
| `small_decode`, 4x4x4, 300 steps | 1.6% | 1.6% | 0.2% |
| `--tokens 1`, 512 machines, 150 steps | 1.6% | 1.4% | 0.4% |
| `reference`, 14 steps | 2.5%, of which 1.8% allocates the pages of new files | 0.2% | 0.2% |

Storage is thus about 4% of the CPU time. Two changes were made:

- Commit records only at every 32nd step. Writing them at each 100 ms flush instead gained nothing measurable, because 8 retained
  steps last about that long. Counted with `perf stat` as the difference between 200 and 40 steps of `--torus 2x2x2 --experts 16
  --hidden 64 --tokens 32`: `pwrite` fell from 5.4 to 3.9 a node and step, and with `--fsync`, `fdatasync` from 4.4 to 2.9. The
  floor is 3 writes (two copies and the checkpoint) and 2 syncs.
- Files are created at the start, and 32 freed ones are kept in place of 8. Creations fell into the first ten steps, or continued
  at 1.2 a step on 64 machines; now a run of 350 steps creates as many as one of 50. Three alternating runs on a busy host, where
  step times varied fourfold and show nothing:

| Run | CPU seconds before | After |
|---|---|---|
| `small_decode`, 4x4x4, 58 steps | 7.11, 7.15, 6.52 | 6.66, 6.27, 6.00 |
| `--tokens 1`, 512 machines, 30 steps | 44.7, 47.6, 37.1 | 41.0, 36.0, 38.7 |

Not built: sending the holder's confirmation up the tree would save one hop a step, but the root would have to match digests.
Mapping the files would save the system calls, but turns a full disk into `SIGBUS` and counts the page cache as the
node's memory. A lazy checkpoint would save about 0.5%, but a restarted cluster could then miss that etcd has lost its last outcomes.

## Large rows

At hidden size 7168 a step stores 4.3 GB, and in a cluster's first steps 9% of all CPU time went to allocating and zeroing page
cache. Writes began at offset 160 and were 64-78 KiB long. The kernel (7.3, ext4) picks a folio size from the length *and the
alignment* of a write, so each was probably cached as a run of small folios; the folio sizes were not traced.

A stand-alone program with the same write pattern gave these CPU seconds per GB. It had 32 processes with 8 files of 293 rows of
14 KiB each, on an idle host, in three alternating rounds:

| Writes | New file | Overwritten file |
|---|---|---|
| Rows copied into a buffer, written at 64 KiB or more (before) | 2.03-2.39 | 0.28-0.30 |
| Ending at multiples of 64 KiB; `pwritev` takes the last row without a copy | 0.82 | 0.24-0.28 |
| **The same at 128 KiB** | 0.50-0.62 | 0.23-0.25 |
| With `fallocate` first | 0.50-0.57 | 0.22-0.31 |
| With `RWF_DONTCACHE` | 0.59-0.71 | 0.22-0.28 (too soon for the pages to have left the cache) |

One process with cold caches, once, on a busy host:

| Writes | 14 KiB rows: new, overwritten | 2 KiB rows: new, overwritten |
|---|---|---|
| Before | 0.87, 0.35 | 1.89, 0.46 |
| One `pwritev` a row, with no buffer | 1.45, 0.57 | 4.64, 2.30 |
| Aligned to 16 KiB | 1.00, 0.42 | 2.50, 0.53 |
| Aligned to 128 KiB | 0.54, 0.26 | 1.69, 0.36 |
| Aligned to 256 KiB | 0.52, 0.25 | 0.56, 0.35 |

The first guess, that the copy into the buffer was the cost, was wrong: without it, the calls and the small folios cost more.
`fallocate` gains nothing beyond the noise once writes are aligned. `RWF_DONTCACHE` would free the cache, but sends every byte to
the device, also in small clusters whose files never leave memory. 256 KiB doubles the buffers for no clear gain on large rows.

On real processes (`bench --torus 4x4x4 --hidden 7168 --link-rate unlimited --steps 6`, all files new, three alternating runs),
`perf` found 2.40-2.68 CPU seconds in file writes before and 1.64-1.95 after, of about 60. That is less than the stand-alone gain.
These runs show nothing about step time, since the second build also spent 3.7 s more in an unrelated copy loop.

The size of the cache is set by the retention period: 18 files of 4.2 MB on each of 512 machines are 39 GB. That is above the
kernel's threshold for background writeback on this host (12 GB of dirty pages), so such a run also writes to the device.

## A replica for an absent worker

A token that reaches a live machine without a worker is refused, although another replica might serve it. Fixing that needs worker
presence in the link states, a planner view that separates hosts from members, and a second attempt for a token within one epoch.
It was left as a documented limit.

## Retention

A single watermark per rank ("received up to step s") is wrong when a client misses one step, or when the source's disk is wiped
and it would vouch for steps that it never saw. Explicit per-step receipts need tombstones to tell *expired* from *lost*. The
ledger therefore keeps ranges of steps, and a source adds the steps in which it has no results, so that a healthy rank has one
range of 16 bytes. Facts only accumulate, so ledgers merge in any order, and losing one can only retain data for longer.

A set keeps 1,024 ranges and used to discard the oldest. After that many disjoint releases, as when one of two interleaved groups
releases its steps, releasing an old step reported success and freed nothing. The range being inserted now stays.

## Repair and fetch

Both use one pull protocol in which the sender has no state, so an epoch change needs no clean-up there. Chunks are 8 KiB
because a link sends a record whole: 256 KiB would hold up control messages for 84 ms at 25 Mbit/s.

Two races shaped the fetch:

- A copy can move while it is being looked for: the new holder says no, finishes its download, and the old holder drops its
  surplus copy and says no. Asking the holders once more after asking everybody closes this, since a surplus copy goes only after
  they have theirs.
- A client can be acknowledged by one node and fetch through another that has not seen the outcome. So *undecided* is answered
  only after all members have said so. That was still not enough in an epoch of a minority (seed 33575), which now waits.

In the simulator, the step after a crash of the root at commit has a time ratio of 1.145, against 1.026 before. Repair chunks
were the first suspect, but 2 KiB chunks gave the same 1.145, and killing another machine at the same moment gives 1.035-1.039.
So repair is not the cause; the new root's fresh link weights are the likely one.
