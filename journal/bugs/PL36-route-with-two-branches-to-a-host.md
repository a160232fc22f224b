# PL36: a two-call token is refused if its route reaches a host on two branches

## Found by

the simulator, in about one of 700 seeds

## Symptom

With the policies `ecmp` and `dimension_order`, two-call steps refused tokens of healthy experts, without any fault.

## Cause

The first fix of PL30 took an arrival that lacked a known slot of its token for an old attempt. These policies can bring one attempt to a
host on several branches, each with its own slots.

## Fix

The host answers any arrival for the slots that it has, and divides a request's terms if needed. The source, and no longer the host, keeps a
moved slot out of a term for a whole row: it never returns to a host that was lost, and moves no rejected slot while an older attempt could
still deliver it.

## Cost

None.

## Test

`AnswersEachBranchOfARouteThatArrivesTwice`, `DividesTheTermsOfARequestAmongBranchesWithSomeOfItsSlots` and
`GivesOneTermForAllSlotsToOnlyOneBranch`.
