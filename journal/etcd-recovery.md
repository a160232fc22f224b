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

- A holder's copy carries its step number, so results of lost outcomes can still be fetched. Only a copy whose number was not synced yet is dropped.
- The archive is searched chunk by chunk, and the gap has 4 billion. Marking all earlier steps as expired, but pinned for the last members, makes readers take the rest in one request.
- The registry's recent steps may have expired on the holders during the lost steps, and would count as lost results. The recovery forgets them.
- With one member, adding a second takes the quorum until that one runs. A joiner that crashes in between cannot remove its own entry, so it reuses it.
- A host with a new directory took "not in the member list" to mean a new cluster. It now means that a recovery has removed the member.

Not covered: the loss of all three disks, and two old members that return after the recovery and reach each other but not the survivor.
