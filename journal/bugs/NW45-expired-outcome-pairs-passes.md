# NW45: a call whose outcome has expired pairs different passes

## Found by

The simulator: seeds 93020131 and 93102754 on `1e49a0c`.

## Symptom

A step paired one rank's second call with its peer's first. The job had stayed suspended until the outcome of a failed step expired, and the rank made its
call for that step while its node was down.

## Cause

The call ended with `RankLost`, after which a caller goes on, since a `JOIN` normally follows. But the client returned at the job's next call, so the root saw
no missed step, and the exception counted as notice of the failure. The peer had restarted.

## Fix

After an expired outcome, the client's next step fails with `JOIN`, unless the client joins anyway. That also covers a call that ends with `ResultExpired`.

## Cost

One failed step in that case.

## Test

`ExpiredOutcomeTest`.
