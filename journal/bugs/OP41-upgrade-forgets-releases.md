# OP41: a released result can be fetched again after the upgrade from format 1

## Found by

Independent testing of the operator's tools.

## Symptom

A step was released while one of its holders was down. After the upgrade, a fetch returned that holder's copy.

## Cause

Format 1 has releases only in each machine's `retention` files, and a machine learned those that it had missed when it rejoined. The upgrade turned them
into receipts of the importing machine's own rank, which expire no recent or unclaimed result of another rank.

## Fix

Each machine has the root record its releases in the decision log, and removes the files only afterwards. Until then a release may be known to one member
alone, so a fetch of a step of format 1 first asks all members.

## Cost

Such a fetch waits for all members. `LogReleaseRequest` carries a set of steps. A cluster that an earlier version has upgraded has lost those releases.

## Test

`test_release_of_format_1_outlasts_the_data_directories`, and with a build of version 0.1.0 `test_result_stays_released_after_the_upgrade_from_format_1`.
