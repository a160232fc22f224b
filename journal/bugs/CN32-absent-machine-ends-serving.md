# CN32: a machine's short absence ends serving for good

## Found by

Independent testing of the connectors.

## Symptom

Processes that only served exited when the generating rank's machine stalled, or when their own restarted.

## Cause

`close` took every lost rank for a dead process, and repeated its step after only two kinds of failure.

## Fix

After a lost rank or a transient failure, it watches the job in the status, and repeats the step once such a rank is connected again. It waits up to `timeout` while that rank's machine is absent or has a worker, and otherwise 5 s.

## Cost

A dead machine delays the exit by `timeout`, and a dead process by 5 s.

## Test

`test_serving_outlasts_the_restart_of_a_machine` and `test_all_processes_exit_although_a_machine_stays_dead` in `tests/pytorch/test_python_torch_serving.py`.
