# PL3: `drain` reports evicted machines with the only copies as safe to stop

## Found by

independent testing of the operator's commands

## Symptom

Machines that stalled during `drain` were reported safe. After their disks were replaced, acknowledged results were lost.

## Cause

`drain` waited only for `repair_count` to reach 0. A result whose copies are all on evicted machines counts as lost, and not as one to
repair.

## Fix

One status must show that nothing is suspected, that no placement needs the machines, and that they are all members or no result is lost.
Requiring only the former would forbid draining a dead host, and only the latter every drain after an unrelated loss.

## Cost

A dead machine cannot be drained while any result is lost. `drain` first waited for its whole timeout then. It now fails at once and names the count, since a result counts as lost only after a search of the non-members.

## Test

`test_evicted_machine_with_the_only_copy_is_not_safe_to_stop`.
