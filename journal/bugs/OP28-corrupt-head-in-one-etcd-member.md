# OP28: a flipped bit in one etcd member's head loses steps

## Found by

Independent testing of the core.

## Symptom

A root took the corrupt value as its condition, so its steps were recorded on that member only. As a follower, the member gave an old log, and each candidate exited.

## Cause

etcd's database has no checksums, and each member evaluates a comparison on its own copy.

## Fix

`EtcdClient` appends a hash of the key and content, and a constant, to each value. Each transaction also reads the head, which stays corrupt on a member that has diverged. An answer with a corrupt value counts as none, and the client avoids that member for 60 s. The status calls the member unhealthy, and says what to delete. Values of earlier releases have no checksum and stay readable. etcd's own initial check was not used, since it also stops a healthy member that starts beside a corrupt one.

That left a flipped bit in a value of an earlier release, or in a key, which makes it absent or gives it its previous value. A node then exited, a recorded outcome was reported as expired,
or a new state directory missed the retention setting. So a read now needs the same answer from two members, and a starting member
compares its hash with another's. The status names the member that differs, and the command that repairs it. See [the design](../etcd-corruption.md).

Each query of a read also returns the marks of corrupt members. A member that has its own mark gets no vote, so the one other member that answers suffices, and the receiver of its snapshot cannot outvote the third with it.

## Cost

16 bytes a value, one more read in each transaction, and three requests for each read. While an unmarked member with a corrupt key and one other are the only two, no root can take over: nothing says which is right. Beside a marked member and a paused one, a read waits 3 s for the latter.

## Test

`tests/etcd/test_etcd_corruption.py`, `ReadQuorumTest`, `ReadQuorumRandomTest` and `ValueChecksumTest`.
