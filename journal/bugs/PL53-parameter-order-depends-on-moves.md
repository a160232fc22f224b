# PL53: a resumed run gives an expert another's optimizer state

## Found by

Independent testing of the clients.

## Symptom

Experts had moved before the training. A second launch with the same placement loaded the optimizer's state without an error, and Adam's moments went to other experts.
Also, `state_dict` raised now and then during a move.

## Cause

The parameters were in the order of their loads, and PyTorch matches an optimizer's state by index. The load thread changed the dictionary of the experts in place.

## Fix

The experts are sorted by layer and slot (sorting by id caused CN87), and each change replaces the dictionary.

## Cost

An optimizer's state that an earlier version saved after a move still has the order of that run.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
