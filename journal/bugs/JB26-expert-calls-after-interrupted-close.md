# JB26: expert calls begin after an interrupted `Close`

## Found by

Independent testing of the clients.

## Symptom

After `Close` had thrown, the worker went on with the rows that it had queued.

## Cause

The interrupt skipped stopping the worker.

## Fix

After an interrupt, no function begins. `Close` also waits for the running ones, until a second interrupt.

## Cost

Ending a `close` during a long expert call takes a second Ctrl-C.

## Test

`ClientTest.EndsItsExpertCallsBeforeAnInterruptedCloseThrows`.
