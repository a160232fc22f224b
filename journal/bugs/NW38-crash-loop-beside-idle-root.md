# NW38: a crash loop still prevents long steps that do not pass through the root

## Found by

Independent testing of the core.

## Symptom

With the fix of NW35, an expert call of 8 s on another machine than the root's timed out after 43 epochs while an unrelated machine restarted every 4
s.

## Cause

The root held the join back only while its own machine had a step in flight. The test had set that fact by hand.

## Fix

While any job has a live client, the join of a machine in a crash loop waits for up to 4 s, in which the ranks report a slow call. With such a call,
it waits as in NW35.

Steps now outlive epochs, so only a [probation](../flap-damping.md) of at most 5 s remains, whether or not a call is slow.

## Failed attempts

At first the whole delay of NW35 applied beside any live job. A machine that was restarted repeatedly under short steps then stayed out for 20 s.

## Cost

Beside a job with short steps or none, such a machine returns up to 4 s late.

## Test

`FlappingTest.MachineInCrashLoopDoesNotRestartStepsOfJobsOnOtherMachines`.
