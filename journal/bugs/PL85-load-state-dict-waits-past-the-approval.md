# PL85: `load_state_dict()` waits past the approval of a move, and its write is lost

## Found by

An independent retest of the fixes of PL68 and PL70.

## Symptom

Between two barriers, all processes took `state_dict()` and loaded an edited copy 0.6 s later. A move started in between. With `strict=False` the logits were wrong by 0.358, with no error. A call of `buffers()` before a write in place gave one wrong pass, and then errors.

## Cause

`buffers()` and the hook of `load_state_dict()` traverse the experts. That second traversal waited for the decision on the move, so the write came after the approval that it would have prevented.

## Fix

Those two calls return no expert to the caller. They do not wait within 1 s of an access that preceded the change, and they postpone the approval. `ParameterAccess` recognizes them by the call stack.
`load_state_dict()` still waits if its dictionary names an expert that the module lacks.

## Failed attempt

Skipping the wait for all traversals in that second: a process that had just counted its parameters then missed its prepared replicas, and all passes raised.

At first, `load_state_dict()` never waited in that second. If only the receiver had made an earlier access, no process wrote the moving experts, with no error.

## Cost

Such a call delays a move by up to 1 s more.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
