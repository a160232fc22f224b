# Reads from non-members

## Problem

Any part of a split graph may continue, and only members served a fetch. So each part that might continue needed a copy. Successive fixes placed holders by
articulation points, preferred one of several equal parts, and added copies beyond `--copies`. Three cases stayed open (ST41, NW41, ST42), and the additional copies
broke the bound on disk use (ST47).

No choice of holders closes them. If a crash leaves k parts that may continue, fewer than k copies leave one part without the result. The data was never gone: after
NW41's history, each result was fetched once the crashed machine had restarted with an empty disk, and so joined the parts again.

## Options

| Option | Result |
|---|---|
| A copy in each part | k copies exceed `--copies`. A part whose disks are full must fail the step or stay exposed. |
| Only a majority continues | A stopped cluster instead of unreachable results |
| Limit P4 to machines that are connected to a holder | A weaker promise |
| Read over the network on which etcd is reached | Chosen. Each part that continues has that network. It assumes that the hosts reach each other, and not only etcd. |

## Design

A copy is immutable, and the outcome identifies the committed one, so a read needs no membership.

| Decision | Reason | Rejected, unbuilt |
|---|---|---|
| The requester sends the outcome's call and epoch, and both ends compare them with the seal | A holder that has missed the outcome, or has restarted, cannot tell which of its copies is committed | Lookups by the holder, which may have no route to etcd |
| The request has the cluster id, which the holder compares with its directory's | Calls and epochs repeat in another cluster with the same credentials | |
| Without an outcome in etcd, only a copy that is recorded with the step matches | etcd keeps an outcome until all holders have recorded it | |
| The holder changes no file, and only remembers a corrupt copy | Its directory may not be verified yet | |
| The port and the handshake of the links, with a reserved link id | No new port and no second authentication | A listener of its own |
| One connection per request, and windows of 1 MiB | No pool, and no state to reset at an epoch or a change of address. Each window costs a handshake. | Persistent connections |
| A search asks 16 machines, nearest first, and 8 more for each request that ends, up to 256 per node | A holder is near its rank, and a silent machine takes 3 s | One at a time: 20 minutes for 400 paused machines. All at once: 250,000 connections after a split of 1,000. |

The tracker uses the same search for each result without a copy on a member, and the repair downloads from the machine that answers. The counts are `null` until the
first search has ended, so a result that is only cut off never shows as lost. The search is repeated, because a non-member starts and stops without an epoch.

## Wrong guesses

- **A search by the trackers suffices for the counts.** A tracker knows from the log only the recent results. An older unclaimed one whose holders were all cut off
  could be fetched, but was neither counted nor repaired, so the status permitted the loss of its last disk. `NonMemberSurveyor` now lists the copies of the possible
  sole holders before an epoch's repair starts. Listing all absent machines would delay each repair after a pause by the timeout of 3 s; one absent machine or host
  is no sole holder.
- **Searches can take turns.** When requests end one at a time, the oldest search takes each free slot. The one with the fewest requests now has priority.
- **A simulated crash may restart all survivors.** A minority of restarted machines does not take over, so the test restarts only those outside the new epoch.

## Measurements

One run of 1,000 processes (`10x10x10`, 8 tokens of size 64 per rank) on one host with 32 cores. Other programs raised its load average above 200.

| Situation | Result |
|---|---|
| 400 machines paused; a fetch of a result that only they have | `ResultUnreachable` after 24 s |
| The 600 members repeat their searches for 315 lost results | 0.8 cores in all, and at most 18 MB per process. The 1,000 idle nodes took 1.3 cores. |
| 200 of the 400 are killed, and the others resume, cut off | All 200 results of those were fetched: median 0.42 s, at most 4.2 s |

A client repeats a fetch after 2 s without a row and doubles that time, and each attempt searches anew. That accounts for much of the 24 s.

With the search removed from the fetch, the simulator's check of P4 fails on 11 of the seeds 0-1999. With it, 2,000 other seeds pass.

## Limits

- A non-member answers other nodes, but no client. A client needs a member on its own host.
- A fetch does not notice that a non-member's connection or disk is slow. It moves to the other holder only after 10 s without a byte. Since the client repeats the fetch after
  2, 4 and 8 s, that takes 24 s in all, as measured with both holders cut off and the reads of the first one stalled.
- Results in files of format version 1 become readable once their machine has been a member.
