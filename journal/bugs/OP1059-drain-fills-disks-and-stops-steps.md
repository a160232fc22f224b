# OP1059: a drain whose copies do not fit stops all durable steps

## Found by

A test of the operator's commands with small disks, on real processes. Version 0.5.0 has it too.

## Symptom

With disks 70% full, the repairs of a `drain` filled the other disks. The command waited for its whole timeout and named no disk. Every step failed with `NO_CAPACITY` until `undrain`.

## Cause

The command waited for repairs that no disk could take, and no result expires while no step commits. A refused repair did not mark its disk as full, so the status showed nothing until a step failed.

## Fix

A refused repair marks its disk as full, like a refused backup. Once the disks in service cannot take a step's copies, a `drain` of live machines returns them to service, and names the full disks.
A drained machine keeps its copies, so the new ones are the surplus ones after its return.

The first attempt waited for a failed step as its evidence, and so left an idle cluster drained and full. The second passed the original case, but not a test with three machines: the drained one had dropped each repaired copy, so the other two stayed full. A check before the drain was not built: machines can share a file system, so their free bytes do not add up.

## Cost

A step can fail between the first full disk and the reversal; one did in the run with a job. A drain also ends if the disks are full only until their dead bytes are reclaimed, and can then be repeated. A drain frees no space on its machines.

## Test

`test_drain_whose_copies_do_not_fit_leaves_the_machine_in_service`.
