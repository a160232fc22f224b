# JB4: `close` hides a step that lost the client's ranks

## Found by

Independent testing of the clients, and a check of recorded histories.

## Symptom

A client used a step's early outputs, and its machine died before the commit. `close` returned normally, although the results were never
stored.

## Cause

Only `synchronize` read the list of such steps. That list also shared its limit with the steps that have refusals.

## Fix

`close` raises `RankLost` as `synchronize` does, and lost steps have a list of their own.

## Cost

`close` can raise `RankLost`.

## Test

`ClientTest.ThrowsRankLostOnCloseForStepWhoseEarlyOutputsWereUsed`.
