# CN65: a replica that is added while its owner is absent has the checkpoint's weights

## Found by

Review of CN54's fix.

## Symptom

A process had overwritten its experts, and its machine was down while a placement added replicas of them. The replicas served the checkpoint's weights, also after its return, with no error.

## Cause

The cluster does not wait for the approval of an absent worker, and no process knew of another's changes. The owner's own experts stayed the same, so it got no callback.

## Fix in version 0.4.0

The log has each worker's weight state.

- Before an expert call, a process compares the expert's version counters and its first and last rows. It declares a change before it computes with it.
  Once the caller has accessed the parameters, it also compares the checksum: in the first call after `get_expert_parameters()`, and otherwise in 2% of its time.
  The root then abandons a placement that gives that rank's experts to another process, whether the owner is present, paused or dead.
- For any other change, a returning worker gets the hosts of its experts. If a changed expert has a host that it has not approved, it declares
  the model inconsistent, and all processes raise until the previous placement is applied. Its own pass waits for that check.

One part is open, for a command or an explicit placement while the owner is detached from its machine (PL56 closes the other cases).
A write that the owner has not declared gives the others the checkpoint's weights until the owner has returned: one that no step has used
yet, or one through `.data` that changes only inner rows after the latest checksum. For the first, [no fix keeps repairs working](../moving-experts.md#what-no-fix-can-reach). The second would need a checksum of the whole expert in every call.

## Failed attempts

Each forward pass compared the placement with the latest one that its process had checked, and raised if another process had gained a changed expert without its approval.
Independent testing showed that the owner then raised for good if all processes overwrote their experts alike after the change, so the attempt was undone.
The check now runs at the return, and accepts a replica in a process that has changed its own experts since it loaded it.

## Its cost

A field in the client protocol, and a trailing field in the snapshot. Each expert call of a model with a checkpoint reads two rows of each parameter until the first change.
The tokens of a dead process that had changed an expert stay refused until it, or the whole model, is restarted.

## Fix

The [design](../moving-experts.md) replaces the above. A served expert changes only in a collective update, whose manifest every process has before any serves it. The receiver of a move verifies the expert against that manifest, so the owner's absence no longer matters.

## Test

`test_repair_after_an_update_never_serves_the_checkpoint` and `test_only_copy_of_an_update_outlasts_a_placement_that_its_receiver_missed` in `tests/pytorch/test_python_torch_moving_experts.py`.
