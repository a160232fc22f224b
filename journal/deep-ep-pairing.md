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
