# OP1: an etcd member with a new disk votes under its old id

## Found by

Review of the history.

## Symptom

A host lost its disk, and started before the others. With a member that had lagged, it formed a quorum that lacked acknowledged steps, whose numbers were then used again.

## Cause

etcd derives all ids from the peer URLs and a token, which was constant. A new directory took the others' silence for a new cluster.

## Fix

The token is random. A host with all three members draws it. Otherwise a member of a new directory waits until one of these happens:

- The other two have a quorum. If both list its entry as unused, it takes that id from them. Otherwise it is removed and added under a new id.
- It pairs with another new member over its peer port, with mutual TLS. The lower one draws the token for its first caller. The caller syncs it and starts etcd. The lower one starts once the caller's etcd lists the id that the token gives it; until then it repeats its answer, and can still join another pair.

A member does not pair if its host has reached the cluster, or while a peer lists a member that has joined. Two members that had lost their disks while the third was down still could not tell that from a new cluster.
So they now pair only under `up --create`, and only while the third is new too; see [the decision](../explicit-creation.md).

## Failed attempts

At first, `up --no-wait` returned before the third member had joined. A host that was stopped at once thus counted as a second lost disk. `up` now waits up to 5 s for that if a peer runs.

## Cost

A member without data waits for both others. At creation, the third joins about a second after the first two.

## Test

`tests/etcd/test_etcd_identity.py`.
`test_two_new_members_reuse_no_step_number_while_the_survivor_is_down` runs the two lost disks with and without `--create`.
