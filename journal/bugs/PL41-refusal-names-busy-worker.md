# PL41: a refusal also names the experts of a worker that still serves

## Found by

the simulator's campaign, in 2 of 30,000 seeds

## Symptom

A token that was refused for one expert also listed another in `refused_experts`, whose worker was only computing a call that had timed out,
or loading other experts.

## Cause

The source completed the list with the experts whose hosts it avoids. It avoids such a worker, but still sends it the tokens that no other
replica can take.

## Fix

The link state says whether an unavailable worker is busy, that is connected and not paused. A refusal names its experts only if it has
refused them itself.

## Cost

A field in the link protocol. A token that is refused for another expert does not list one that a live worker has not loaded.

## Test

`test_refusal_names_absent_workers_but_not_one_that_still_computes`.
