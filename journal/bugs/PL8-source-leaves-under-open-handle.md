# PL8: experts of an open handle are dropped when their tokens' source leaves

## Found by

independent testing of placement changes

## Symptom

After a Switch, the client of the source closed. The other ranks' `drop_fn` got experts that their open handles had tokens for.

## Cause

Only sources delay a Retire, and the node forgets its requests when a step fails, although the caller still computes.

## Fix

A rank's two-call requests hold a lease on their experts, from their arrival until the handle is combined or dropped, and `drop_fn` waits
for it. A host fails a token that it has held for a late caller if the expert has moved away meanwhile. A drop that has failed is now
repeated before the next load, which would otherwise exceed the slots.

## Cost

A handle that stays open delays the rank's later loads, if it has tokens for an expert that has moved.

## Test

`test_experts_of_an_open_handle_stay_loaded_after_their_tokens_source_has_left`, `GivesCallerNoHeldTokenOfAnExpertThatHasMovedAway` and
`test_failed_drop_is_repeated_before_the_next_load_takes_its_slot`.
