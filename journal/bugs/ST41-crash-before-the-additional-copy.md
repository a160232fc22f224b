# ST41: a crash before the additional copy cuts off a result

## Found by

Review and independent testing of the fix of ST40.

## Symptom

Machine 0 had four leaves, and three links between them were out. It crashed directly after an acknowledgement, and results of that step were unreachable until it returned.

Under load, `status --check` failed 18 to 20 times of 20 on `4x4x4` with four of eight hosts stopped, and on six hosts in the racks 1, 2, 3, 1, 2, 3.
`drain` took 4 to 11 s or timed out, and `down --if-safe` could refuse.

## Cause

No two holders covered all parts that may continue. A step waited for `--copies` holders, and a repair added the others afterwards.
Until then, the result counted as under-replicated. `drain` and `down --if-safe` wait for a moment without such a result, which was rare under load.

## Fix

A fetch or a repair now [reads from non-members](../reads-from-non-members.md), so the part that continues needs no copy.

## First fix

`BackupSource` adds a holder in each part that lacks one, and the step waits for it. The router plans paths to the first `--copies` holders;
the others get their rows as a replacement holder does. A holder with a full or slow disk is replaced within its part.
The counts and the commands are unchanged. On both clusters, `status --check` now passes 20 times of 20, and `drain` takes under 1 s.

A step still does not wait for a part whose disks are all full or slow. Its results count as under-replicated until a repair succeeds.

## Failed attempts

Omitting these repairs from the count that `drain` awaits was rejected unbuilt: the drained machine may have the only copy of a part.
So was an exact `CountDisjointParts`: three interleaved racks would need only two copies, but a rack's crash could cut off both.

## Cost

On such layouts, a step waits for more disks, and the additional copies travel with its traffic instead of at a repair's priority.

## Test

`DirectReadTest.FetchesAResultThatNoMemberCanStore` has a part whose disks are all full. On real processes,
`test_crash_beside_three_links_that_are_down_cuts_off_no_result` has the sparse graph, `test_operator_commands_pass_under_load_on_three_interleaved_racks` the commands,
and `tests/storage/test_non_member_fetch.py` members without any copy.
