# CN63: a rank that skips a batch pairs with other batches of its peers

## Found by

Review of the connectors' code, and a test with real processes.

## Symptom

Batches 0, 1 and 2 of one rank paired with 0, 2 and 3 of another. With weights that change in each batch, rank 0 got 5 and 7 instead of 4 and 6.

## Cause

Calls pair by position, and a rank that skips a batch sends what a late one does.
Version 0.4.0 tried to infer a skip from labels, timeouts and hooks on the model. Each rule shifted the batches of a process that was only late (CN67, CN89). `run_iteration` replaced those rules, but was optional.

## Fix

With peers, a dispatch or a trainable step needs an iteration or a label, and a pass that trains experts needs an iteration or `Trainer`. [The design](../launch-and-batch-identity.md) says why other calls need neither, and what remains.

## What remains

Neither case has a fix that keeps the correct programs running.

- A DeepEP rank that skips a batch makes the same calls, with the same arguments but for its tokens, as one whose batch has those tokens. The interface has no argument that could differ.
- A process that skips one change of its experts and the evaluation after it runs "change, pass", like its peers. Counting changes, by version counters or by a hash of the weights, gives 1 on both sides. It also has no meaning across
  processes, which own different experts and may rightly change only some. Refusing every evaluation outside an iteration would end generation after training.

`tests/pytorch/test_python_torch_unnamed_batches.py` has an expected failure for each.

## Cost

Such programs must name their batches. An iteration takes two steps without tokens; a label costs nothing.

## Test

`test_dispatch_with_peers_pairs_only_with_the_batch_that_it_names` in `tests/client/test_python_model_identity.py`, and `test_pass_that_trains_experts_outside_of_an_iteration_raises_on_all` in `tests/pytorch/test_python_torch_pass_pairing.py`.
