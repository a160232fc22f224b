# U25: the status does not say how old its link loads are

## Found by

`test_status_shows_the_drain_of_a_slow_link_in_small_steps` failed rarely on an overloaded host.

## Symptom

The history checker reported that traffic had not left a slow link. The loads that it had read were from before the fault.

## Cause

The root waits 0.4 s for a round of telemetry, and a node 3 s for the root. Then they answer with the previous round, which is right, since a status must not wait for a stalled machine. But nothing said so, and the manual called those loads the latest step's.

## Fix

The status has `load_step_count`. The checker takes the first sample whose loads are no older than the step that it has awaited, and fails if none comes. Its limit on the link's bytes is unchanged. No wait in the product could replace that, since a stall can outlast any timeout.

## Cost

Eight bytes in a status.

## Test

The test above, and `StatusDatesTheLoadsThatAStalledMachineDelays` in `MembershipTest`.
