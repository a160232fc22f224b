# CN141: a late process's update pairs with the others' next one

## Found by

A loop of updates that skips a failed one, with one process later than `timeout`. Never released.

## Symptom

Rank 0's first update timed out. Its second one committed together with rank 1's first, and so on. Each version mixed the weights of two updates, and the logits were off by 32% to 39% with no error.

## Cause

Every update was iteration 0 of the common job. The manifest compares only replicas, so without those any two writes are a valid version.

## Fix

The iteration's index counts the process's updates, including failed ones. A process that is behind raises once for each update that it has missed.

A restarted process has no count, and takes that of the others in its first update. It knows itself by the status: the job has had a client of its rank.
A first process that connects after a step has timed out looks the same, but the others begin without it only if they have all its experts, and then the replicas are compared.

| Rejected | Why |
|---|---|
| Every process that is behind takes the others' count after one error | After two missed updates, its second one pairs with their third |
| Every process takes the others' count in its first update | That is the case above |
| Only an `index` argument | The default would stay wrong |

## Cost

One more read of the status in `parallelize`. A process that has omitted a call looks like a late one, so it stays behind. With a barrier between the updates, all later ones failed.
`update_experts(index)` therefore sets the count.

## Test

`test_late_process_does_not_pair_its_update_with_a_later_one` and `test_restarted_process_takes_part_in_the_next_update` in `tests/pytorch/test_python_torch_weight_versions.py`.
