# Pairing DeepEP's calls

## The problem

DeepEP's `dispatch` and `combine` are independent collectives. Hulmesh has one step for both, because sums return along the
trees of a dispatch. Reproductions with real processes gave four wrong sums without an error:

| Input | Got | Cause |
|---|---|---|
| One rank skips a `combine` | 1.0 for 2.0 | The buffer completed an abandoned step with zeros |
| A placement is applied | 0.0 for 3.0 | The placement was checked once, at connecting |
| An idle rank's empty batch has another width | Later layers added two layers' experts | Each shape has a cluster, each with its own numbering |
| Two process groups share a cluster | 101 for 2 | All buffers had the group name `deep_ep` |

The first, second and fourth have direct cures: an abandoned step refuses its rows, the buffer connects with a fixed placement,
and rank 0 draws a random group name in the constructor. A name computed from the group's global ranks would need no
communication, but two launches on one cluster would share it.

## Steps that only some ranks take

A second `combine` of a handle, or its `topk_weights`, needs a step of its own. If one rank skips that call, the step pairs with
the rank's next `dispatch`: same layer, same mode, so nothing failed and the rank received rows of zeros.

| Option | Verdict (from reasoning, except the last) |
|---|---|
| Use the layer as a tag | A user's cluster may have one layer |
| A second job for the extra steps | Dispatches stay paired, but the second job is then offset for good |
| A tag in the placeholder rows | Only ranks that receive rows see it, so they disagree on the number of steps taken |
| A label on each call, which the root compares | Detects the offset, but every later step fails |
| Ascending labels, and the failure names the smallest | Chosen. The call with the smallest label raises and the others repeat, so one failed step restores the pairing. |

Ranks that combine two micro-batches in opposite orders wait for each other until the timeout, as in DeepEP. A rank cannot tell
a skipped `combine` from an overlapped one, unless the handle is dropped; then the others learn of it at once.

## Continuing after an error

An exception on one rank makes it omit the rest of its `try` block. A program with one dispatch in each block and a program with two give the buffer the same calls, yet after an error
the first continues at the peers' next dispatch and the second at the one after it. So no rule that sees only DeepEP's calls is right for both.

| Option | Verdict (from reasoning, except the last) |
|---|---|
| Count only new routes | Kept. It covers backward passes and handles, but not a second micro-batch. |
| Raise every error on all ranks at the same call | `combine` would wait for the acknowledgement, and a timeout or a lost rank is still one rank's. |
| Identify a call by its Python stack | A loop over micro-batches has one call site. |
| A marker without an index | A `try` around several layers omits markers too. |
| After an error, no dispatch until the caller names its layer | Chosen. Programs that catch no error are unchanged; the others get an error that names the remedy, never a wrong sum. |

The first version recorded every exception, and so broke gradient checkpointing, which ends a recomputation by raising through the buffer's call. It also allowed 63 dispatches after an index, fewer than the recomputation of a large model makes.
And a rank that only rejected its steps never saw a `JOIN`, also if it waited for their outcomes, so it now takes an empty step in place of each dispatch.

## One cluster for each dispatch

| Option | Verdict |
|---|---|
| Agree on a new shape through the process group, as before | A rank with a known shape never joins that collective, and the others wait for gloo's timeout |
| One cluster for all shapes, with rows split into pieces | More records for every token, for a rare case |
| Reject on the current cluster, then negotiate | A failed step for each change of shape |
| The first rank to arrive records the shape of dispatch n in a shared file | Chosen. The ranks share a host anyway. It needs no live peer, and a rank without tokens waits for the record and adopts it. |

## A wrong guess

I expected open dispatches to be harmless once the core allowed any order. But a job resumes after a failure only when its earlier
steps are decided, so a `dispatch` after a failed one waited for a `combine` that its own caller had yet to make. The test hung
for the whole timeout. A buffer now discards its open steps after any failure, and combines them later through placeholders.

## A dispatch that all of a client's ranks lose

Such a dispatch waited for its step's outcome, which needs the peers' combine. That is harmless while the client is absent or joining. But if one of its ranks returned for the
next call before the other was lost, a peer that overlaps dispatches waited for that rank first, and both waited until the timeout.

Raising `RankLost` at once could contradict the outcome, since a rank's part can be complete before its node dies. So the dispatch returns without rows, as it does when only some
ranks are lost, and the combine reports the outcome. The case was found by reading; a unit test has it, and 1,500 seeds of the simulator pass with the change.

## Running DeepEP's tests and the frameworks' files

The [manual](../docs/deep-ep.md#compatibility) lists the results. The harness is not in the repository, since it runs their code: it replaces the device name, NCCL and the timing helpers.

| Found | Change |
|---|---|
| The legacy tests index the handles, which were opaque | The entries that they read are computed on demand |
| The tests of two versions disagree on whether a handle has the caller's `topk_idx` or a copy | `do_handle_copy`, off by default |
| The tests make the GPU the default device, as frameworks do while loading | Tensors for the host name their device |
| With `bias`, DeepEP adds in float32 and rounds once; the relative difference is 3e-6 in its metric | None. The source has only the rounded sum, and a token with `top_k` different ranks has no slot for a further term. |

Version 2.6's test fails with `--deterministic --do-cpu-sync 0` together, since it then compares rows that it has truncated with rows that it has not.
