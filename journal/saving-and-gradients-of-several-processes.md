# Saving and gradients of several processes

PyTorch, Transformers and Accelerate assume that each process has the whole model. With experts spread over processes, they saved one process's experts (CN418, CN523, CN529, CN535),
and clipped, scaled and averaged from one process's gradients (CN406, CN407, CN531, CN534, CN720). The options below were weighed by reading those libraries; only the chosen ones were built.

## Saving

| Option | Result |
|---|---|
| Gather all experts on rank 0 | `Trainer` calls `save_pretrained` on rank 0 alone, so it cannot be collective. One process would also need the memory of the whole model |
| Read the other experts from the checkpoint | Rank 0 has no proof that another process has not written its experts |
| Raise whenever there are several processes | Ends `Trainer` at its first checkpoint with frozen experts, although it resumes correctly from those |
| Omit `config.json` | An older one in the directory, or `config=`, gives random experts again |
| **Write all experts or raise; `Trainer` writes empty tensors for frozen experts** | Chosen. The weights file itself makes `from_pretrained` raise |

The guard was on the model's own `save_pretrained`, which missed the base model, an enclosing model and `state_dict()`. It is now on the class and on the experts modules.

## Averaging

Dividing by default under `DistributedDataParallel` would silently divide twice in each program that followed the manual, and is wrong for one that uses `no_sync()` and adds up the shared gradients.
So such a pass raises until the program passes `average_gradients`. `Trainer` owns its loop, and averages by default.

## Clipping and loss scaling

| Option | Result |
|---|---|
| Raise | Rejects `Trainer`'s defaults |
| Reduce in a step of the cluster | It follows the iteration's commit, so a fault could fail it for some processes only, between the commit and the optimizer step |
| **Reduce through `torch.distributed`** | Chosen. The shared gradients travel that way at the same point |

- A call takes part if it has a parameter of the model, or none at all. The first version made every call take part, which blocked the clipping of an unrelated module in one process (CN591).
  A process without trainable experts cannot tell whether the others add theirs to a list of other parameters, and raises.
- An infinite `max_norm` stays local except in `Trainer`'s own measurement (CN590), since programs measure the local norm that way before they reduce it themselves.
  The first version then raised in such a call, because PyTorch passes the local norm on to `clip_grads_with_norm_`.
- A program that measures with a large finite `max_norm` and reduces the result counts the experts once for each process. Its call equals one that clips, so that needs an upgrade step.
  Returning the local norm whenever nothing is clipped would make a logged norm jump, and let a threshold on it separate the processes.
- PyTorch has no hook for either function, and programs bind `clip_grad_norm_` by name before training begins. So the callee within its decorator is replaced. That happens at the first pass that trains experts with peers.
  Code that computes a norm and multiplies the gradients by itself is not seen.
