# NW52: on an overloaded host, epochs with unchanged members restart every step

## Found by

Independent testing of the core.

## Symptom

On a host with 1,000 machines and a load of several hundred, steps failed with `TIMEOUT` for 70 s after the last fault. The log had 15 epochs in a minute,
all with the same members and links.

## Cause

A link that falls below 25% of its rate, or recovers, starts an epoch, so that control traffic avoids it. On a crowded host, some machine is denied a CPU every few seconds,
and its links count as slow. The damping of NW3 is per link, and each time it was another one. Each epoch restarted the steps in flight, which added to the load.

## Fix

The root counts such epochs. From the fourth on, the previous epoch must be 8 s old while a step is slow, and that doubles up to 64 s. The end of the slow step ends the wait.
An epoch that is unchanged for a minute resets the count. Evictions, joins, lost links and drains do not wait.

That backoff was later deleted, since a change of rate [needs no epoch](../membership-deltas.md) any more. `FlappingTest.ChangesOfALinksRateCauseNoEpoch` has replaced `RateEpochTest`.

## Failed attempts

Never restarting a slow step for a link's rate was rejected unbuilt: the restart is what moves its tokens off a link that has all but stopped.

Resetting the count at each outcome was undone after its retest: with another link slowed every 1.5 s, 6 of 14 two-call steps timed out, against 2 of 18 without the reset.
A reset at commits alone gave 2 of 8.

## Cost

With another link of 4x4x4 slowed to 20% every 1.5 s, steps of 6.2-6.8 s take up to 11.8 s.
After three such epochs, a further slow link stays in the control paths for up to 4 s, or 64 s during a slow step. A new root starts counting anew.
A step of over 64 s can still be restarted repeatedly (NW74).

## Test

`RateEpochTest`. The cause was read from the logs and the code; later runs on 1,000 processes did not repeat these epochs.
