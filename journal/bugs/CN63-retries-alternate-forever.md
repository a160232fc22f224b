# CN63: training never resumes if the processes wait for each other between retries

## Found by

Review of the connectors' code.

## Symptom

One process raised in a pass, as for lack of memory. With a collective between the attempts, each later attempt ended in `TIMEOUT`.

## Cause

That process had made one call fewer. Its next call failed at once with the step that it had missed, and it waited in the collective while the others' next step timed out.

## Fix

None; the bug is open. Restart the processes.

## Failed attempts

Repeating a dispatch that had failed early with `TIMEOUT` twice in a row shifted the iterations of a process that was merely late (CN67).

## Cost

None.

## Test

`test_training_resumes_after_one_process_raises_and_all_retry_after_a_barrier` in `tests/test_python_torch_expert_parameters.py`, an expected failure.
