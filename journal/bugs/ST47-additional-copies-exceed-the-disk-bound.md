# ST47: additional copies exceed the documented disk space

## Found by

An audit of the manual. The fixes of ST40 and ST41 caused it.

## Symptom

Five machines had `--copies 2`, and three links were down. Each result was on three machines, so a step needed 1.5 times the manual's
`copies * tokens * (2 * hidden + 41)` bytes. On a shared disk of the documented size for 8 retained steps, 6 steps committed, and the next 24 failed with `NO_CAPACITY`.
With all links, all 30 committed.

Each holder reserves the space of its copy, so no node stopped, and the committed results stayed readable. Where only an additional copy does not fit, the step commits
and its results count as under-replicated (ST41).

## Cause

Each part that may continue after one crash gets a copy, also beyond `--copies`. The formula counts only `--copies`.

## Fix

No choice of holders keeps the bound while only members serve a fetch: two copies cannot cover three disjoint parts. A fetch now also reads from live
non-members, so `--copies` holders in distinct failure domains suffice on any graph. Deleted with the additional copies: the search for articulation points
and for holders that cover each part, the repairs and counts for parts without a copy, and the preferred part's priority in a takeover.

A backup keeps exactly `--copies` confirmed holders, also if an overdue holder and its replacement both confirm. The
[replacement](../slow-disks.md) needs its own space until then.

The additional copies of version 0.4.0 are ordinary surplus copies: each is dropped after the remaining holders have read, verified and synced theirs.
On the graph above, with real processes, 0.4.0 stored 40 results in 120 copies. After the upgrade there were 80. All 40 were fetched before and after that,
and again after the center was killed and its data deleted.

## Test

`test_copies_on_a_sparse_graph_fit_a_disk_of_the_documented_size` in `tests/network/test_node_resources.py`.
`SplitGraphTest` counts the copies on six sparse layouts, and fetches through each single survivor after the loss of each failure domain.
`tests/storage/test_crash_domains.py` splits real clusters.
