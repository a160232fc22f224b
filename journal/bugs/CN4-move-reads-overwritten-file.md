# CN4: a move loads experts from an overwritten file

## Found by

Independent testing of the connectors.

## Symptom

A newer checkpoint was copied over the served file. After a placement change, the moved experts were the new ones, under the old `model_id`.

## Cause

The files stay mapped, and were read later without a check.

## Fix

The size and modification time of a held descriptor are checked before and after each read, and a difference abandons the change. A file that is replaced by renaming keeps its old content.

## Cost

None.

## Test

`test_experts_do_not_move_after_their_file_is_overwritten` and `test_experts_move_after_their_file_is_replaced_by_another` in `tests/pytorch/test_python_torch_moving_experts.py`.
