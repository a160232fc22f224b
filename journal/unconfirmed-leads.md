# Unconfirmed leads

Suspected bugs without a reproducer, from the tests of the 0.6.0 fixes. "Seen" means observed in a run; the others come from reading the code. A later fix may have closed some.
Reproduce one before fixing it, then give it a file in `bugs/` and delete it here.

## Jobs and clients

- `SessionDriver` keys `dispatches_` by index without the job. A stale two-call step that retires late could remove the next job's dispatch, if the caller omits `synchronize`.
- Seen: a joiner's `reject_step` and `synchronize` return before its `JOIN` is announced, which costs a timeout or two.
- Seen once: four steps failed with `MODEL_MISMATCH` after a change of the model without etcd's quorum. A history with 90 such changes did not repeat it.
- Seen: `simulate --campaign 1200362` reports a needless refusal of a non-durable job whose rank is paused just after `set_model_id`. The checker may be too strict: the host's attachment was recorded only 0.15 ms before the call.
- A client whose allocation fails repeats it for up to 30 s while it holds a connection's mutex, which could stall its heartbeats.
- Seen: with 14,000 kept outputs near its memory limit, a client's step takes three times the CPU time. The outputs of a lost rank count as reserved while the other ranks' are kept.
- Seen: 256 durable jobs with full windows completed in one of three runs; the other two were on a host with a load of 400 to 600.

## Placements and workers

- Seen: invalid rows for all experts of a batch mark a worker as failing until its next successful call, and `drain` then refuses.
- A probe that hangs is unknown to the node until the next token, so `down --if-safe` may rely on its replica. A probe whose own allocation fails counts against its expert.
- An abandoned `placement_fn` call can outlast a later switch, and free the retiring experts.
- Seen once: after its node's restart, a worker freed an expert of a handle whose rank was lost.
- The second pass of `undrain` overwrites an explicit placement that was installed after its first.
- A `drain` that is reverted for full disks returns its machines to service, also if an overlapping one has just called them safe.

## Routing and links

- Seen: `bench --workload random` misses 1.2 with the cause `routing` on idle cores, at seeds 97011, 97015 and 97034. No test has them.
- Seen: after a slow unlimited link recovers, it carries 2 to 3.4 times the mean for up to ten steps. With 8 tokens a rank, a real link at 10% drains after 3 or 4 steps.
- Seen: two models on all ranks, concurrently in one layer, miss 1.2 in 5 of 28 steps.
- Seen: after the fix of NW1228, the case of NW864 degraded a healthy link in 1 of 22 runs.
- Seen once: with 10 jobs on 4 overloaded hosts, steps stalled for up to 8.7 s after a root's death.

## Memory bounds and storage

- Two calls that wait for a slow worker fill the shared window, and stall later calls for other workers.
- Dropped tokens stay with their host even if a replica has memory. `HasSumSpace` and the request limits ignore `priority="high"`.
- `SendWindow::HandleDrop` takes a dropped attempt's whole age as its interval of growth. After a discard, a source resends rows that are still in flight.
- A machine that joins with too little memory for the log's placement exits while it catches up. The commit tree's reports are not admitted.
- A holder without memory counts as a full disk, so a source gives up after eight of them on one file system.
- Seen: in a busy shared control group, the other nodes take so much that a killed node refuses to restart.
- Seen: without etcd's quorum, a fetch fails for good once a relay or link on its path has failed, although another path exists.

## Operator's commands

- Seen once: an idle node noticed a shut-down file system only after 15 to 30 s, and `down --if-safe --remove` on the other holder lost results meanwhile.
- A plain `down` or an `up` on a `cp -a` copy reaches the live cluster through symbolic links. With a failed disk behind a link, `down --remove` fails until the link is deleted.
- `drain --host` calls a host safe whose etcd member has not rejoined after a recovery.
- Seen: after `recover`, `drain` of a lost host exits with 1 for unclaimed results although none exists, and `fetch` of an unused step number raises `ResultLost`.
- Seen: under a low `pids.max`, `up` does not name the limit, and can advise deleting an etcd member's data.
- Seen: `results release --step 1-5` prints a range error with a number of 309 digits.

## Connectors

- The default `model_id` describes a NumPy array among an activation's operands only by its type, and cannot see into TorchScript.
- A conversion that rounds frozen experts does not count as their change, so `Trainer`'s checkpoint omits the rounded values.
- Seen: an evaluation in training is refused after a conversion of `model.model`, or of the model in only one process, and after a step on stale gradients of frozen experts.
