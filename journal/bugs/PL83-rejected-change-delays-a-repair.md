# PL83: the rebalancer's rejected change delays a repair

## Found by

Independent testing of the core.

## Symptom

Tokens were refused for 5 s after the root had rejected a change whose new host did not serve.

## Cause

The rebalancer waited as long as after a failed load, unless a host that had served at the request was still unavailable.

## Fix

After that rejection, the delay is 0.1 s. It doubles up to 5 s until a change succeeds, because an immediate retry of a lasting rejection would flood the log.

## Cost

A lasting rejection causes up to six more requests.

## Test

`RepairTest.RetriesWithBackoffAfterARejectionForAHostThatDoesNotServe` in `src/control/rebalancer/rebalancer_test.cc`.
