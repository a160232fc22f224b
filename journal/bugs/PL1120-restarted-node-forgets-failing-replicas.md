# PL1120: a restarted node forgets its worker's failing replicas

## Found by

Reading the code; then reproduced on real processes.

## Symptom

After a node's restart, `status` listed no failing replica until its next token, so `drain` and `down --if-safe` could rely on it.

## Cause

The client sent only changes, and the node kept their sum for each connection.

## Fix

The client keeps the state, and sends all of it before it confirms a connection's first load.

## Test

`test_restarted_node_knows_the_failing_replicas_without_a_token` in `tests/client/test_failing_replicas.py`.
