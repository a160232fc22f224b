# CN63: a rank that skips a batch pairs with other batches of its peers

## Found by

Review of the connectors' code, and a test with real processes.

## Symptom

Batches 0, 1 and 2 of one rank paired with 0, 2 and 3 of another. With weights that change in each batch, rank 0 got 5 and 7 instead of 4 and 6.
A process that skipped a change of its experts and the following evaluation gave the terms of its next weights.

## Cause

Calls pair by position, and a rank that skips a batch sends what a late one does.
Version 0.4.0 tried to infer a skip from labels, timeouts and hooks on the model. Each rule shifted the batches of a process that was only late (CN67, CN89). `run_iteration` replaced those rules, but was optional.

## Fix

With peers, a dispatch or a trainable step needs an iteration or a label, and a pass that trains experts needs an iteration or `Trainer`.
Any other pass of a model in training raises if a process has changed its experts without a name: an optimizer's step after an iteration, a conversion's dtype, or the index of `update_experts`. [The design](../launch-and-batch-identity.md) has the options.

## What remains: DeepEP without `begin_layer`

Take a program P in which rank 1 skips its first batch. Let Q be the same program, except that rank 1's data and weights begin with the second batch, and it skips nothing.
Q is a correct program for DeepEP, and its sums are those that P gets.

Rank 1 runs the same instructions with the same values in both, apart from the skip itself, which calls neither the buffer nor PyTorch. So the arguments, the counts of calls, of autograd nodes and of optimizer steps, and any hash of the weights are equal.
A rule that refuses P therefore refuses Q. Any run without `begin_layer` is the Q of some P, so the only such rule refuses every unedited DeepEP program, and running those is the purpose of that interface.

The same argument holds for evaluation. There, Q is only a program that changes its experts without a name, which is rare enough to refuse. In DeepEP, the caller computes the terms, so no change of weights is visible.

## Cost

Such programs must name their batches and changes. An iteration takes two steps without tokens; a label costs nothing.
With several processes, an optimizer's step reads the experts once more, and so does each pass outside of an iteration, except the later ones of a `generate`. One core reads about 0.9 GB/s, against 3.8 for a step of plain SGD.
With 36 MiB of experts in each of two processes and 10 tokens, in two runs on a busy host, an evaluation pass took 45-58 ms of CPU time instead of 27-34. A training step with AdamW took 220-234 instead of 199-209, and a generation of nine tokens 212-273 instead of 171-214.

## Test

`test_dispatch_with_peers_pairs_only_with_the_batch_that_it_names` in `tests/client/test_python_model_identity.py`, `test_pass_that_trains_experts_outside_of_an_iteration_raises_on_all` in `tests/pytorch/test_python_torch_pass_pairing.py`, and `tests/pytorch/test_python_torch_unnamed_batches.py`, which has an expected failure for DeepEP.
