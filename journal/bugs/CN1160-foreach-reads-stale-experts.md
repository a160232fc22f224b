# CN1160: a `_foreach_` operator reads experts from before its own writes

## Found by

Independent testing of the connectors.

## Symptom

`torch._foreach_add_([p.data, q.data], [q.data, p.data])` in an update differed from PyTorch, without an error. So did `_foreach_copy_` and `_foreach_lerp_`.

## Cause

Each operand that an operator only reads got a copy before the call, to detect undeclared writes.

## Fix

The written operands are staged first. An operand in the same storage as a written one is passed as a view, so the operator sees the aliases that it would see in PyTorch. This replaces the second copy of [CN703](CN703-write-cannot-read-its-own-view.md).

## Cost

A partial overlap now raises, as in PyTorch. A write makes one copy less of each operand that it reads.

## Test

`test_operator_reads_its_own_earlier_writes` in `tests/pytorch/test_python_torch_expert_handles.py`.
