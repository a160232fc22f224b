# ST36: a full disk in one of only `--copies` racks or hosts fails every step

## Found by

Independent testing of the core.

## Symptom

Three hosts were in two racks, and another program filled the disk of the second rack's only host. Every step failed with `NO_CAPACITY`, although
the fault table said that other machines take the copies of a full disk.

## Cause

Two statements contradicted each other. The manual also promises that the copies are in different racks and hosts where there are several.

## Fix

None can keep both statements: with `--copies` racks among the members, every set of holders in distinct racks includes the full one. A commit
on fewer racks would acknowledge results that the loss of one rack destroys, and with two hosts the loss of one disk. The step fails, which loses
nothing, and its error names the machines without space. The manual states it, and a dead rack has the same effect (ST400). The host's own status has `low_disk`.
An operator who accepts fewer racks can drain that host.

## Test

`BackupTest.StepFailsIfTheOnlyOtherRackIsFull`. `StepFailsOnlyIfTheDisksWithSpaceSpanTooFewHosts` fills each subset of the disks, and shows that no other step fails.
