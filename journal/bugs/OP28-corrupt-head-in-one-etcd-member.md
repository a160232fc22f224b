# OP28: a flipped bit in one etcd member's head loses steps

## Found by

Independent testing of the core.

## Symptom

A root took the corrupt value as its condition, so its steps were recorded on that member only. As a follower, the member gave an old log, and each candidate exited.

## Cause

etcd's database has no checksums, and each member evaluates a comparison on its own copy.

## Fix

`EtcdClient` appends a hash of the key and content, and a constant, to each value. Each transaction also reads the head, which stays corrupt on a member that has diverged. An answer with a corrupt value counts as none, and the client avoids that member for 60 s. The status calls the member unhealthy, and says what to delete. Values of earlier releases have no checksum and stay readable. etcd's own initial check was not used, since it also stops a healthy member that starts beside a corrupt one.

## Cost

16 bytes a value, and one more read in each transaction. A flipped bit in a key, or in a value of an earlier release, is still not detected.

## Test

`test_steps_survive_a_leader_with_a_corrupt_head` in `tests/etcd/test_etcd_corruption.py`, and `ValueChecksumTest`.
The expected failure `test_steps_survive_a_leader_with_a_corrupt_key` in `tests/etcd/test_etcd_corruption.py` shows what remains.
