# ST70: a member's stalled disk hides the copy of a non-member

## Found by

An independent history check on real processes, with four hosts: one machine's links were cut while the disks of another host were stalled.

## Symptom

A fetch through any member timed out after 20 s, although the cut-off machine ran and had the other copy. No data was lost.

## Cause

A fetch searched the non-members only once no member's copy was left. A holder whose read had timed out was retried instead, with a doubled timeout and at last with none.

## Fix

The fetch searches the non-members once before it retries a slow holder. While a non-member is paused, that delays the retry by the 3 s of its handshake.

## Test

`DirectReadTest.FetchesFromANonMemberWhileTheOtherHoldersDiskIsStalled`.
