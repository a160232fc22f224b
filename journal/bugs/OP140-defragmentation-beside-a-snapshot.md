# OP140: a defragmentation replaces the database that a snapshot has installed

## Found by

A review of etcd's changelog, and then `experiments/etcd_defragmentation.py`, which runs etcd without Hulmesh.

## Symptom

The member serves from a deleted file. At its next start it panics with `failed to recover v3 backend from snapshot`.

## Cause

At the space quota, a node defragmented each running member. Before 3.4.38, etcd does not order that against the application of a snapshot.

## Fix

Members have no quota, and nothing defragments them. See [the design](../etcd-corruption.md#defragmentation).

## Cost

A database keeps its largest size until an operator shrinks it offline.

## Test

`tests/etcd/test_etcd_quota.py`.
