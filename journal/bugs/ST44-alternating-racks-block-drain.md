# ST44: alternating racks cause eight copies and block `drain`

## Found by

Independent testing of the fix of ST40, which had caused it.

## Symptom

On `2x2x8`, eight hosts alternated between two racks. Without any fault, each result had eight copies. Under load, `status --check` failed,
`drain` timed out and `down --if-safe` refused. On `8x8x8` with `--copies 4`, the median step took 424 to 969 ms instead of 56 ms.

## Cause

The crash of either rack leaves four equal parts, and each had to have a copy. So each result needed repairs, and the count of pending repairs was almost never 0.
`CompleteHolders` also searched for holders that cover all parts, which takes time exponential in `--copies` if none exist.

## Fix

The policy ignores a rack's crash that leaves three or more largest parts. One call of `SelectHolder` ends its search after 256 failed attempts, and additional copies cover the remaining parts.

Four hosts in alternating racks still needed four copies, so no rack's crash is covered if their parts include more than `--copies` disjoint ones.
`test_drain_under_load_finishes_on_four_hosts_in_alternating_racks` shows that case.

## Cost

After such a crash, results can be unreachable until the rack returns (ST42). ST41 fixes the other layouts in which each result needed a repair.

## Test

`RackHoldersTest.BackupOnEightHostsInAlternatingRacksNeedsNoRepair`. `PartCoverageTest.SearchWithoutASolutionEndsAndAdditionalHoldersCoverAllParts` does not end without the limit of the search.

## Superseded

A fetch now reads from live non-members, so holders no longer depend on the graph. This fix is deleted, with the tests of its mechanism ([ST47](ST47-additional-copies-exceed-the-disk-bound.md)).
