# OP70: beside another drained machine, `undrain` installs an obsolete placement

## Found by

Independent testing of the operator's tools.

## Symptom

Machine 7 stayed drained while a new placement was installed. A later `drain` and `undrain` of machine 0 restored the placement from before the first drain.
Machine 0's worker, which had no callback, got an expert that it did not have, and 103 of 700 tokens were wrong.

## Cause

The log kept one placement, from the first drain, and `undrain` took it for what each of its machines had, even one that was not drained.

## Fix

At a further drain, the saved placement is replaced unless the earlier drains explain all differences. The new one is the current placement, plus the experts
of the machines that are already drained. Only a drained machine's worker gets experts without a callback. Replacing it at each drain would keep the
temporary replicas of overlapping drains for good.

That rule inferred a change's origin from its rows, so it still reverted an operator's replicas of a drained machine's experts. The log names the requests of `drain` and `undrain`, and now any other request replaces the saved placement.
The temporary replicas of an earlier drain then stay.

## Cost

The snapshot has the drained machines as a trailing field.

## Test

`test_undrain_keeps_a_placement_from_between_two_drains` and `test_undrain_gives_no_other_expert_to_a_worker_without_a_callback` in
`tests/operations/test_drain_safety.py`; `test_undrain_keeps_replicas_that_were_added_for_another_drained_machine` in `tests/placement/test_static_workers.py`.
