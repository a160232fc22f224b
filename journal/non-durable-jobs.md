# Jobs that store nothing

## Problem

A serving engine repeats a failed layer and never fetches one. Yet each layer's outputs went to two disks, up to 1.7 MB a token for DeepSeek-V3, and each outcome to etcd.
A pause of two etcd members for 10 s raised vLLM's slowest request from 1.0 to 11.7 s, although every expert had a live replica.

The commit does four other things, and each needed a replacement: it gives all clients of a job one outcome; it accepts workers at a job's start; it frees a call's relay
entries on all machines; and its outcomes are the clock of the rebalancer, the compute meter, the link prober and the heartbeats.

## Who decides a call

Only the last option was built; the others were compared by reasoning.

| Option | Verdict |
|---|---|
| Skip the backups, and keep a delayed commit | It still writes an entry for each step, and stops one window after etcd does. |
| The root decides in memory, and sends outcomes down the tree | It would allow peers. But a new root can fail a call that one client has already seen succeed, so the ranks restart at different points. Each step also waits for a silent root. |
| Nodes decide, and the log follows with a watermark | A failure then needs etcd, so one timeout during an outage would stop the job. |
| **The job's only client decides** | A node says that its rank has finished or failed, and the log has no call at all. |

So a non-durable job has no peers and no two-call steps. One-call ranks do not wait for each other anyway, so each process can be a job of its own; what it gives up is the common outcome, which is a commit.
`CallDecider` builds an `Outcome` without a step number, and the rest of the client is unchanged. A timeout is a definite `StepFailed`, since nobody else could complete the call.

## Model identity

A start stays a log entry, because hosts compare its position with that of their worker's replacement. After `OWNER_CHANGE`, the calls that the caller makes once it has the exception name the lowest
position that they accept, and their nodes ask the root for a start. The job's version makes the requests of all ranks one entry. Other failures need no start, and so no etcd.

A node could have derived a start from its own log position. The ranks of one call could then have accepted different workers.

## Freeing relays

| Option | Verdict |
|---|---|
| Close a relay when it has no open entry | An entry whose answer is lost would stay for ever. |
| Infer it from the window: call `i` closes `i - 2048` | No wire change, but each machine would hold 2,048 calls of each job. |
| **Each step tag names the job's first open call** | 15 bits taken from the index. It bounds memory by the window, without the root. |
| **And the summary closes an idle job's last calls** | Otherwise a cancelled call's entries would count as a step in flight for ever. |

A placement retires as before, since only unfinished sources hold one.

## The summary

The first design had none. Reading the users of outcomes showed that `--rebalance-slots` would never have moved an expert for vLLM, and that a slow worker would have kept its tokens.
Each node now sends its token counts to the root every 100 ms, and the root sends the merged ones down the tree. Nothing waits for them.

## Results

Real processes on a shared 32-core host at a load of 65, whose one disk other programs used too, in three alternating runs:
`hulmesh bench --torus 2x2x2 --layers 58 --hidden 7168 --tokens 4 --link-rate unlimited --optimize 0 --steps 116`, one step at a time.

| | Step p50, ms | Step p99, ms | The nodes' CPU seconds, with polling |
|---|---|---|---|
| Durable | 34, 32, 28 | 68, 64, 60 | 12.3, 11.9, 11.6 |
| `--no-durable` | 1.8, 4.8, 1.4 | 24, 28, 16 | 3.7, 5.3, 1.9 |

The busy disk inflates that ratio, and a pipelined caller did not wait for the commit before either. There is no figure from an idle host, and none for vLLM's tokens a second.
Three vLLM engines answered with all three etcd members paused. In the simulator, a one-rank job completed a step in every 20 ms while the root was paused and replaced.
Three planted bugs, on noticing a failure, accepting a worker and closing a call, were each found within the first 70 seeds.

The simulator judges rows without knowing a call's start: all calls between two exceptions of a client must fit one run of the job. Its first campaign found that calls cancelled by `close` were reported as timeouts.

**Not done:** `bench --no-durable` runs on one host only. Failures and their counts are in [non-durable-failures.md](non-durable-failures.md).

## A digest without a store

A durable step is acknowledged only if the client's rows have the digest of the stored ones. A non-durable one had no such check, although several data threads write its rows to one ring. A design review found that; no corrupt row was seen.
The source now hashes each row, `CallEnded` carries the sum, and a difference fails the step. The client had hashed the rows already.
