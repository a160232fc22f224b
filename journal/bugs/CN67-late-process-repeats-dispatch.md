# CN67: a late process repeats its dispatch, and the iterations shift

## Found by

An independent retest of the connectors.

## Symptom

A process that was late for two steps saw one failure where the others saw three, and its batches then paired with their later ones.

## Cause

CN63's fix took two early timeouts for an omitted call, and repeated the dispatch without raising.

## Fix

That fix is undone.

## Cost

None; CN63 has another fix.

## Test

`test_process_that_is_late_for_two_passes_sees_both_failures` in `tests/pytorch/test_python_torch_expert_parameters.py`.
