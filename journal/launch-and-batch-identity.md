# Launches, models and batches need names

## The problem

Three kinds of missing evidence counted as agreement. An absent launch id matched any launch (JB12, JB400), an absent `model_id` any other absent one (K5, JB401), and a call without a label any batch (CN63, CN141).
Each had a proof that the cluster cannot tell the wrong history from a right one. The proofs hold, but assume that the ambiguous call must succeed. It is now refused, as narrowly as possible.

## Launches

| Option | Result |
|---|---|
| Compare the ids that both processes have, and make a conflict a `JOIN` | Version 0.5.0. `run_iteration` retries a `JOIN`, so the launches paired |
| Reject a client whose id differs from the job's | The new launch cannot start while a process of the old one hangs. Not built |
| **Hash the id into the group, and require one with peers** | Chosen. The root compares nothing, and its parser of ids is gone |

`MASTER_PORT`, a Slurm job id and a PMIx namespace do not count, since two launches can have the same. A single torchrun agent has a random directory, so plain `torchrun` on one host needs no id.
Several agents count their restarts separately, so that count is in the id only for one agent with several processes (JB576). Their rendezvous follows the end of all old processes.

`parallelize` without a process group has no id of its own. Its common job only waits at the exit and runs `lockstep` passes, whose labels have the version, so generation needs none. Updates and training do.
`hulmesh bench` uses a constant, since it checks each result.

## Models

| Option | Result |
|---|---|
| Admit one worker without an id at a time | Keeps every behavior of a single worker. But the log can be stale, so the second worker must wait for the timeout of `connect` before its error. Not built |
| The client generates an id | The cluster would still accept empty ids, as in old logs, and the status would show the generated one. Not built |
| **The cluster derives a key from the client's id** | Chosen. The first step fails on all ranks, and the deferral of attachments is gone |

A host reports a worker without an id that came after the job's start as an owner change, so a replacement keeps `OWNER_CHANGE` and its repetition for late ranks.

## Batches

A token's result depends on its own row and on the weights at its hosts. So a shift changes a value only if weights depend on a rank's position in its program.

| Call with peers | Weights | Rule |
|---|---|---|
| One-call step | Those of the `model_id`, at any position | None |
| Two-call or trainable step | Whatever the caller has at that position | An iteration or a label |
| A pass of `parallelize` while serving | Named in the label | None |
| A pass in training that trains no expert | Those of the latest named change | An iteration, or no unnamed change |
| A pass that trains experts | They change with each batch | An iteration. Under `Trainer`, its `global_step` is in the label |
| `update_experts` | | An index |

A pass learns from its first step whether any process trains an expert, so all raise together.

## Changes of experts in training

A sweep that loads and evaluates checkpoints shifts if one process skips a load that has failed. An earlier version of this entry called that unfixable, since a write through `.data` leaves no trace. The values are one.

| Option | Result |
|---|---|
| Refuse every evaluation outside of an iteration | Ends generation after training. Not built |
| Compare PyTorch's version counters | They miss `.data`, which hand-written updates use. Not built |
| Take the first evaluation after an iteration as named | No checksum in a training step, but the sweep's first result can be wrong. Not built |
| **A checksum after each named change, compared before each pass without an index** | Chosen. The pass's first step carries the result, so all processes raise together |

An optimizer's step is named by the preceding iteration until a pass has used its result. A pass also raises if only some processes with trainable experts have taken that step.
One call of `generate` reads the experts once. The first version exempted any pass that continued a cache (CN1078), and refused conversions and repeated indexes (CN1075).

| Checksum of 250 MB in BF16, on one core | GB/s | Result |
|---|---|---|
| One 64-bit sum | 7.5 | Misses permutations |
| CRC-32 | 1.9 | Needs a copy from a GPU |
| **32-bit sums of the rows and columns** | 0.8-1.0 | Chosen, although the conversion makes it slow |
| 16-bit sums of the rows and columns | 3.7 | Misses a negation |
| The same, with each row's maximum | 1.9-2.1 | Chosen at first. It misses a negation in float32 (CN1078) |

## What remains

- One id for two launches or two sets of weights, and one label for two batches.
- DeepEP's interface has no index. Its labels count the calls, so a rank that skips a whole batch shifts, as with DeepEP itself.

The last is the expected failure in `tests/pytorch/test_python_torch_unnamed_batches.py`, and has [a proof](bugs/CN63-retries-alternate-forever.md#what-remains-deepep-without-begin_layer).
