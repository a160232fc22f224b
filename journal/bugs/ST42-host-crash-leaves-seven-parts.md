# ST42: the crash of a host leaves seven or more parts, or that of a rack three equal ones

## Found by

The exhaustive search of `RandomGraphTest`, on further seeds. The fix of ST44 widened it for racks.

## Symptom

A part without a copy may continue, and results are unreachable until the host or rack returns:

- A host with two machines, which have seven leaves on other hosts, crashes.
- Six or more hosts of a ring alternate between two racks, and one rack crashes.

## Cause

`ListPartsAfterGroupCrashes` considers the six largest parts of a host's or rack's crash, and only two if seven or more have the largest size.
It ignores a rack's crash if three or more parts have the largest size.

## Fix

A fetch or a repair now [reads from non-members](../reads-from-non-members.md), so the part that continues needs no copy.

## Failed attempts

Removing the limit was rejected unbuilt. The number of unions is exponential, and with hosts that alternate on a torus, each machine would store each result.
A copy in each of up to six equal parts of a rack's crash caused ST44.

## Test

`test_crash_of_a_host_beside_a_link_that_is_held_down_cuts_off_no_result[8]` and
`test_crash_of_a_rack_that_leaves_three_equal_parts_cuts_off_no_result` run on real processes. `PartitionFetchTest` crashes each machine, host and rack of both layouts in the simulator.
