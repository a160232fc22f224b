# ST407: a fetch needs 24 s to leave a stalled non-member

## Found by

A review of the documented limits, and then a script with real processes.

## Symptom

Both holders were cut off, and the one that answered first lost its large packets. A fetch with `timeout=8` failed, although the other was healthy.

## Cause

A direct download ended only after 10 s without a byte, and each of the client's earlier repetitions chose the same holder.

## Fix

If no row has arrived after 1 s, the node searches the other non-members, and moves to one that has a copy. The first stays a candidate, and each move doubles the timeout.

## Cost

A download that stalls after its first rows still waits for 10 s.

## Test

`DiskFaultTest.FetchLeavesANonMemberThatSendsNoRow`.
