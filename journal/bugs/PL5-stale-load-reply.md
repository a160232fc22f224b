# PL5: the reply to an old load confirms experts that are not loaded

## Found by

independent testing of placement changes

## Symptom

After a machine was paused during its worker's load, the expert function got rows for an expert whose `load_fn` had not returned, and the
wrong sums were acknowledged.

## Cause

Each attachment created a new `ExpertLoader`, whose request ids began at 1 again. On the same connection, the reply to the old request 1
confirmed the new one.

## Fix

`ExpertHost` keeps the loader, and delivers its replies, for as long as the connection lasts.

## Cost

None.

## Test

`ReplyToLoadFromBeforeReattachmentConfirmsOnlyItsOwnExperts`.
