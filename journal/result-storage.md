# Result storage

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
| One file per copy, records in arrival order, written in 64 KiB batches | Chosen: 10 writes for 293 rows of 2 KiB, 1 for a small step |

Files are overwritten and not truncated or deleted. That leaves valid-looking records of an earlier use behind the new ones,
which is why each checksum includes a nonce.

## When to write the commit record (a wrong guess)

The first version wrote commit records lazily, every 100 ms or 64 steps, reasoning that the 128 outcomes of the history restore
them after a crash. At 200 steps a second most files are reused before that, so a small step cost 1 write per copy and not 2.

The simulator lost results this way (seeds 543 and 4857): a machine crashed, the others ran more than 128 steps, and the copy on
its intact disk could not be identified. The write is now made in the same round as the outcome. Only its `fsync` and the
retention ledger are still deferred. A small step therefore costs 2 writes per copy and 1 for the checkpoint.

One case remains: all holders fail before the outcome reaches them and stay away for 128 steps. Closing it needs etcd to keep
outcomes for as long as any holder is away, without a bound. That is outside the promise of one crash, and the manual states it.

## Retention

A single watermark per rank ("received up to step s") is wrong when a client misses one step, or when the source's disk is wiped
and it would vouch for steps that it never saw. Explicit per-step receipts need tombstones to tell *expired* from *lost*. The
ledger therefore keeps ranges of steps, and a source adds the steps in which it has no results, so that a healthy rank has one
range of 16 bytes. Facts only accumulate, so ledgers merge in any order, and losing one can only retain data for longer.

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
