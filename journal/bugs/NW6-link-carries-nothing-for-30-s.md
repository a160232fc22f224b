# NW6: a link carries nothing for 30 s

## Found by

Review of the history.

## Symptom

A link carried nothing for 30 s after saturation, and for 34 s at 5% loss on 1,000 machines.

## Cause

Not proven, and the two original runs were not repeated. TCP's exponential backoff fits: heartbeat datagrams keep such a link alive.

## Fix

The stall detection of NW5 takes such a link out of the epoch after 5 to 6 s, whatever stalls it, unless the receiver's window is closed.

## Cost

As in NW5.

## Test

As in NW5.
