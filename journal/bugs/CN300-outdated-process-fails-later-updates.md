# CN300: a process that has missed an update fails all later ones

## Found by

Independent testing of `update_experts`. No release has this bug.

## Symptom

With replicas, an update commits without a process whose machine is absent. Once that machine had returned, every update failed in all processes until an operator ended that one.

## Cause

An update begins with a comparison of the versions, which fails on all ranks alike, and did not say which side was outdated.

## Fix

A version counts its updates. After a failed comparison, one more step finds the highest count. A process below it disconnects and raises, and the others enter the same update again, as they do after a process's exit.

## Failed attempts

The first version ordered by the update's step number. A version that is loaded on a new cluster has a higher number than its successors, so the current processes would have left.

It also failed 3 of 54 test runs on a loaded host. If the others entered first, the returned process got their `JOIN` failure before its own entry, and raised. It now repeats the entry, as they do.

Catching up from the `version_directory` was rejected unbuilt. The missed block may also have changed the other weights, and the process would then run a mixture of two models without an error.

## Cost

The process still needs a restart. If updates restore an earlier version while a process is absent, or the initial one before its restart, its count is too low. It then also leaves, with the same error, when another process misses an update.

## Test

`test_process_that_missed_an_update_serves_no_term_and_fails_no_later_one` in `tests/pytorch/test_python_torch_weight_versions.py`.
