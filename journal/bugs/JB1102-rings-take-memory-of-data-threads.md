# JB1102: a client's rings take the memory of the data threads

## Found by

`check-history limits`, the seeded run under limits.

## Symptom

Seed 51 ended a restarted node with two data threads under a limit on its address space, while it refused a client again and again.

## Cause

The node mapped the rings and checked afterwards, so its other threads briefly had under 1 MiB. The 8 MiB that rings must leave did not cover those threads' pools either.

## Fix

The check precedes the mapping. Every margin has 4 MiB more for each data thread.

## Cost

A node with data threads refuses steps that much earlier.

## Test

`SharedStreamTest.MapsNothingThatIsRefused`. The race itself has only the seeded run.
