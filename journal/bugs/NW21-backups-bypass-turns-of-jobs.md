# NW21: a small step waits behind the backups of another job

## Found by

Independent testing of the core, and of the inputs and limits.

## Symptom

Beside another job's large step, a step of a few tokens took seconds. That needed results that finish faster than the links carry their copies, as with
replicated experts or two calls.

## Cause

Jobs took turns on a link only with their dispatch and combine records. Backups had a class of their own above those, in the order of arrival.

## Fix

A backup record carries its job (`BackupHeader`), also when it is relayed or detoured, and goes first within that job's turns. The status adds its bytes to
a step of that job, instead of the oldest step of any job.

Beside a step of 6.6 s, a step of four tokens now takes at most 0.24 s. Beside a two-call step of 24 s, one of nine tokens takes at most 0.59 s. Each ran once, on a loaded host.

A lower priority for all backups was not built: the small step's own backup would still wait behind the large step's.

## Cost

8 bytes for each backup record and hop, and a change of the link protocol.

## Test

`TransportTest.SendsBackupsInTheTurnsOfTheirJobAndBeforeItsTokens`, `TransportTest.RelayedAndDetouredBackupsTakeTurnsWithThoseOfAnotherJob`,
`TransportTest.AddsBackupsToTheLoadOfTheirOwnJob` and `BackupTest.SendsAllMessagesOfABackupInTheTurnsOfItsJob`.
