# NW35: a machine in a crash loop prevents long steps

## Found by

Independent testing of the core.

## Symptom

While one machine was killed and restarted every few seconds, a dispatch that took longer never finished.

## Cause

Each admission and each eviction started an epoch, which restarts the transfers in flight.

## Fix

The root's `RestartHistory` counts stays of under 20 s. After three, the machine's join restarts no step in flight until it has lasted twice as long
as the longest of them, at most 20 s.

The [probation of its links](../flap-damping.md) has since replaced that history.

## Cost

Such a machine returns up to 20 s late to a busy cluster. A new root starts counting anew.

## Test

`FlappingTest.MachineInCrashLoopDoesNotRestartStepInFlightUntilItIsStable`.
