# CN63: training never resumes if the processes wait for each other between retries (partly open)

## Found by

Review of the connectors' code.

## Symptom

One process raised in a pass, as for lack of memory. With a collective between the attempts, each later attempt ended in `TIMEOUT`. Without one, that process saw two failed passes where the others saw one.

## Cause

That process had made one call fewer. Its next pass failed at once with the step that it had missed, and it waited in the collective while the others' next step timed out. The same followed a timeout in which only some processes had got their outputs.

## Fix

The first dispatch of a pass has a label of its own, and a `TIMEOUT` or `REJECTED` failure now carries the label of one of its step's calls, as a `MISMATCH` did. A first dispatch that fails with a label from within a pass has met the others' previous pass, and is repeated. A late process meets only first dispatches, so it sees every failure.

With several forward passes for each backward pass, two processes that are one pass apart would alternately repeat and raise for good. So a `MISMATCH` is raised if the process has run some, but fewer, passes than before its previous backward pass.

An exception in the experts' forward pass cancels the dispatch at once.

## What remains

A process that misses the first step of a pass still stays one call behind, since its calls are those of a late process. That follows an exception before the first MoE layer, or one after the last if a further forward pass precedes the backward pass.

With `lockstep`, evaluation passes count as passes of the next iteration. An exception after the last MoE layer in the iteration after that one, without a collective, still fails two passes on that process and one on the others.

## Failed attempts

Excusing one timeout for each pass that had raised before its first step shifted the iterations if that process retried at once while another was late. Excusing only a timeout that names the process would shift them if all had raised and one was late.

Repeating a dispatch that had failed early with `TIMEOUT` twice in a row shifted the iterations of a process that was merely late (CN67).

Rejecting a step after each exception was not built. If a process raises in the model's head and the others then skip their backward pass, the rejection would fail their next pass.

## Cost

The nodes' message `UnnoticedCall` has one more field. With a collective between the attempts, the others wait for one `timeout`. An exception in the experts' backward pass fails the next pass too, on all processes.

## Test

`test_exception_of_one_process_fails_one_pass_on_all` and `test_timeout_after_the_early_outputs_of_one_process_fails_one_pass_on_all` in `tests/test_python_torch_pass_pairing.py`, and `test_rejection_and_its_consequence_have_the_labels_of_their_own_calls` in `tests/test_python_inputs.py`.
