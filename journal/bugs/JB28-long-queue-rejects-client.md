# JB28: a client with a long queue is rejected when a machine returns

## Found by

Independent testing of the clients, and a check of recorded histories.

## Symptom

A client had over 2,048 queued steps when one of its machines returned, and got `ClientRejected` for good.

## Cause

The root bounded the indexes that any returning client had used, although only a join has to fail all of them.

## Fix

It bounds them only for a joiner. A client with peers gives indexes to at most 2,048 open calls, and the others wait for theirs.

## Cost

The ticket of such a call waits too.

## Test

`RootRoleTest.ReadmitsAClientWithALongQueueOfCalls` and `ClientSessionTest.NumbersNoMoreCallsThanAJoinCanFail`.
