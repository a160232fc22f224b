# One decision log, with group commit

## Problem

etcd recorded only epochs and outcomes, one per transaction, and each node inferred the rest from its
last 128 outcomes. That had four consequences.

- Who owns a rank or an expert was a local guess, which gave wrong results after restarts.
- One transaction takes about 3 ms, so the cluster decided at most about 300 steps a second.
- An outcome had 24 bytes a rank: 12 KB a step on each tree link at 512 machines.
- The root had to stop 72 steps ahead of its slowest member, which is less than two passes of a model.

The options in this entry were compared by calculation, and only the chosen ones were built. The sizes follow
from the encodings.

## What a transaction writes

| Option | Live keys after 2^20 steps | Verdict |
|---|---|---|
| A key per entry, and a key per job and worker as the snapshot | Over a million, at about 300 bytes of etcd's memory each, on three members | An attach of 512 workers is 512 operations, and a new root reads many key spaces that must agree |
| A key per transaction, kept for the outcomes' retention | A million when steps come one at a time | An idle cluster also adds an entry for the serving time every few seconds, and would never free them, since the retention counts steps |
| **A key per transaction, deleted at each snapshot; outcomes copied into chunks of 256** | About 1,200 batches and 8,192 keys of chunks | Each outcome is written twice, which is 60 bytes more a step |

The second was my first plan, and the idle cluster ruled it out. The chunks are written from the root's
memory in the transaction that completes them, so no background job reads etcd. That is why a snapshot
carries the last 256 outcomes: a new root must be able to complete the open chunk.

A snapshot is the encoded registry. Its parts ride on the following transactions, since a placement can
have more bytes than one request of etcd allows. The interval is twice the snapshot's size, so a large
registry costs at most half as many bytes as the log itself.

## Measurements

`experiments/group_throughput.py --seconds 2` on commit f73b278: real processes on 32 idle cores, unlimited links, client-hosted
identity experts, one token a rank, 58 layers, every row checked. Ranges are over three runs. Group commit was not measured
by itself, since the jobs' protocol came with it.

| Case | `exchange` | Pipelined |
|---|---|---|
| 16 groups on 4x4x4, steps a second | 1,590 to 2,093 | 2,626 to 2,866 |
| The same with `--no-fsync` | 2,168 to 2,451 | 3,128 to 3,250 |
| One group on 4x4x4, median pass in ms | 397 to 424 | 207 to 239 |
| The same with each of etcd's syncs delayed by 50 ms | | 410 to 660 |
| One group on 8x8x8, ms a layer in its first pass | 48 to 51 | 41 to 43 |

The goal of 3,000 steps a second is missed by 4 to 12%. In a profile of that case on a busy host, the kernel had 53% of the
samples and etcd's processes 9%, and no function of the log or the registry had more than 0.6%. On 512 machines, taking the
backup and the commit off the path saves only 7 to 8 ms a layer, so the exchange itself is what remains.

With the delayed syncs, an `exchange` on 2x2x2 took 106 ms a step, so the pass is 2 to 4 such commits longer, where the design
allows 2 transactions. I did not find out whether single transactions took longer than that mean: etcd's periodic commits of its
database are delayed too, and the root repeats a transaction after 200 ms.

## Finding an old outcome

By step, the key follows from the number. By call, the options were:

- A key per job and chunk. One read finds it, but the keys cannot be deleted by age with one range.
- A binary search over the chunks. It needs every live job's next index in every chunk.
- **An index key per chunk, read from the newest backwards in pages of 16 to 1,024.** A call from a few
  thousand steps ago takes two requests, and the oldest of 2^20 steps takes eight.

Only a holder that was away, or a client that lost its node, asks for a call that is not in memory.

## Checking a checkpoint

The first idea was to compare the chained hash at the checkpoint's position. A restarted node gets a
snapshot, which has no hash for that position, so each of 512 nodes would have had to ask etcd before it
could serve, and the batch might be deleted already.

One process writes all entries of an epoch, so the hash of the epoch's entry and a position identify a
prefix, as a term and an index do in Raft. The registry keeps that hash and the first position of the
last 1,024 epochs, in 20 bytes each. The node checks a snapshot against its checkpoint before it installs
it, and for that reason an empty node always gets a snapshot, never a replay.

## An epoch is its own batch

An epoch's record contains the log's cursor before it, so a machine that is up to date rebuilds the batch
from the flooded announcement and serves at once. Sending the entry down the tree as well would cost a
round trip to the parent, and a second copy of 10 bytes a machine.

## Truncation without a limit on running ahead

Every 16,384 steps the log gets a marker. Members report up the tree when their disks have reached it, and
the next marker records that. This is one message a link per interval, where the old scheme sent one every
32 steps, and nothing waits for it. The price is a coarse pin: an evicted machine keeps up to 32,768
outcomes in etcd, about 2 MB.

## Telemetry on request

The loads of a step used to go up the tree after its outcome, at least once a second, because routing
needed them. Only the status does now. Each machine keeps its loads of the latest committed step, and the
root collects them when a status request finds them stale. The request follows the log down the same links
in order, so all machines describe the same step, and a cluster that nobody watches sends nothing.

## A crash at a bridge

With 3 and 3 of 7 machines left, neither side had half of the members. A side cannot tell a dead bridge
from a cut link to it, in which case the other side has 4. Accepting any set of members would be safe,
because the compare-and-swap decides, but a single cut-off machine could then evict 511. So the exception is
narrow: a side whose only lost neighbor is one machine, and that has half of the others, may take over if
etcd still shows the same epoch after 2 s.

## Definite answers for placements

A rejection is recorded too, although nothing was prepared. Otherwise a deposed root could refuse a request
that its successor, which got the same request in the new epoch, installs. The success waits until all
members have applied the switch: a caller that has just replaced a dead machine's experts would otherwise
see refusals from ranks that are a few hops behind.

## One epoch for a silent failure

A slab of 64 machines that was cut off and returned took 26 epochs on 512 hosts. Its 128 links time out over
about 0.2 s, and the root answered each batch of them with an epoch that still had the slab in it.

| Option | Verdict |
|---|---|
| Wait a fixed 0.25 s after any lost link | Adds that to every crash, which the closed connections reveal at once |
| Flood which links are overdue, and wait while any is | On an overloaded host, links are overdue all the time, and each change is a flood |
| **Wait until the far end of each lost link confirms the loss, or is unreachable** | No new message. A killed process is unreachable at once, and a live end confirms within one flood. |

For that, a machine drops a session from its link state when it sees its neighbor do so. My first version took any
different session in the neighbor's state as that sign. The simulator found within 400 seeds that a late state of the
neighbor's previous process also has one: the link then stayed out of every epoch, although it was up. Only states of one
incarnation are compared now.

On the way back, the root waits for 0.7 s of quiet instead of 0.1 s while links of the joining machines are still down.

On 512 real processes of one busy host, the 128 links of a plane were cut with `hulmesh fault` within 0.2 s, and restored
3 s later. Each of three cycles took two epochs: one evicted all 64 machines, and one admitted them.

## Entries are applied before they are recorded

The registry aborts on an inconsistent entry, and each start replays the log, so one such entry would stop a cluster for good. The jobs' entries passed through a copy of the registry; those of placements, settings and retention did not.
A design review found no trigger. The root now applies any batch with such an entry to a copy first, so that a bug there ends one process and records nothing. Doing so for every batch would copy the registry for each commit. No test reaches the check.
