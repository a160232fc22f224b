# NW2: the largest side has under half of the members

## Found by

Independent testing of the core.

## Symptom

After simultaneous crashes, or the crash of a machine that joined three branches, no step got an outcome, although etcd was healthy.

## Cause

A candidate needed half of the last epoch's members. That rule only avoids contention; safety comes from the compare-and-swap.

## Fix

A side without a quorum takes over after 2 to 10 s, a smaller one later, while etcd's latest epoch still lists its candidate's incarnation. A larger
live side has evicted it by then. The time counts from the first read with the present component, and again after a timeout of etcd, so the order of
the sides survives an outage.

## Failed attempts

Taking over once the log's head stands still was rejected unbuilt: an evicted minority would depose an idle majority repeatedly.

## Cost

A majority that is paused, or cannot reach etcd, while it is cut off from a minority for 10 s loses its ranks. Sides of nearly equal size can win in
either order. A minority of restarted machines still waits for others.

## Test

The four tests of minorities in `MembershipTest`. They replace `SmallerPartNeverContinues`, which demanded the hang.
