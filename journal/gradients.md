# Gradients

## The problem

Results were plain tensors. With a residual connection, `backward` ran without an error and left out the experts' path. The first
fix made it raise; this entry is about the real gradients. The choices below come from reasoning and from tests with real
processes. Their speed has not been measured.

## Rows and weights

The backward pass of `combine` is a `dispatch` of the output's gradient, and that of `dispatch` is a `combine` on the step that
this opens. So the rows cost one step, as in the forward pass.

A routing weight's gradient is one float32 on the expert's rank, and has to reach the source. Only BF16 sums travel that way.

| Option | Verdict |
|---|---|
| The source computes it | It needs each expert's output, and has only their sum |
| Extra columns in the rows | The hidden size is fixed for a cluster |
| Tokens from the host to the source | A source need not host an expert |
| A second step, each float as three BF16 parts in columns of its own | Chosen. Exact, since a slot has one host. It doubles the rows of the backward pass, nearly all zeros. |

`exchange` keeps no activations on the expert's rank. Its backward pass repeats the step in two calls and differentiates that,
as activation checkpointing does. The alternative, a worker that keeps a graph for each request, would hold memory for callers
that never run `backward`.

## All ranks must take the same steps

Autograd gives no such promise, in three ways:

1. A rank that received no rows has terms that do not depend on the dispatch, so its backward pass would skip that node. An empty
   tensor links each combine to its dispatch.
2. Checkpointing repeats the forward pass when a saved tensor is first read. A rank without rows saves none in its experts, and
   would repeat it later than the others. Each node therefore saves an empty tensor and reads it first.
3. A refusal is seen by one rank. That rank rejects the next step, and an empty step at the end makes sure that there is one.

## Replicas

Replicas would each get a part of an expert's gradient, and the backward steps may pick other replicas than the forward step.
Summing them needs pinned hosts for each slot and a reduction among the replicas, so replicas are rejected. The check and the
pinning of the placement happen at the first `backward`, not at the first call with gradients: many inference programs run without
`no_grad`, and must keep their replicas and placement changes.
