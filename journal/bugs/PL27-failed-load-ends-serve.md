# PL27: a load that fails during a change ends `serve`

## Found by

independent testing of placement changes

## Symptom

`load_fn` raised for an additional expert. The change was abandoned, but `serve` raised `ExpertFailed`, so the worker exited and its other
experts were refused.

## Cause

Every exception of a worker's function was kept for `serve`.

## Fix

`LoadExperts` names the experts that only the prepared or the retiring placement has. A failed load that includes one goes only to the node,
which abandons the change and asks again without them.

## Cost

A field in the client protocol.

## Test

`test_load_that_fails_during_a_change_abandons_it_and_does_not_end_serve`.
