# OP1212: a drain is reverted although its copies fit

## Found by

An independent test of the fix of [OP1059](OP1059-drain-fills-disks-and-stops-steps.md), on real processes.

## Symptom

Under a job, 2 to 4 of 6 drains on disks with 18% to spare ended with "their copies do not fit". No step had failed.

## Cause

The command gave up at the first status with full disks. But a refused repair is also how a tracker starts the reclamation after which the repair fits. I had noted that as a rare cost.

## Fix

Full disks end the drain only together with a failed step, or at its timeout. Waiting for 5 s without progress of the repairs passed too, but one large repair can take longer.

## Test

None in the project: the case depends on the timing of reclamations. The original script of rolling drains was rerun.
