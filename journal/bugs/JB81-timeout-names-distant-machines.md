# JB81: a timeout names distant machines, not the late rank

## Found by

Independent testing of the core at long round trips.

## Symptom

On a ring of 8 hosts with a round trip of 280 ms, a step whose rank 2 had not submitted failed with `timeout: machines [2, 4, 6] do not answer`. The outcome and its reason are right.

## Cause

The root asks all members for their progress in the last tenth of the call's timeout, and for at most 1 s. The answers of distant machines take longer.

## Fix

The root keeps each machine's latest answer to any inquiry on the call, also one that comes late. The first inquiry is at half of the timeout, within 1 to 3 s. If no answer to the last inquiry names a late rank, and a silent
machine's latest one does, the message names that rank and says that the answer may be old.

A round trip above half of the timeout leaves no answer at all: with 100 ms a link on a ring of 8 and `timeout=1.5`, the message blamed machines 1 to 7. Silence is no evidence, so it now says that no cause is known, and names the ranks
that have not answered. A non-durable timeout [asks the hosts](../non-durable-failures.md), and names the late worker.

## Failed attempts

None was built. An earlier last inquiry fails steps that would finish within their timeout. A longer one ends after the client's deadline, so the caller gets `OutcomeUnknown` instead of a definite failure.

## Cost

One more inquiry for a call that takes over 1 s and half of a timeout below 6 s. The named rank may have submitted since.

## Test

`test_timeout_names_a_distant_late_rank` in `tests/client/test_timeout_diagnosis.py`, `BlamesNoMachineWhoseAnswerMayStillBeOnItsWay`, and `test_non_durable_timeout_names_the_worker_and_the_next_step_avoids_it` in `tests/client/test_worker_state.py`.

## Not reproduced

That `steps` names a half-idle link while hosts stall. Two nodes on links of 1 Mbit/s were paused for 0.3 s of each 0.5 s, together and one at a time. All three steps had the limit `latency`, with the link busy for 38-48%.
