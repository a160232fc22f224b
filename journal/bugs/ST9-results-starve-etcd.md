# ST9: results leave etcd too little space

## Found by

Independent testing of the storage.

## Symptom

With results at their limit, small steps made etcd outgrow the headroom. All members exited, nothing could be released, and `up` failed.

## Cause

Results left at most 512 MiB for everything else, while three members need several times that. A member on a full disk also cannot start, since it
allocates its next log file first.

## Fix

Members keep two log files instead of five. Results leave each member on their file system the space to grow to 512 MiB, or by a quarter beyond that,
and `up` demands this space for a new cluster. Each member has a start reserve of 80 MiB. While the growth no longer fits, the root records at most
128 KiB of outcomes a second.

The original case, with 1 GiB, is now refused by `up`. On ext4 with 2,400 MiB free, results stopped at 1,685 MiB free; after 700,000 further small
steps, 938 MiB were free and all three members were healthy (real processes, one run).

## Failed attempts

A fixed reserve alone: outcomes stay for 10 minutes at any step rate, so no size suffices.

At first `up` did not count the start reserves and the headroom. Independent testing found that it accepted 1,800 MiB, in which no result fits.

## Cost

A host with three members needs about 2 GiB before any result, also in an existing cluster. With less, steps that store rows fail, and the others are
limited to about 1,200 a second.

## Test

`test_results_leave_etcd_its_space_and_a_full_disk_starts` in `tests/network/test_node_resources.py`, `DiskBudgetTest`,
`DiskFaultTest.RootKnowsWhileEtcdIsShortOfSpaceBesideAnyMember` and `DecisionLogTest.LowersTheRateOfOutcomesWhileEtcdIsShortOfSpace`.
