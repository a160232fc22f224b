# JB35: a new thread discards the handle of a finished one

## Found by

Independent testing of the clients.

## Symptom

A wait in a new thread discarded an open handle that another thread had passed on.

## Cause

The new thread had the `std::thread::id` of the finished one.

## Fix

Each thread gets a serial that is never reused.

## Cost

None.

## Test

`ClientTest.KeepsTheHandleOfAFinishedThreadWhenANewThreadWaits`.
