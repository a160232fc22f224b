# OP1040: `down --remove` on a copy of a state directory destroys the live cluster

## Found by

Independent testing of the operator's tools, on real processes.

## Symptom

`machines` and `etcd` were symbolic links to other disks. The removal of a backup from `cp -a` killed the live cluster's processes, and deleted its results and members.

## Cause

Since [OP553](OP553-removal-deletes-only-link.md), the removal follows links. Nothing said which state directory uses the data behind one.

## Fix

A starting node or member writes a reference, with the path of the link, into the target of each link above its data. The removal first deletes its own references, and only unlinks a link to whose target another referenced link still leads.

A single owner was rejected: a copy that has been started once, as a test of the backup, would take the data from the original.

## What remains

A link has no reference until a process has started with it, on this version. A plain `down` on the copy still stops the processes whose pid files are behind the links.
If both directories have run, `down --remove` stops no such process, even its own; run `down` first.

## Cost

Three `lstat` calls at the start of a process, and one file for each link.

## Test

`test_data_behind_a_link_stays_until_its_last_state_directory_is_removed` in `tests/operations/test_launch_guard.py`.
