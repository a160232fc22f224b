# A corrupt etcd member, defragmentation, and the supported versions

etcd's database has no checksums, and each member evaluates reads and conditions on its own copy. Version 0.4.0 added a checksum to each value. That cannot cover a flipped bit in a key:
after a restart, the key is absent or has its previous value (OP28). A node then halted and blamed a restored backup, and one with an empty disk would begin a second log on that member.

## Reads

| Option | Result |
|---|---|
| etcd's initial and periodic checks | The first also stops an intact member that starts beside a corrupt one. The second raises an alarm that stops all writes |
| A second answer only before `LogReader` halts or creates a log | Leaves the lookups of old outcomes, where "absent" means expired, the history and the host records |
| Two equal answers at the latest revision | May never end while the root writes, since each read includes the head |
| A second member reads at the first answer's revision | Unsafe. A member whose conditions fail stops at some revision, and agrees with the others about that one |
| Ask all three. If the first two differ, compare at the higher of their revisions | Chosen (`commit/read_quorum.h`). One of the two is intact, so that revision has every earlier write |

The rule is in `EtcdClient`, so no caller can forget it. A read takes three entries of the Raft log in place of one, and ends with the second answer, so a paused member does not delay it.
Reads occur when a root takes over, and for old outcomes and the history. The status's probe now reads no key, and stays one request.
On 12 machines of three loopback hosts under other load, the step after a kill of the root took, in six kills each:

| etcd follower | 0.4.0 | Two answers |
|---|---|---|
| Healthy | 85 to 151 ms | 90 to 337 ms |
| Paused | 67 to 113 ms | 53 to 99 ms |
| Killed | 53 to 116 ms | 59 to 274 ms |

If the first candidate's host reaches only one member, another host takes over after 3.3 to 3.5 s.

One answer suffices in two cases: the member's list has no other, as after `recover`; or a second member has returned a wrong checksum or its own mark (below), and the third has failed.
If two members differ and the third is down, reads wait. A host that reaches only one member of three cannot read either, and so cannot become the root.

The blocking gateway first had a rule of its own, which accepted one answer if no other member answered, and always for a rotation. It now drives the same `ReadQuorum` ([OP61-r](bugs/OP61-r-rotation-reads-one-member.md)).

## Which of two members is right

The first design said that nothing shows this. But a flipped key still exists under its new name, with the checksum of the old one. These options were compared by reading; only the last was built.

| Option | Verdict |
|---|---|
| A client scans each member once for each connection | Each takeover would read the whole archive, up to gigabytes. It also misses a snapshot during the connection |
| A client scans after a disagreement | Two corrupt members agree |
| Only each member scans itself, at its start and after a snapshot | It votes with a stale head until the scan ends |
| **Each read also fetches the keys outside the known directories, and members scan themselves** | Chosen. Those are about four keys, and any corrupt name of `head` or `settings` is among them. The scan covers corrupt numbers, where a stale head cannot result |

If all members of the cluster give one answer, it counts although they are marked: none could correct it, and after `recover` there is only one.

## Writes

A member with a previous head would apply the write of a deposed root, which would then acknowledge steps. Confirming each write would add a round trip to each commit. But etcd builds its index of keys
only at its start and from a leader's snapshot, and a key that flips later fails its value's checksum. So a member must agree with another once for each connection, and a successful write needs no second answer after that.
A failed condition is always confirmed.

## Hashes

Each member's watcher process compares `HashKV` with one peer at the member's start, a follower if possible, and with the third after a mismatch. That covers keys that nobody reads, and values without a checksum.
The verdict is a key under `corrupt/` with etcd's id of the member, so each host's status shows it, and it lapses when the member rejoins under a new id. An outvoted read writes the same key.

- Comparing in `status` was rejected: the hash holds a lock that the commit of the backend needs, and monitors poll. `Hash`, a similar scan, took 48 to 92 ms for 254 MB on a loaded host.
- The JSON gateway of 3.4 has one path for `Hash` and `HashKV`, and Debian's build answers it with the former, which takes no revision. So the check uses gRPC.
- etcd refuses to hash the compacted revision, which is the latest one in a cluster that was idle for a minute. The check then asks for revision 0.
- A member that has diverged counts other revisions, so no common one may exist. Three alternating reads whose revisions decrease are a mismatch by themselves.

## Defragmentation

Version 0.4.0 defragmented all members when one reached the quota of 8 GiB. Before 3.4.38, nothing orders that against a snapshot from the leader. Both rename a file over `snap/db`. If the defragmentation's is
last, the member serves from a deleted file, and its disk has the state before the snapshot (OP140). `experiments/etcd_defragmentation.py` pauses a follower until it needs a snapshot, on 3.4.23 with 37 MB of values:

| After it resumes | Serves from a deleted file | Panics at its next start |
|---|---|---|
| Defragmented in a loop | 6 of 6 | 6 of 6 |
| Not defragmented | 0 of 3 | 0 of 3 |

| Option | Result |
|---|---|
| Check the applied index first, or defragment only the leader | A race: the member blocks for the whole copy, falls behind or loses the leadership, and can then get a snapshot |
| Start the member in isolation, and defragment it there | etcd serves no client before it has had a quorum |
| `etcdctl defrag --data-dir` by a supervisor | Safe, but needs another package, a supervisor under `up` and in containers, and a lock so that one member stops at a time |
| No quota, and so no defragmentation | Chosen. It also avoids the panic that 3.4.35 fixed |

The quota compares the file's size, so only a defragmentation ends its alarm. It protected nothing that Hulmesh needs: the root limits the rate of outcomes, compaction runs each minute,
the database reuses free pages, and `DiskBudget` keeps space for its growth. With 8 GiB of live keys it stopped the cluster for good (ST7). The cost is that a file keeps its largest size, as it already did below 8 GiB.
The manual's offline command shrank one from 229 MiB to under 1 MiB. A starting member clears the alarm that an earlier release has left. A database above 8 GiB was not tried.
In 14 minutes and 214,000 steps, each database reached 36 MiB after 8 minutes and stayed there; a member's directory had 300 MiB.

## Versions

| Series | First accepted | Reason |
|---|---|---|
| 3.4 | 3.4.23 | Debian 12's, and the only one tested. conda-forge's newest is 3.4.16, which `up` refuses |
| 3.5, 3.6 | 3.5.36, 3.6.17 | Before 3.5.22 and 3.6.1, `--force-new-cluster` could keep other members. That fix made it panic, and damage the log, if the database is ahead of the log. These releases refuse that state instead |

So on 3.5 and 3.6, `recover` fails in that state. It works on a copy, and loses nothing. The rows come from etcd's changelogs and commits; neither Debian 12 nor conda-forge had a build to test them.
