# NW38: a crash loop still prevents long steps that do not pass through the root

## Found by

Independent testing of the core.

## Symptom

With the fix of NW35, an expert call of 8 s on another machine than the root's timed out after 43 epochs while an unrelated machine restarted every 4
s.

## Cause

The root held the join back only while its own machine had a step in flight. The test had set that fact by hand.

## Fix

The join of a machine in a crash loop waits while any job has a live client.

## Cost

The delay of NW35 also applies beside an idle job.

## Test

`FlappingTest.MachineInCrashLoopDoesNotRestartStepsOfJobsOnOtherMachines`.
