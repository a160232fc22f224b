# OP96: after overlapping drains, `undrain` gives a worker an expert that it lacks

## Found by

Independent testing of the fixes of OP78 and OP80.

## Symptom

A drain changed another machine's experts from 4 and 5 to 5 and 7. That machine was drained too, and a worker without a callback started with 5 and 7.
`undrain` installed 4 and 5, and 47 of 300 tokens were wrong.

## Cause

The registry assumed that a worker on an emptied machine has the experts from before the first open drain. OP80 extended this to drains beside a dead machine.

## Fix

The registry records each machine's experts at its own drain. The worker has only those that are also in the rows to restore, so the root abandons that `undrain`.

## Cost

The snapshot has the experts of the drained machines. `undrain` also refuses a worker that did start with the experts from before the first drain.
`--keep-placement` and an explicit placement return its machine to service.

## Test

`test_undrain_refuses_worker_that_started_for_the_experts_between_two_drains` in `tests/placement/test_static_workers.py`.
