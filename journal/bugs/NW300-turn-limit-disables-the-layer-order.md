# NW300: the limit of a turn disables the layer order

## Found by

One failure of `test_job_that_is_behind_gets_its_reply_first_and_starves_no_other` on a loaded host. No release has this bug.

## Symptom

A job at layer 1 got its reply only after the worker had run another job's layer 2. A script that logged the worker's calls showed it in 3 of 18 runs with 1,000 tokens of a third job in the queue.

## Cause

The [layer order](../layer-alignment.md) applied only if the whole queue fitted one [turn](../job-isolation.md). Beside a prefill, or after one slow call had shortened the turn, the jobs' ids decided the order,
and a batch mixed layers, whose replies all left at its end. The test had avoided the short turn with a large blocking step, whose rows on a loaded host arrived in several batches.

## Fix

The layer order first selects among the jobs whose rows fit a turn. The turns then divide the worker between the selected layer and the large or high-priority jobs.

## Failed attempts

Two were rejected unbuilt. With all jobs in the layer order, a decode step that is ahead of a prefill waits for three of its turns instead of one. A filter after the turns charges jobs for rows that do not run,
and does nothing if the turn has only the job that is ahead.

## Cost

A sum of the queued rows by job for each batch, while several jobs share a worker and the queue exceeds a turn.

## Test

The same test, now with a turn of two rows and with a prefill in the queue, and with the ids of the jobs against the order of their layers.
