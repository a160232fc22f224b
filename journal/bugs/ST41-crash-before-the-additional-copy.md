# ST41 (open): a crash before the additional copy cuts off a result

## Found by

Review of the fix of ST40.

## Symptom

Machine 0 has four leaves, and three links between them are out. It crashes directly after an acknowledgement, and results of that step are unreachable until it returns.

## Cause

No two holders cover all parts that may continue. A step waits for `--copies` holders, and a repair adds the others afterwards.
Until then, the result counts as under-replicated.

In 3 of 96,000 graphs of `RandomGraphTest`, each with hosts and an absent machine, a repair was needed although the exhaustive search found two sufficient holders.
The probable cause is that the policy also covers parts that continue only if a returning machine lacks some of its links.

## Fix

None. A larger `--copies` avoids it if that many holders can cover the parts.

## Failed attempts

Letting the step wait for the additional copies was rejected unbuilt: the router plans at most three backup paths, and the parts can need more.

## Test

`test_crash_beside_three_links_that_are_down_cuts_off_no_result[False]` is an expected failure.
