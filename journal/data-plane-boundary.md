# A boundary between the data plane and the control plane

## Problem

A node is one thread, and sends about 4 Gbit/s over all its links. A prototype with four threads that share nothing ran a step of 4,096 tokens on
2x2x2 in 398 ms, against the product's 979; all single-thread changes together gave 1.4 to 1.6 times. So tokens must leave the node's thread.

They could not. Token code had references to the registry, the store and the worker's state, and read them for each token. In the other direction,
`jobs` asked it 14 synchronous questions, such as whether a source had delivered its tokens.

## Options

| Option | Verdict |
|---|---|
| A lock around the registry | Not built. The simulator could not reproduce the interleavings, and the questions would block the control plane behind a shard's round |
| A copy of the whole registry for each shard | Not built. It has retention tables and histories that change with every step |
| Snapshots in, but synchronous questions | It would pass the include check, and leave every race to the day on which threads arrive |
| **Snapshots and commands in, events out; the control plane answers from a mirror** | Chosen |

The control plane kept what does not scale with tokens: validation, the admission of a batch, the choice of holders, the seal, and the worker's
attachment and loads. That split `ExpertHost` and `Source` in two each.

The input rows are in one `SourceBatch` that the shards share read-only. A ring for each shard was the alternative. It needs a rule for rows that
overtake their `Submit`, and for a client that closes its connection while rows are unread.

## Testing it before there are threads

`LocalShardChannel` can delay each command and event by a seeded time, 0.1 to 30 ms at most and usually far less. Half of the simulator's seeds use that.

| Campaign | Violations |
|---|---|
| 300 seeds, no delay | 0 |
| 3,000 seeds, first version | 2 needless refusals (200873, 202805) |
| 10,000 seeds, after the fix | 0 |

**The bug.** The control plane got `ExpertsLoaded` and reported the load, the root switched the placement, and a token reached the new host, all
before that host's shard had applied the snapshot that announced the load. The shard saw an unconfirmed expert and no load, and answered that it had failed.
Now `LoadExperts` waits until every shard has confirmed the snapshot. A shard that lags after that sees a load in progress, and the token is retried.

**Wrong guess.** I had reasoned that a lagging shard is safe because it equals a machine whose log lags, which the protocol tolerates. That holds for
what the shard learns from the log. It does not hold for what its own machine has told others meanwhile. The reviewed hazards (dropping an expert, retiring a
placement, a stale delivery) all concerned a shard that is too permissive; the real one was a shard that is too strict.

## Cost

Instructions of a whole `hulmesh simulate --optimize 0` under callgrind, in millions. The later figure includes other changes of the same days.

| Case | 0.4.0 | With the boundary |
|---|---|---|
| 2x2x2, hidden size 256, 1 token, 400 steps | 2,811 | 2,858 (+1.7%) |
| 4x4x1, hidden size 1024, 256 tokens, 3 steps | 6,356 | 6,373 (+0.3%) |

A snapshot is built for each batch of the log. Its cost grows with the number of jobs, since only the placement, the hosts and each job's ranks are shared with the previous one.
