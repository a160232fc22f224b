# PL63: a rejected repair delays the repair of the next fault

## Found by

Independent testing of the fix of PL56.

## Symptom

A machine of a parallelized model was down for 82 s. When another process died later, its tokens were refused for 70 s, where they otherwise were for 0.4 s.

## Cause

The root rejects replicas whose weights may be outdated, and named their healthy receivers as if their loads had failed. The rebalancer's backoff for those doubles up to an hour.

## Fix

The reply tells the two causes apart, and the backoff after such a rejection ends when the serving hosts change. Until then it lets other models' repairs through.

## Cost

A field in `RequestReply`.

## Test

`RepairTest.OnlyAFailedLoadDelaysTheRepairOfTheNextFault`.
