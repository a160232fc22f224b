# ST20: a paused client's parallel fetches exhaust its node

## Found by

Independent testing of the inputs.

## Symptom

A client that was stopped during 16 fetches of 100 MB made its node run out of memory.

## Cause

A download ran at the speed of the disk, whatever the client read. The limit on unread output is for each connection, and each fetch has its own.

## Fix

A download waits with its next window while its connection has over 1 MiB of unread output. A limit on the sum of all connections would disconnect
healthy clients.

## Cost

A waiting download checks its connection by a timer, whose interval grows with the wait.

## Test

`DiskFaultTest.FetchWaitsForAClientThatDoesNotRead`.
