# ST37: one crash cuts off all copies while a link is held down

## Found by

Independent testing of the fix of ST35, which had caused it.

## Symptom

Machine 0 had the branches 1-3, 4-5 and 6-7, and a link joined the last two. That link failed twice, and was held down after its repair. After the crash
of machine 0, machines 4-7 continued, and 5 of 16 results were unreachable until it returned.

## Cause

The crash domains took a held-down link for absent, so the part 1-3 was the largest. A takeover uses such a link if nothing else connects its ends,
and also any link or machine that returns before it. This needs a machine whose crash leaves three parts of the epoch's graph.

## Fix

If links or machines outside the epoch could join other parts to a larger one, one copy is in the largest part, and one in the parts that all such unions share.
The largest part wins a tie with a union.

## Failed attempts

Two were rejected unbuilt. Ranking the sides by the epoch's links alone would let the smaller side evict the larger. Marking held-down links in the epoch would miss a link
that returns after the crash.

## Cost

While the link or machine is out, backups gather in those parts. With several links or machines out, the unions may share no part.
Two copies cannot cover all sides then: see ST40.

## Test

`test_crash_beside_a_link_that_is_held_down_cuts_off_no_result` and `RandomGraphTest.BackupSurvivesAnyCrashWhileOneLinkOrMachineIsOut`.

## Superseded

A fetch now reads from live non-members, so holders no longer depend on the graph. This fix is deleted, with the tests of its mechanism ([ST47](ST47-additional-copies-exceed-the-disk-bound.md)).
