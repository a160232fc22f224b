# PL1026, PL1031: a restarted node forgets that its worker is failing or blocked

## Found by

Reading the code, and independent testing on real processes.

## Symptom

After a node's restart, `status` had no problem until the worker's next token. `down --if-safe` stopped the last good replica, and 64 of 64 tokens were refused.

## Cause

The client sent only the changes of its failures, and the node kept their sum for each connection. Only the node knew that a call was blocked.

## Fix

The client keeps the state, and sends all of it before it confirms a connection's first load. That confirmation also waits for the rank's calls from earlier connections.

## Cost

After a node's restart, a worker with a long call serves only once that has returned, even if it could run a second one.

## Test

The two `test_restarted_node_...` tests in `tests/client/test_failing_replicas.py`.
