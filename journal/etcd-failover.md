# Replacing a failed etcd leader

## Problem

A killed or paused leader added 1.2 to 1.5 s to every job, since a follower campaigns only after a random time between one and two election timeouts of 1 s. The target was 0.4 s,
without needless elections on a loaded host or at a round trip of 300 ms.

## Options

The facts about etcd are from the source of 3.4.23.

| Option | Verdict |
|---|---|
| `--election-timeout=150` | Not built. One goroutine ticks, sends heartbeats and syncs the log (`etcdserver/raft.go`), so each sync of 0.3 s would depose the leader. A candidate also times out while its voter syncs, so disks that slow could prevent any election. etcd shares its disk with the results |
| That timeout from the measured round trip | Not built. It has the same problem with disks, and is fixed at a member's start, while members move |
| `MoveLeader` | Only a running leader serves it |
| **Keep etcd's timeouts, and start an election on evidence** | Chosen |

A leader hands over by sending `MsgTimeoutNow`, on which a follower campaigns at once, without a pre-vote and despite the voters' leases (`raft/raft.go`). The root posts that message to `/raft` on a follower's peer port.
Raft is safe under elections at any time. The message has the follower's term, so a late one is ignored. This is etcd's protocol between members and no client API; if a version rejects it, the root logs that and etcd's timeout applies.
Only 3.4.23 was tested.

The evidence is a status call, which needs neither the disk nor a quorum, so it tells a slow sync from a failure. `EtcdLeaderMonitor` has these rules:

| Rule | Reason |
|---|---|
| The timeout is 0.1 s, or twice the recent latency of writes | A distant leader, or a loaded host |
| Both followers must answer a probe that was sent a timeout after the leader's | A stall of the root or of the whole host is no evidence |
| The timeout is at least the followers' response time | The first version deposed a leader that answered in 0.9 s beside followers that took 0.5 s, in a unit test |
| A leader on the root's host with a runnable thread is not silent | As for [nodes](bugs/NW8-overload-evicts-live-machine.md) |
| The followers must have applied all committed entries | On this message, 3.4 omits its check for a pending change of members |
| A lost election is followed by one request to the other follower | The status does not show whose log is longer |
| Each leader must first complete a write | At most two requests for each working leader, so they cannot prevent progress |

The root repeats its open write when it sees the new leader. Otherwise the attempt after 0.2 s would be forwarded to the paused leader, and the next would come after 0.4 s.

## Measurements

Real processes on a loaded host.

| Case | Before, ms | After, ms |
|---|---|---|
| `tail/decode/kill_etcd_leader/2`, added delay of the two jobs, one run | 1,309; 1,159 | 78; 34 |
| `tail/decode/pause_etcd_leader/2`, the same; two runs after | 1,473; 1,271 | 88; 44 and 164; 230 |
| Longest of consecutive steps on four machines, ten pauses | | 228 to 270 |
| The same, ten kills | | 51 to 60 in four, 213 to 228 in six |
| Three hosts at a round trip of 1 ms, one pause | 2,031 | 262 |

Each of those twenty faults took one term. Pipelined steps hide a part of the stall. A kill takes 0.2 s if the write has failed with its connection, because `StoreCall` repeats it only then.
With 64 busy loops on the cluster's two cores for 15 s, the term did not change, at a round trip of 1 ms or of 300 ms (one run each).

## What remains

etcd's own timeout still applies at a round trip of 300 ms, where the evidence takes longer than that timeout. It also applies if the root fails together with the leader, and if only the followers cannot reach the leader.
A leader on another host that stalls for 0.2 s while both followers run is replaced, at the cost of one election.
