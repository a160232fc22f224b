# CN87: an optimizer's state of version 0.3.0 does not match the parameters

## Found by

An independent retest of the placement changes.

## Symptom

With a placement whose ids do not ascend, a resumed run gave each expert another's moments, with no error. With an optimizer over `model.parameters()`, its first step raised for unequal shapes.

## Cause

PL53's fix sorted the experts by id, where version 0.3.0 had the order of the slots. That version also listed an expert's tensors alphabetically in `model.parameters()`, but not in `get_expert_parameters()`.

## Fix

Both orders are those of version 0.3.0 again. `LoadExperts` has the rank's slots in the current and the prepared placement, so the experts have their final order before the switch.

## Cost

Two fields in the client protocol. It caused PL58.

## Failed attempts

Sorting by slot without those fields restored the moments. But a worker got a prepared placement's experts by id, and could read the slots only after the switch. An optimizer that was created just after a move would thus have had PL53 again, so it was reverted.

## Test

`test_parameters_have_the_slot_order_of_the_release` in `tests/pytorch/test_python_torch_moving_experts.py`.
