# Data threads

## Problem

A node was one thread, and sent about 4 Gbit/s over all its links. The data plane had a [boundary](data-plane-boundary.md), but its one shard shared the node's
transport, router and sockets.

## Options

| Option | Verdict |
|---|---|
| Threads that share the node's connections and link queues | Not built. Each record would take a lock, and one thread would still read and hash all frames |
| One router on the node's thread, which publishes prices to the shards | Not built. Pacing, reports and traffic counters would all need splitting |
| **A plane for each shard: its own transport, router and connections** | Chosen. The routing code is unchanged |
| 1/N of the emulated rate for each connection | Not built. Backups travel on the node's connection, and an idle connection's share would be lost. One token bucket with a lock serves all |
| Heartbeats on each connection, to detect a stalled thread | Not built. The node would reconnect at once. Its loop blocks instead, which the neighbors already detect |
| A pair of client rings for each shard | Not built. `Sealed`, `DispatchComplete` and `LoadExperts` must follow rows in the other rings. The planes [share the one pair](client-path.md) |

## What the tests found

The simulator runs two or three planes in half of its seeds. It found no violation that planes caused. The existing tests with real processes, run with three threads, found these:

| Finding | Cause | Fix |
|---|---|---|
| A worker that had resumed while its machine was paused got its tokens refused | The node's loop reads its clients before its links, and I had not seen that as a rule of the protocol | While the worker counts as paused, a plane holds its frames until the node has read its clients |
| A link that the kernel slowed to a tenth counted as healthy | Each connection had an estimator for an equal share of the rate | One estimator takes the sum of all connections' counters |
| `--expert-row-time` was three times as fast | Each shard emulated a whole device | Each takes a third of it. The time of a two-call caller is divided likewise |
