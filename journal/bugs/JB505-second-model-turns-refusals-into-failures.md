# JB505: beside a second model, a machine's death fails every step

## Found by

Independent testing of the clients, on real processes.

## Symptom

Ten of ten steps failed with `MODEL_MISMATCH`, although seven of their eight tokens needed only live experts.

## Cause

A token failed its step if any host that was left had another model.

## Fix

It is refused if the job names its model, and a host of the expert has or last had a worker of it. A job that names none still fails, since only its next start can accept another model.

## Cost

A hash of each worker's model id at each change of the registry.

## Test

`test_dead_replica_gives_refusals_beside_another_model` in `tests/client/test_worker_state.py`.
