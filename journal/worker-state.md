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
| Let the state lapse once the worker has no experts | Built first. Each reader then had to subtract such a worker, and `drain` (PL803), `place` and `--min-replicas` (PL804) did not |
| **Keep the state, and let only the search choose the worker** | Chosen. A reader that knows nothing of probation is safe. `KeepServingHosts` turns the search's moves into additions |

## Failing replicas

A worker can raise for some experts only, as when one of its devices has failed (PL660). The state is now kept for each expert of each layer too, under the same rule: a failing replica gets tokens, counts as no host, and replaces none.

| Question | Option | Verdict |
|---|---|---|
| Unit | The whole worker | An expert that raises everywhere would disable each worker to which it moves |
| | An expert in all layers | The successes of other layers would hide a device that holds some layers |
| | **An expert of one layer** | Chosen, up to 4,096 for a worker, which then fails as a whole |
| After the replica has moved away | Forget the failure | A search would move it back as the only one, and an expert that raises everywhere would move for ever |
| | Keep it until a token succeeds | Built first. No token goes there, so `drain` failed for ever ([PL881](bugs/PL881-invalid-rows-block-drain.md)) |
| | **Keep it until a [probe](#probes) succeeds** | Chosen |
| Failures while the whole worker fails | Count them | After a transient fault, the rebalancer moved 112 of 128 replicas ([PL888](bugs/PL888-recovered-workers-lose-their-experts.md)) |
| | Ignore them | A broken layer fails whole batches, and would never be marked |
| | Count them from the second outage | Built next. An intermittent fault moved 96 of 128 ([PL890](bugs/PL890-intermittent-outage-marks-experts.md)) |
| | **Probe them when the outage ends** | Chosen |
| No candidate without a failure | Leave the expert without a host | Invalid rows would make the next crash a permanent outage |
| | **Repair again, counting all replicas** | Chosen. The expert keeps replicas whose tokens can show the recovery |

The worker's own node refuses the switch to a placement that would leave an expert with only failing replicas, so an explicit placement and an outdated plan are covered too.

## Probes

Failed calls cannot tell a broken replica from invalid rows or an outage, and each rule that tried brought a bug. So the worker makes a call that can: the same experts and row counts, with a row that has succeeded.
A replica is failing exactly if its latest probe raised and no call has succeeded since. The client keeps this state, and sends all of it on each connection.

| Option | Verdict |
|---|---|
| Let marks expire | `drain` would rely on a replica that is known to fail |
| A trial as a further replica | The router may never prefer it, and an idle cluster could not be drained |
| Clear an expert's marks when it recovers on one host | Nothing clears them if the input ends before the last host has failed |
| A row of zeros | It passes corrupt weights, and can fail a function that normalizes |
| **A row that has succeeded** | Chosen. The objections under Probation remain: the worker makes a call that no token has asked for, and only a load gives an emptied worker an expert to probe |

The reply to a load waits for its probes, so the node's check of the switch needs no timing. A probe that fails at the end of an outage is followed by one of a working expert; if that fails too, the outage continues.

## A wrong guess

The first tests sent tokens from one rank, and never saw the fault: the router used only the nearer replicas. A fault of a worker that gets no token stays unknown.

## Costs and limits

- One more client message after a cancellation, and four more bytes in a link state.
- A replica that has had no token counts as serving, also on a worker with failing ones. With six workers, one of which failed a whole layer, searches gave it further experts of that layer, each with refusals until its repair.
  A new failing replica now counts like a crash for the search's backoff. Counting only proven replicas of such a worker was rejected: after invalid rows, `drain` would have no target until all workers restart.
- A grouped expert function fails all experts of its call, so a working expert that shares its calls with a broken one counts as failing too.
- An expert that raises for most real rows on only one worker, but not for the probe's row, is not marked. A worker that has never had a successful call probes with a row that has failed.
- Failing replicas and those of a worker on probation do not count toward `--rebalance-slots`.
- For two-call jobs the state is per machine: a client without a model counts against every such job that has its rank.
