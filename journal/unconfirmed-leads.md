# Unconfirmed leads

Suspected bugs without a reproducer, from the tests of the 0.6.0 fixes. "Seen" means observed in a run; the others come from reading the code. A later fix may have closed some.
Reproduce one before fixing it, then give it a file in `bugs/` and delete it here.

## Jobs and clients

- Seen: `check-history campaign --seed 922` fails `non_durable_workers`. Its episode `drained_crash` killed the only machine of a non-durable client, whose two open steps then failed. The checker permits that after a plain crash, but this episode lists the machine only as a rank.
- A paused and evicted majority that resumes without etcd, after the other side's processes have exited, may trust its old epoch.
- A node's restart forgets its worker's failing replicas until their next tokens, so `down --if-safe` may rely on them.
- Seen: with workers of varying speed on a loaded host, the rebalancer made 250 changes in 2,500 steps of steady traffic.
- `NonDurableCalls::StartCall` uses whichever start the node has, so one call could run under two starts, with two models on different ranks.
- `SessionDriver` keys `dispatches_` by index without the job. A stale two-call step that retires late could remove the next job's dispatch.
- A rank that dispatches with another layer or label and dies before its report may leave its tokens in the hosts' `received`, with no `MISMATCH`.
- An evicted node that does not know it yet can serve a fetch of a released result.
- Seen: the call of a client without a `model_id` that has ended can start with its successor's model, and fails with `MODEL_MISMATCH`. The simulator's checker knows no cause for that (1 of 4,400 seeds).
- Seen: `status` shows no problem while a non-durable job's model has no worker at all.
- A majority whose epoch omits machines on probation may alternate with a side that is larger than that epoch, as in NW800.
- Seen: `ready` succeeded for 0.3 s on a side that a takeover had replaced.
- Seen: a joiner's `reject_step` and `synchronize` return before its `JOIN` is announced, which costs a timeout or two.

## Routing and links

- Seen: `bench --workload random` misses 1.2 with the cause `routing` on idle cores, at seeds 97011, 97015 and 97034. No test has them.
- Seen: after a slow unlimited link recovers, it carries 2 to 3.4 times the mean for up to ten steps. With 8 tokens a rank, a real link at 10% drains after 3 or 4 steps.
- Seen: two models on all ranks, concurrently in one layer, miss 1.2 in 5 of 28 steps.
- Only the node's awaited ports are probed, and never those of a data thread's plane.

## Memory bounds and storage

- Relayed repairs have no memory limit, and neither has the state of routed tokens, which matters at a small hidden size.
- A holder's waiting reads are one queue, so a repair behind a slow link could delay fetches through the others.
- Two calls that wait for a slow worker fill the shared window, and stall later calls for other workers.
- Dropped tokens stay with their host even if a replica has memory. `HasSumSpace` and the request limits ignore `priority="high"`.
- After a discard, a source resends rows that are still in flight, up to a window for each backlog.
- Repairs pause during a backlog, so a saturated disk may keep results under-replicated.
- Seen: if both first holders of a rank are slow, a step waits 8 to 12 s and neither is replaced.
- Imported outcomes have no pin, so retention may delete them before 16,384 steps.

## Operator's commands

- Seen: `undrain` of a worker that is marked as failing keeps the replicas that the drain has added.
- `drain` and `down --if-safe` do not count the sealed copies that wait for an import after `recover`.
- `drain --machines` with all machines of a host skips the etcd checks of `--host`.
- Seen: after `recover`, `drain --host` of the dead host is refused for a quorum that it would not affect.
- `DrainRequest` has no client id, so a retry through another node is a second request. `place --apply` has the partial changes of OP541.
- `configure --link-rate` does not reach the data threads' `BatchingPolicy`.
- `down --remove` on a `cp -a` copy follows absolute symbolic links into the live cluster's disks.
- A start with a clock that is far ahead may exclude an etcd member until its restart.
- `import placement` ignores `layer_id` and `device_id` of vllm-ascend files. `rack=R#1` and `rack=R#2` are both read as `R`.
- Seen: `up --min-replicas 2` on a stopped cluster accepts a placement with one replica, and only `status` warns.

## Connectors

- Seen: `torch._foreach_add_`, `_foreach_copy_` and `_foreach_lerp_` on experts that alias each other's operands differ from PyTorch, without an error.
- Seen: a process that an update has left out waited for its whole `timeout`, in 3 of 60 updates under node faults.
- A process that restarts with a higher `update_count`, as after a rollback, counts as the latest, and the next update disconnects the others.
- The default `model_id` omits values that an experts function reads from `config`, a dictionary or a closure.
- A program that measures its local norm with a large finite `max_norm` and reduces it is wrong by the square root of the process count.
- With averaged gradients, a penalty on a process's own experts is divided by the process count too.
- `Trainer` omits frozen experts even if `update_experts` has changed them without a `version_directory`.
- FSDP 1 with hybrid sharding and no mesh counts as sharding over all processes.
- Nested reentrant checkpoints on a GPU may give DeepEP's ranks different labels.
