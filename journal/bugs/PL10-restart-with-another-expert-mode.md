# PL10: a running job gets the built-in experts' sums after a restart

## Found by

independent testing of the operator's commands

## Symptom

After `down`, and `up --expert-mode builtin`, a client that had stayed connected got acknowledged sums of the built-in experts.

## Cause

A client reads the settings once, and a reconnection checked only the cluster's id.

## Fix

`Hello` carries the expert mode that the client has read, and a node with the other one rejects it for good. The other settings that can
change do not affect a result: each call names its dtype, and the window is the client's own limit.

## Cost

A field in the client protocol.

## Test

`test_client_is_rejected_after_restart_with_another_expert_mode`.
