# JB29: a client is rejected if its only peer restarts while its machine is down

## Found by

A check of recorded histories.

## Symptom

The client got `ClientRejected`, although no other process had ever taken its rank.

## Cause

The restarted peer had begun a new job, and the root took any client of an earlier job for replaced.

## Fix

The client attaches to the group's next job, unless it was replaced, one of its ranks has an owner there, a peer is of another launch, or
its fixed placement has changed. Its caller is in the middle of its calls, so a step fails with `JOIN` for all, also if its rank was still
awaited.

## Failed attempts

At first the client only waited for the outcomes of its calls in the old job, where no peer was left to time out. The simulator found that
hang; the client now has them decided.

## Cost

None.

## Test

`test_client_of_a_dead_machine_joins_the_job_of_its_restarted_peer` in `tests/client/test_python_restarts.py`.
