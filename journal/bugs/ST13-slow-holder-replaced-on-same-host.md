# ST13: a slow holder is replaced on the same stalled host

## Found by

Independent testing of the storage.

## Symptom

While one host's disk was stalled, all steps of another host timed out, although a third rack was healthy.

## Cause

The one permitted replacement was the next nearby machine, which shared the disk.

## Fix

`HolderPolicy::SelectHolder` first tries all candidates on hosts without a machine that is known to be slow or full, for backups and repairs alike.

## Cost

Where each machine has its own disk, one slow disk sends copies to more distant hosts for 5 s at a time.

## Test

`DiskFaultTest.SlowHolderIsReplacedOnAnotherHost`.
