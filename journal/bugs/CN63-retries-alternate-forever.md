# CN63: training never resumes if the processes wait for each other between retries

## Found by

Review of the connectors' code.

## Symptom

One process raised in a pass, as for lack of memory. With a collective between the attempts, each later attempt ended in `TIMEOUT`. Without one, that process saw two failed passes where the others saw one.

## Cause

That process had made one call fewer. Its next pass failed at once with the step that it had missed, and it waited in the collective while the others' next step timed out. The same followed a timeout in which only some processes had got their outputs.

## Fix in version 0.4.0

The first dispatch of a pass has a label of its own, and a `TIMEOUT` or `REJECTED` failure now carries the label of one of its step's calls, as a `MISMATCH` did. A first dispatch that fails with a label from within a pass has met the others' previous pass, and is repeated. A late process meets only first dispatches, so it sees every failure.

With several forward passes for each backward pass, two processes that are one pass apart would alternately repeat and raise for good. So a `MISMATCH` is raised if the process has run some, but fewer, passes than before its previous backward pass, and has had a failure since its last complete one. Both counts must also differ without their leading passes that have no gradients, such as a `lockstep` evaluation.

Hooks on the model tell a process that has raised from one that is late: its pass has begun and not ended.

An exception in the experts' forward pass cancels the dispatch at once.

## What that left

If a process raises before the first MoE layer and skips its batch, the iterations shift, or with a collective each later pass times out. It makes the same calls as one that repeats its call, which must pair with the others' waiting pass.

An exception in the caller's own code omits a call that no hook sees, so the process's calls are those of a late one (CN67). With a collective between retries each times out, and if it precedes the iteration's first pass and all skip the batch, the iterations shift. PEFT calls the model without its hooks, so its head counts as the caller's code.

With several forward passes for each backward pass and no collective, an exception after a pass's last MoE layer shows only at the others' backward pass. A second exception before then can shift the iterations, since the others see one failure for both. With a collective, each later pass times out.

If a process raises before its first dispatch in the pass that reports a `JOIN` to the others, its next pass raises that too. A collective between retries then leaves it one call behind. Hiding the `JOIN` instead would let it miss the others' restart.

## Failed attempts

A process took an empty step for each pass that had raised before its first dispatch, and repeated a first dispatch after one `TIMEOUT` if its head had raised within an iteration.
Both broke programs that work in version 0.3.0, in two successive forms, and were undone (CN89).

Excusing one timeout for each pass that had raised before its first step shifted the iterations if that process retried at once while another was late. Excusing only a timeout that names the process would shift them if all had raised and one was late.

Repeating a dispatch that had failed early with `TIMEOUT` twice in a row shifted the iterations of a process that was merely late (CN67).

Rejecting a step after each exception was not built. If a process raises in the model's head and the others then skip their backward pass, the rejection would fail their next pass.

A count of the model's calls in the label was not built. The counts differ for good after an exception between two passes, so each failure would have to reset them.

## Its cost

The nodes' message `UnnoticedCall` has one more field. With a collective between the attempts, the others wait for one `timeout`. An exception in the experts' backward pass fails the next pass too, on all processes.

## Fix

The [design](../moving-experts.md) replaces the above. `run_iteration(index)` commits an iteration on all processes or on none. Outside of it, an exception in the model rejects the others' next step, and all later passes raise, so none can shift.

A batch that one process skips outside of an iteration, without calling the model, still shifts its later batches: it makes the calls of a late process. The others' last pass then raises, unless all have skipped equally many.

## Test

`test_iterations_commit_on_all_processes_or_on_none` and `test_exception_outside_of_an_iteration_fails_later_passes_on_all` and `test_batch_that_one_process_skips_outside_of_an_iteration_raises_at_the_end` in `tests/pytorch/test_python_torch_pass_pairing.py`.
