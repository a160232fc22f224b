# CN703: a write that reads another view of its parameter raises

## Found by

Independent testing of the connectors.

## Symptom

`p.data.add_(p.data, alpha=-decay)` raised that the operator writes to its operand, and failed the update.

## Cause

An operand that is only read gets a copy, which is then compared with the expert to find undeclared writes. The declared write had changed the expert.

## Fix

An operand in the storage of a written one gets no copy; see [CN1160](CN1160-foreach-reads-stale-experts.md).

## Cost

None.

## Test

`test_write_may_read_another_view_of_its_parameter` in `tests/pytorch/test_python_torch_expert_handles.py`.
