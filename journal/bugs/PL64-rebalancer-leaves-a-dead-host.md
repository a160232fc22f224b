# PL64: the rebalancer does not replace a parallelized model's process that died with its machine (open)

## Found by

Independent testing of the fix of PL56.

## Symptom

A host died under `--rebalance-slots`. The tokens of its process stayed refused until `place --exclude-dead --apply`, although no weight had changed.
Version 0.3.0 repaired that in 1 s, and its manual promised that refusals end by themselves.

## Cause

Since PL56, the rebalancer replaces a process only if its machine has recorded its exit. Otherwise the process may be alive, with overwritten experts.

## Why it is open

The repair and the right answer [cannot both be guaranteed](../moving-experts.md#what-no-fix-can-reach), and a refusal is the lesser fault.

Exempting a process that has never accessed its parameters was considered, and not built. Its first access can come during the outage.
That access would have to block or raise, even one that only saves the model, or else PL56's wrong answer would return.

## Test

`test_rebalancer_replaces_an_unmodified_process_that_dies_with_its_machine` in `tests/test_python_torch_absent_owners.py`, an expected failure.
