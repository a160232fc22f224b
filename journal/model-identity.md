# Changing and replacing a model

## The problem

A collective weight update must change the workers' `model_id`, so that no step adds terms of two versions. Its prototype closed each worker and connected a new one.
To the cluster that is a crash of all workers: tokens are refused in between, the rebalancer counts an absence, a placement change in progress can be abandoned, and every expert is loaded again.

## Who decides that a term belongs to a model

The node compared the step's model with the one in the log. With a change in place, the log is always later than the weights.

| Option | Result |
|---|---|
| The caller swaps the weights before or after a plain `set_model_id(id)` | Wrong in either order: requests of one id meet the other's weights. The swap has to be a callback. |
| Record the id first, and swap once each node's requests of the old id have drained | Declines no request. But one paused node blocks the swap for all ranks of a client, and after a timeout nobody knows which weights are in use. Not built. |
| **Each request names its model; the worker swaps at once and declines the others** | Chosen. Safety is local to the worker, and the log only tells the nodes where to send. It costs 8 bytes a request and two uncontended locks a batch. |

A declined request counts as "starting", so the source tries a replica or retries until its host has read the log. Reporting it as failed would have made it a refusal.
A reply that is kept across epochs has its step's tag, and was computed under that tag's model. Loads are excluded during the swap too: one that had read the old weights could otherwise finish after it.

## How the job follows

The change travels as an ordinary `Attach` for all of the client's ranks. That needs no new log entry, orders changes by `attach_number`, and makes the client wait until its nodes know the new id before it submits.

The entry suspends the client's job without a failure. The job starts again once all ranks have submitted the next call, which is therefore the barrier: 20 changes between 40 pipelined steps of two processes failed no step.
The alternative, a model id in each call, would have let a fast rank reach a peer's worker before that has changed.

- A call that a peer had already begun fails with `MODEL_MISMATCH`, since its tag has the old model.
- Such a start keeps the job's start index. Otherwise it would count as a common restart, and forgive a rank's unresolved `OutcomeUnknown`.
- A change does not count as a change of owner, or a job that started with the new id would fail at each worker that changed after it.
- A worker that has changed before its peers counted as crashed if a step committed meanwhile, since no job ran its model yet. After two updates the rebalancer used 48 of 64 hosts. Its crash backoff now ignores models.

The simulator changes one or all workers at random times. Its first report (1 of 1,500 seeds) was the checker's: it did not accept a worker that changed to the job's own model.

## A change that never finishes

At first the simulator killed each client that was changing its model when the faults ended, so no seed checked that a change finishes. Now such clients change back, and the run waits for the log. Two cycles of waits showed.

| Cycle | Seeds | Fix |
|---|---|---|
| The change waited for an open dispatch, and held back the next dispatch, which its caller makes before the combine | 2 of 11,600 | A call behind an open dispatch precedes the change, as it also passes the window's limit on bytes. A caller that always has a dispatch open makes the change time out, and loses no step. |
| The change waited for a call that awaited its job's start, which the root refused because of the old id ([JB101](bugs/JB101-model-mismatch-misses-a-waiting-rank.md)) | 5 of about 13,000 | The job starts after the first mismatch, and its nodes fail the step. |

Running the waiting call with the new id would also end the second cycle, but its caller made it for the old weights.

## Workers without an id

This section describes version 0.5.0. Such a worker now [matches no other](launch-and-batch-identity.md), and no attachment is deferred.

[K5](bugs/K5-workers-without-model-id.md) forbids a replacement beside the predecessor's peers. A restart of all workers must keep working, and there the log shows the same thing for a while:
the old processes exit at different times, and after a restart of the cluster they stay attached until their nodes give up on them.

| Option | Result |
|---|---|
| Reject at once | Breaks those restarts, depending on timing |
| Reject once the peer's node confirms that it is connected | Exact for stale records, with a further message. Still breaks a restart whose old processes exit slowly. |
| Admit it, and fail every step that needs both generations | The error reaches the job, not the process that caused it |
| **Defer the attachment, and raise at the timeout of `connect`** | Chosen. No new timer or message; the client already repeats its request every 0.5 s. |

At first every request with `attach_number` 1 was deferred. In 1 of 4,000 seeds its reply was lost, and the client waited, as an old worker, for all of its successors to leave. Only a client that the log does not have waits now.
In another seed, a predecessor had left one of its machines early, and met the peer only on the other. Its departure is now that from its last machine.
That date must outlive the record of the last machine ([JB100](bugs/JB100-replacement-in-two-attachments-fails-no-step.md)).
