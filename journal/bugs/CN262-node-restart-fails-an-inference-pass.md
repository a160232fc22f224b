# CN262: a restart of its own node fails a parallelized model's inference pass

## Found by

A trial of `transformers serve`, whose batching thread ended at the exception.

## Symptom

The pass raised `StepFailed` with `ABANDONED`, although the node returned within the timeout.

## Cause

A serving process is a job of one rank, so its steps in flight are lost with its node. Nothing repeated them.

## Fix

A pass that is not collective repeats a layer after `ABANDONED` or `RankLost`, until its timeout. Its end ignores those failures of steps whose outputs it already has, since early outputs are final.
Other failures still raise. `durable=False` would save the commits too, but would take `fetch` and the step history from `parallelism.client`.

## Test

`tests/pytorch/test_python_torch_node_restart.py` restarts the node from within an expert.
