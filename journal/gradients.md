# Gradients

## The problem

Results were plain tensors. With a residual connection, `backward` ran without an error and left out the experts' path. The first
fix made it raise; this entry is about the real gradients. The choices below come from reasoning and from tests with real
processes.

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

## `exchange`

Until version 0.4.0, a worker served `exchange` without gradients, and the backward pass repeated the step in two calls. That needed to know which parameters the function uses, and whether it is random.
Eight modules of 700 lines guessed both, from a call on a row of zeros and from comparisons of repeated calls. Each fix narrowed a wrong gradient and left one (CN80, CN92, CN100), or broke hooks and timeouts (CN98, CN99, CN71).

| Option | Verdict |
|---|---|
| More probes | No comparison of calls sees a rare random choice, and no row reaches every branch |
| The worker keeps a graph for each request | It cannot know whether `backward` will follow, and the graph is outside the caller's |
| Two calls whenever gradients are enabled | Ranks in different modes would not pair. It also broke four tests with NumPy, FP8 or frozen experts in the prototype |
| **`trainable=True`: always dispatch, the function on the caller's thread, and combine** | Chosen, as in Megatron and torchtitan. The client has no worker, so nothing reads the weights during an update |

A trainable client always records its dispatch, even with frozen inputs and experts, since the backward steps of the other ranks need it.
With `inputs=`, autograd still omits a rank whose selected experts got no token, and the others fail. Calling each expert on zero rows would avoid that, but gives unused experts a zero gradient, which an optimizer applies.

### Inference without `no_grad`

Without `trainable`, `backward` must raise, also if only the experts' parameters require gradients and the loss has another path. So with gradients enabled, the outputs of a worker with `tensors=True` always require them.
That is new only for frozen experts, whose caller gets PyTorch's error at `.numpy()`; the manual of 0.4.0 already prescribed `no_grad`. No way around it held:

| Option | Objection |
|---|---|
| Mark the outputs only if an input requires a gradient | Trainable experts behind frozen inputs silently get none (CN18) |
| Run the worker with gradients, and look at its outputs | Early outputs can precede the local experts' calls. It also breaks `out=` in functions that work today, even under the caller's `no_grad` |
| A tensor subclass that detaches in `.numpy()` | It would spread to every derived tensor, and still require gradients |

### Cost

`experiments/iteration_cost.py`: two processes with one thread each, on two machines with unlimited links, and 8 experts of width 256, top 2. Each figure is a run's median in milliseconds, and the versions ran alternately.
The host, a Xeon with 32 cores, had a load average of 80 to 140, so only large ratios mean anything.

| Tokens and hidden size | Case | Version 0.4.0 | `trainable=True` |
|---|---|---|---|
| 4, 256 | Forward under `no_grad` | 3.3, 3.5, 3.9 | 6.1, 4.5, 6.4 |
| | Forward with gradients | 8.7, 16.1, 10.4 | 3.4, 7.4, 6.2 |
| | Forward and backward | 103, 117, 90 | 39, 25, 30 |
| | The same in `run_iteration` | | 44, 28, 30 |
| 1,024, 4,096 | Forward under `no_grad` | 247, 170, 203 | 317, 218, 227 |
| | Forward with gradients | 251, 155, 223 | 239, 267, 258 |
| | Forward and backward | 2,054, 1,799, 2,036 | 833, 853, 752 |
| | The same in `run_iteration` | | 918, 864, 872 |

Training is 2.1 to 4.8 times as fast: a layer takes four steps in place of five and the barrier, and one call of the function in place of at least five.
Evaluation on a trainable client is 1.1 to 1.8 times as slow, since a two-call step does not overlap dispatch with combine. The experts' activations now stay in memory until the backward pass, unless the caller checkpoints them.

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
`no_grad`, and must keep their replicas and placement changes. A trainable client fixes the placement at `connect`, since no worker would approve a change.
