# Recovery from one etcd member

After the loss of two disks the third member may lag, by milliseconds or, if it was down, by weeks. Starting it with `--force-new-cluster` alone is
what the nodes' checkpoints reject as a restored disk. If they did not, step numbers would repeat.

| Option for the next step number | Verdict |
|---|---|
| The maximum of all machines' checkpoints | Needs every machine, and the disaster has taken some. A checkpoint also lags its client's acknowledgement. |
| The wall clock in microseconds | Safe only with a sane clock, and unreadable |
| **Skip at least 500,000,000,000** | Chosen: five years at 3,000 steps a second. A checkpoint beyond it still stops its node. |

The clock was later added as a minimum, for a member that has missed an earlier recovery ([OP150](bugs/OP150-second-recovery-reuses-step-numbers.md)).
Job ids, epochs and log positions skip too. Without that, a sealed copy of a lost call could match a later call's outcome.

A new kind of log entry was the first idea. A snapshot needs none: a machine that is behind the log's first position already loads the snapshot, so
nodes that keep running take the same path as restarted ones. The test leaves one host running.

The member runs on a copy of its data and on a Unix socket only, and the two directories are exchanged at the end. With a TCP port, a root could commit between the
forced membership and the skip. In place, a crash between the two would leave a member that `up` starts alone and behind.

What turned out to survive, and what needed care:

- A holder's copy carries its step number, so results of lost outcomes can still be fetched. A copy whose number was not synced yet needs the outcome.
- The archive is searched chunk by chunk, and the gap has 4 billion. Marking all earlier steps as expired, but pinned for the last members, makes readers take the rest in one request.
- The registry's recent steps may have expired on the holders during the lost steps, and would count as lost results. The recovery forgets them.
- With one member, adding a second takes the quorum until that one runs. A joiner that crashes in between cannot remove its own entry, so it reuses it.
- A host with a new directory took "not in the member list" to mean a new cluster. It now means that a recovery has removed the member.

Not covered: the loss of all three disks.

## Old members that return

Two old members with their data are a quorum, and can acknowledge steps after `recover` ([OP11](bugs/OP11-old-members-return-after-recovery.md)). Only the last option was built.

| Option | Verdict |
|---|---|
| A restarting pair waits for the third member, or for a flag | It prevents the branch, unless the pair kept running behind a partition. But a power loss after which one host stays down, an ordinary fault, would then stop the cluster until an operator acts |
| The recovered member waits until an old one answers without data | A destroyed host never answers, so the main use of `recover` needs an override |
| **Copy the old branch's outcomes before its data is deleted** | Chosen. Its steps and jobs lie in the skipped ranges, so the merged history equals one in which they preceded the recovery. No ordinary start changes |

An earlier proof said that the two orders cannot be told apart, which is right, and concluded that the outcomes are lost, which is not: they were on two intact disks until the advice to delete them.
The archive's readers needed no change, since they already take all chunks before the gap in one request.

### Entries after the stored commit index

etcd does not sync its commit index, and `--force-new-cluster` discards the entries after it ([ST581](bugs/ST581-import-omits-last-acknowledged-outcomes.md)).

| Option | Verdict |
|---|---|
| Always commit those entries in the copy | A deposed leader has entries that the other two have replaced. Its outcome would contradict an acknowledged one |
| Import them if the recovered member had no entry of a later term | It needs only one old member, and is right for that member's latest data. A backup lacks the later term, and no check can tell a backup from a disk. A replaced member's id does tell its data |
| Import those that two members have | A committed entry stays on two members, so none differs from an entry that two have. The recovered member counts as one. Alone, it loses the last acknowledged step if only one member returns after a power loss ([ST880](bugs/ST880-only-returning-member-loses-last-outcome.md)) |
| **Either of the two** | Chosen. The first covers one returning member, and the second a survivor of a later term. The wrong outcome needs a backup, which the guarantees exclude; the loss needed only a late host |

The second rule was first rejected because the first member's data would have to stay until the second returns. But its hashes suffice, since the second has the content.
A backup can still be one of the two. It then has the entry from the leader of its own term, which commits it, unless the backup was taken while a later leader was repairing that log.

### Until the import

The absence of an outcome of a job that the recovery has ended or skipped proves nothing, so `Registry::MayLackOutcomes` says that while the skipped steps may have retained results.

| Option for `get_outcome` | Verdict |
|---|---|
| No answer until the import | If the disks are really lost, each call would wait for its timeout |
| **`ResultUnreachable` at once** | Chosen. A fetch says the same of these steps |

A holder keeps such a sealed copy, and looks up the first call of each job every 5 s. An import writes no log entry, so nothing else would tell it. The recovery's pin includes the gap, and [lasts as long as those copies](bugs/ST1043-imported-outcomes-deleted-at-once.md). No tracker knows them, so their holders are [not safe to stop](bugs/OP1041-drain-ignores-copies-that-await-import.md).

## Numbers after a missed recovery

| Option | Verdict |
|---|---|
| Only a minimum from the clock | The first recovery puts the numbers up to four months ahead of it. A second and a third then chose the same step ([OP150](bugs/OP150-second-recovery-reuses-step-numbers.md)) |
| One partition for the clock, and one for each member | Built first, since one missed recovery then still gives higher numbers. But two members that recover in the same second both follow the clock ([OP584](bugs/OP584-simultaneous-recoveries-share-numbers.md)) |
| Only a partition for each member, in the clock's block | Disjoint for different members. But a branch that is ahead of the clock starts where another disk of its member will start 22.6 days later |
| No gap while the clock is ahead of the log | It keeps all branches behind the clock, but a host that boots with the time of its last shutdown could then repeat the lost steps |
| **Partitions of the members in turn, each with room for 95 years of the clock** | Chosen. At 32,000 numbers a second, twice what the gap assumes, 2^53 has 90 partitions. A later recovery from another member can be lower, which stops the nodes until it is repeated |

Positions keep the plain rule. Epochs did too, since a node that has seen another epoch with the same number stops. But it then stopped after every further recovery, so each member now adds an offset ([OP588](bugs/OP588-repeated-recovery-never-admits-machines.md)).
