# OP28: a flipped bit in an etcd member's database loses steps or stops takeovers

## Found by

Independent testing of the core, and then a review of the first fixes.

## Symptom

A root took a corrupt value as its condition, so its steps were recorded on that member only. With checksums and two answers for each read, two cases remained. A member with a corrupt key and one other could not
agree while the third was down, so no root took over. And two members with the same corrupt key, as after a snapshot, outvoted the third.

## Cause

etcd's database has no checksums, and a corrupt key looks absent or has its previous value. Reads counted votes, and did not look for the evidence.

## Fix

Each value has a checksum of its key and content, and a read needs the same answer from two members. The corrupt key still exists under another name, so each read also fetches the keys outside Hulmesh's directories.
A member with a wrong checksum there has no vote, whatever the majority says. A member verifies its whole database at its start and after each snapshot, and marks itself. The answer to a write is no longer a sole vote, since it has no such evidence.
`recover` deletes corrupt entries, which all members would otherwise inherit. See [the design](../etcd-corruption.md).

A key whose *number* is corrupt stays in its directory, and only the member's own scan finds it. Until that ended on one of two members that shared it, they reported an old outcome as expired.
But the log says which chunks of the archive exist. So a lookup that misses one of those now repeats its read, and lets other lookups go first.

## What remains

Corruption that leaves no wrong checksum, such as of a page header or of a value from before 0.4.0, still needs the third member, and no root takes over without it.
Two members that differ, each with valid checksums, are the same evidence whichever of them is corrupt. The higher head is no safe choice, since a member whose conditions read a corrupt key applies writes that the others reject.
`test_node_waits_for_third_member_while_two_differ` shows that the node waits.

This is a failure of two members, for which the guarantees promise no commit. One corrupt member among n is outvoted only if the answers of n - 1 members have an intact majority, which takes n = 4. A corrupt page header can show an earlier version of the whole tree, with valid checksums.
Let two members have the heads H1 and a later H2. Either the first has fallen back to H1, or the second has applied a write that its corrupt condition accepted. Both databases are the same in the two cases, and the Raft log that would decide it is compacted.
Requiring a checksum on each head of the current format would pass the expected failure, which zeroes one, but leave the rest. It was not built.

## Cost

16 bytes a value, three requests for each read with 13 small ranges each, and one scan at a member's start. Beside a corrupt member and a paused one, a read waits 3 s for the latter.

## Test

`test_root_takes_over_while_the_third_member_is_down`, `test_two_members_with_the_same_corrupt_key_do_not_outvote_the_third` and `test_recovery_passes_no_corrupt_key_to_the_new_members` in `tests/etcd/test_etcd_corruption.py`, and `ReadQuorumTest`.

`DecisionLogTest.MissingKeyOfARetainedOutcomeIsNoProofOfItsExpiry` covers the corrupt number. `tests/etcd/test_open_etcd_bugs.py` has an expected failure for what remains.
