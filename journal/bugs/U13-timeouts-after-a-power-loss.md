# U13: calls time out after a power loss on an overloaded host

**Not reproduced.**

## Found by

A check of the history of an earlier version, whose record was not kept.

## Symptom

Seven calls timed out after a power loss and a restart. No cause was found.

## Attempt

`scripts/check-history run --torus 3x3x3 --window 8 --pipelined --clients 3 --kinds power_loss`, with the seeds 1181 to 1183, on 32 cores at a load of about 170. In 33 faults, 1,925 calls were acknowledged, and the checker found no violation.

## Test

None, since the trigger is unknown. The history checker's `power_loss` episode covers the case.
