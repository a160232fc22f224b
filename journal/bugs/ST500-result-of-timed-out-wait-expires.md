# ST500: a result that never reached its caller counts as claimed

## Found by

Independent testing of the core, with real processes.

## Symptom

`submit(...).result(timeout=1)` raised `OutcomeUnknown`, and the step then committed. After 8 further steps, the `fetch` that the manual prescribes raised `ResultExpired`.

## Cause

The client sent a call's receipts when the call retired, whether or not the caller had taken its rows.

## Fix

After a wait has timed out or was interrupted, the open calls send their receipts only once their results or early outputs are delivered.

## Cost

Such a result takes disk space for `--retain-unclaimed` if it is never taken. A step that the caller drops without any wait still counts as received, or else a caller that reads no results would fill the disks.
So does one that retires between the end of the wait and the record of its timeout.

## Test

`test_result_outlasts_the_timeout_of_its_wait`.
