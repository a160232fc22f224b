# PL22: `drain` and `place --exclude-dead` fail on one full worker

## Found by

independent testing of placement changes

## Symptom

The root rejected the change because one worker had no free slot, although others had room.

## Cause

The commands did not know the workers' slots.

## Fix

The repair obeys each machine's slot limit.

## Cost

None.

## Test

`test_experts_move_to_a_worker_with_a_free_slot`.
