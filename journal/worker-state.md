# One state for whether a worker serves

## Problem

A worker was unavailable only if it was absent, paused, loading, or in a call for which a durable step had timed out. Hedges and retries hid three other faults from that flag:
a blocked call, a function that always raises, and a failed `update_fn`. `drain`, `down --if-safe` and the rebalancer then made such a worker an only replica. Six scripts on real processes showed it.

## Decision

`WorkerManager::IsWorkerAvailable` covers all of them. Its one flag is flooded, and is what the status, the commands, the rebalancer and the switch of a placement read.
The options below were compared by reasoning; only the chosen ones were built.

| Fault | Option | Verdict |
|---|---|---|
| Blocked | Subtract the hedged workers in each reader | Hedging starts after 20 ms, and reports are rate-limited. Every preemption would start a search and write an event |
| | Any silence above a fixed time | A first call that compiles, or a prefill, would be a critical problem and move experts |
| | **Silence that goes on after nobody waits for the reply** | Hedged or cancelled requests, and then 1 s plus four usual silences. It is local to the host, so it needs no outcome, and covers `cancel` |
| Raising | Count failed replies in each shard | A shard that gets no more tokens keeps a stale state |
| | Per expert | An expert that raises everywhere would disable each worker to which the rebalancer moves it |
| | **The client reports three batches without any output** | The router still sends it tokens, since only a success can show its recovery |
| No model | Attach again with another model id | Steps would fail with `MODEL_MISMATCH`, where the manual promises refusals |
| | **A message to each node, which treats the worker as paused** | It needs no etcd, and follows the `Hello` of each new connection |

A worker that blocks in its first call, or in a far larger batch, has no deadline until its step ends. The inquiry about a stuck step names it, so `down --if-safe` does not count it, and `drain` waits.

## Probation

At first only a successful call ended the failing state. But invalid rows raise on every worker, so the rebalancer emptied one after the other, and none got a call again (PL571).

| Option | Verdict |
|---|---|
| Count a batch only if another replica serves its tokens | A broken only replica would never be replaced |
| Call the function with a row of zeros | The caller has not asked for that call, and the worker may have dropped its experts |
| Leave the worker one replica | The router may never prefer it |
| **Let the state lapse once the worker has no experts** | Chosen. The worker is available but still reported as failing, so the rebalancer keeps each expert's last other host |

## A wrong guess

The first tests sent tokens from one rank, and never saw the fault: the router used only the nearer replicas. A fault of a worker that gets no token stays unknown.

## Costs and limits

- One more client message after a cancellation, and four more bytes in a link state.
- A worker that raises for only some of its experts counts as serving.
- `place` and the repair of an expert without a host can make a worker on probation an only replica, like any worker that has had no tokens. While the rebalancer keeps a last host for it, a layer can exceed `--rebalance-slots`.
- For two-call jobs the state is per machine: a client without a model counts against every such job that has its rank.
