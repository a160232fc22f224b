# OP1059: a drain whose copies do not fit stops all durable steps

## Found by

A test of the operator's commands with small disks, on real processes. Version 0.5.0 has it too.

## Symptom

With disks 70% full, the repairs of a `drain` filled the other disks. The command waited for its whole timeout and named no disk. Every step failed with `NO_CAPACITY` until `undrain`.

## Cause

The command waited for repairs that no disk could take, and no result expires while no step commits. A refused repair did not mark its disk as full, so the status showed nothing until a step failed.

## Fix

A refused repair marks its disk as full, like a refused backup. If the disks in service cannot take a step's copies when a step fails or the timeout passes, a `drain` of live machines returns them to service, and names the full disks.
A drained machine with a file system of its own keeps its copies, so the new ones are the surplus ones after its return.

| Attempt | What failed |
|---|---|
| Only a failed step ends the drain | An idle cluster stayed drained and full |
| The first full disks end it | A refusal is also how a reclamation starts: [OP1212](OP1212-drain-reverts-although-copies-fit.md) |
| Drained machines drop each repaired copy, as before | With three machines, the other two stayed full after the return |
| All drained machines keep their copies | [OP1210](OP1210-drain-fills-shared-file-system.md), and the loss [OP1066](OP1066-safe-stop-relies-on-drained-machine.md) |

A check before the drain was not built: machines can share a file system, so their free bytes do not add up.

## Cost

Steps can fail between the first full disks and the reversal. Results that were stored during the drain stay where they are, so they can keep those disks full. A drain frees no space on a file system that only drained machines use.

## Test

`test_drain_whose_copies_do_not_fit_leaves_the_machine_in_service`.
