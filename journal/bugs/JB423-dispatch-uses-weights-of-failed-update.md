# JB423: two-call steps use the weights of a failed update

## Found by

Independent testing of the clients, on real processes.

## Symptom

After `update_fn` had raised, a peer got 65 instead of 5 under the old `model_id`, in a two-call and in a trainable step.

## Cause

Only the expert function asked whether the client had a model.

## Fix

A client without a model refuses the tokens of each dispatch, and hands its caller no rows. The status does not count its ranks as hosts.

## Cost

None.

## Test

`test_client_whose_update_has_raised_supplies_no_term_of_a_two_call_step` in `tests/client/test_worker_state.py`.
