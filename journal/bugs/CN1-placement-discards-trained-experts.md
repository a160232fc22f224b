# CN1: a placement applied while a job's machines are down discards its trained experts

## Found by

Independent testing of the connectors.

## Symptom

All machines of a fine-tuning job were down while its processes lived, and an operator applied a placement. After their return the loss was exactly the base model's, with no error.

## Cause

The client that fixes the placement does not count while its machines are absent, and nobody checked it later. `load_fn` read the checkpoint, and `drop_fn` freed the only trained copy.

## Fix

A process keeps a changed expert that the placement takes away, and raises in every layer and expert call until the expert is assigned to it again. Meanwhile it accepts loads without serving them, since a failed load would block the previous placement. Every backward step compares the placement with the pinned one.

## Failed attempts

Counting absent clients as fixing the placement was rejected: a dead job would block repairs.

## Cost

One placement request for each backward step. The job stops until the previous placement is applied.

## Test

`test_trained_experts_outlast_a_placement_that_is_applied_without_their_machines` and `test_backward_of_a_client_raises_after_a_placement_that_its_pin_missed` in `tests/pytorch/test_python_torch_moving_experts.py`.
