# ST41 (open): a crash before the additional copy cuts off a result

## Found by

Review and independent testing of the fix of ST40.

## Symptom

Machine 0 has four leaves, and three links between them are out. It crashes directly after an acknowledgement, and results of that step are unreachable until it returns.

Where each result needs such a copy, load also affects the operator's commands. With one looping client:

| Cluster | `status --check` fails | `drain` | `down --if-safe` without a drain |
|---|---|---|---|
| `4x4x4`, four of eight hosts stopped | 18-20 of 20 times | A host: 0.2 and 0.3 s. One machine: 10.5 s, and a timeout after 30 s (then 0.1 s without load) | 0.9 and 2.8 s |

## Cause

No two holders cover all parts that may continue. A step waits for `--copies` holders, and a repair adds the others afterwards.
Until then, the result counts as under-replicated. `drain` and `down --if-safe` wait for a moment without such a result, which is rare under load.
The latter refuses after 10 s.

In 3 of 96,000 graphs of `RandomGraphTest`, each with hosts and an absent machine, a repair was needed although the exhaustive search found two sufficient holders.
The probable cause is that the policy also covers parts that continue only if a returning machine lacks some of its links.

## Fix

None. A larger `--copies` avoids it if that many holders can cover the parts. `drain` finishes once the clients pause.

## Failed attempts

Letting the step wait for the additional copies was rejected unbuilt: the router plans at most three backup paths, and the parts can need more.
So was omitting these repairs from the count that `drain` awaits: the drained machine may have the only copy of a part.

Six hosts in the racks 1, 2, 3, 1, 2, 3 also need such repairs without a fault, since `CountDisjointParts` is only a lower bound. `drain` took 4-11 s there.

## Test

`test_crash_beside_three_links_that_are_down_cuts_off_no_result[False]` is an expected failure. No test shows the timeout of `drain`.
