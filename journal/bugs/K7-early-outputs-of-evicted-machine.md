# K7: an evicted machine gives early outputs of the earlier model

This is no bug.

## Found by

Review of the history. An independent review checked the argument.

## Symptom

A machine is paused with calls in flight, and is evicted. Its job restarts with another model, and commits those calls without it. When the machine
resumes, `get_outputs` returns rows of the earlier model.

## Cause

The node passes on its worker's replies before it has read its eviction from the log.

## Proof that no fix exists

Each row is the exact sum for the model with which its call began. None of them is acknowledged: the step has failed, or has the rank in `lost_ranks`, so
`result()[rank]` and `synchronize` raise.

Move the pause to just after the node's last check, or pause the client just before `get_outputs` returns. The caller then gets the same rows after the
same commits, whatever was checked. Only waiting for the outcome excludes this, and that is `result`. A lease or a read from etcd would only shorten the
interval, and would stop early outputs while etcd is unavailable.

## Cost

A program must call `synchronize` before it acts on early outputs irrevocably.

## Test

`test_early_outputs_of_an_evicted_rank_have_one_model_and_never_commit` in `tests/client/test_python_model_identity.py`.
The expected failure `test_evicted_rank_gets_no_early_outputs_of_a_replaced_model` in `tests/client/test_python_model_identity.py` shows this limit.
