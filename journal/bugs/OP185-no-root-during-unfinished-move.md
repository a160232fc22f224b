# OP185: no root takes over during an unfinished move of an etcd member

## Found by

`test_old_member_serves_until_its_successor_has_joined` failed in about one run of 20 on a loaded host.

## Symptom

After `move-etcd --prepare-only` and the failure of another member, etcd had a quorum, but no machine could become the root. The cluster did not serve until that member returned.

## Cause

A new root [reads from two members](../etcd-corruption.md). The deployment already had the successor's address, so only one member was reachable.
The test usually passed because its root kept writing through that one; it failed if the election took over 3 s, and the root resigned.

## Fix

A read that has one answer already asks that member for etcd's list. The client keeps the listed addresses, and alternates between those and the deployment's while it cannot connect.

I rejected keeping each member's previous address in the deployment. After `recover`, that address may belong to a member of the abandoned etcd cluster.

## Test

`test_new_root_reads_from_the_old_member_of_an_unfinished_move` in `tests/etcd/test_etcd_moves.py` forces the takeover.
