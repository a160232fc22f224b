# CN300: a process that has missed an update fails all later ones

## Found by

Independent testing of `update_experts`. Release 0.5.0 had only the case under "Failed attempts".

## Symptom

With replicas, an update commits without a process whose machine is absent. Once that machine had returned, every update failed in all processes until an operator ended that one.

## Cause

An update begins with a comparison of the versions, which fails on all ranks alike, and did not say which side was outdated.

## Fix

A version counts the updates [of its launch](CN1165-rolled-back-version-counts-as-latest.md), and an update begins with a comparison of the name and the count. After a mismatch, one step finds the highest count, and another a hash of the name that has it.
A process below that count adopts it, with the latest manifest, if it has that name. Otherwise it disconnects and raises. The others enter the same update again, as they do after a process's exit. Equal counts with different names raise in all processes.

## Failed attempts

Release 0.5.0 compared only the names. If updates restored an earlier version while a process was absent, its count stayed too low, and it was disconnected when another process missed an update.

The first version ordered by the update's step number. A version that is loaded on a new cluster has a higher number than its successors, so the current processes would have left.

It also failed 3 of 54 test runs on a loaded host. If the others entered first, the returned process got their `JOIN` failure before its own entry, and raised. It now repeats the entry, as they do.

Catching up from the `version_directory` was rejected unbuilt. The missed block may also have changed the other weights, and the process would then run a mixture of two models without an error.

## Cost

A process with a replaced version still needs a restart. A mismatch takes one more step than in 0.5.0.

## Test

`test_process_that_missed_an_update_serves_no_term_and_fails_no_later_one` and `test_process_whose_version_was_restored_in_its_absence_stays_current` in `tests/pytorch/test_python_torch_weight_versions.py`.
