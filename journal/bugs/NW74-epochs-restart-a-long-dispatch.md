# NW74: repeated epochs keep a long dispatch from finishing

## Found by

Independent testing of the core, and the review of NW52.

## Symptom

The connections of an unrelated host are reset every 3 s. A `dispatch` that needs 6 s on the links fails with `TIMEOUT`. `exchange` finishes the same batch in its usual time.
Changing link rates can start an epoch every 64 s, and so do the same to a longer two-call step (NW52).

## Cause

`TwoCallSource::EndEpoch` forgot which tokens were delivered, so each epoch sent all unfinished rows again, although their hosts kept them.
No token of a two-call step finishes before the barrier. A link's loss starts an epoch even while it is held down, if the members need that link (NW42).

## Fix

Two-call relays outlive their epoch, and a source sends again only the attempts that crossed a lost link; see [local repair](../local-repair.md#two-call-steps).

## Failed attempts

Both were rejected unbuilt, while each epoch still voided the relays:

- Counting the deliveries of earlier epochs. A delivery also creates the relays' state for the combine, and shows that the host still has the token.
  The source would have to repeat each token without its row, and with it on request, which needs a new record in the barrier's protocol.
- Removing the limit of NW52's backoff. It does not delay the epoch for a lost link, and one stuck call would keep the control traffic of all jobs on a slow link.

## Cost

A source keeps the route of each attempt until its step ends.

## Test

`test_long_dispatch_finishes_while_all_links_of_another_machine_keep_failing` and `TwoCallSourceTest.EpochsThatLoseOtherLinksResendNothing`.
