# CN63: training never resumes if the processes wait for each other between retries

## Found by

Review of the connectors' code.

## Symptom

One process raised in a pass, as for lack of memory. With a collective between the attempts, each later attempt ended in `TIMEOUT`.

## Cause

That process had made one call fewer. Its next call failed at once with the step that it had missed, and it waited in the collective while the others' next step timed out.

## Fix

A process whose dispatch fails early with `TIMEOUT` twice in a row repeats it. The first such failure is raised, since a process that was merely late must see what the others saw.

## Cost

Two attempts time out before training resumes.

## Test

`test_training_resumes_after_one_process_raises_and_all_retry_after_a_barrier` in `tests/test_python_torch_expert_parameters.py`.
