# OP150: a member that missed a recovery skips to the same numbers

## Found by

Independent testing of the manual's procedures.

## Symptom

Host c was down with its data while `recover` ran on host a, which then acknowledged step 1,000,000,000,000. After the loss of the members of a and b, `recover` on c chose that step again, and the same epochs.
The machine of c decided it a second time, and those of a and b stopped with "etcd was restored from an old disk".

## Cause

The next numbers depended only on the survivor's log, and the first recovery cannot write to a member that is down.

## Fix

No function of the survivor's data can order the two recoveries: its disk is the same whether it is the first or the second. So steps, jobs, epochs and positions also have a minimum
that grows with the wall clock, as the generations of host records do: 256,000 steps and one epoch a second since 2025. The gap still applies, so a clock that is behind is no worse than before.

| Rejected | Reason |
|---|---|
| Ask the machines for their checkpoints | The disaster may have taken those that served after the first recovery |
| A range for each member's index | The numbers differ, but can decrease, which stops the nodes |
| The clock without the gap | A wrong clock would repeat numbers in a first recovery |

## What remains

The gap exceeds the clock's minimum for up to four months after a recovery. If a second one follows in that time, a third from a member that missed the second can repeat its numbers.
The manual says to repeat `recover` then.

## Cost

The first step after a recovery is no round number. `recover` refuses a clock past 2120, where epochs would overflow.

## Test

`test_member_that_missed_a_recovery_reuses_no_step_number` in `tests/etcd/test_etcd_recovery.py`.
