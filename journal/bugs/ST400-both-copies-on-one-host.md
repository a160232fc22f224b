# ST400: a step is acknowledged with both copies on one of two hosts

## Found by

A review of the design, and then a script with real processes.

## Symptom

One of two hosts stalled for 2 s and was evicted. A step was acknowledged meanwhile, and the loss of the other host's disks lost it.

## Cause

The required racks and hosts came from the current members, so a false suspicion lowered the durability.

## Fix

The root commits nothing while the undrained members are in one rack or on one host, and the undrained machines are in several (`DescribeMissingFailureDomain`). A finished step waits 10 s, or until its timeout, and then fails with
`TOO_FEW_MACHINES` and the remedy. `down --if-safe` uses the same function. The rule is at the root and not in `HolderPolicy`, because repairs must still make a second copy on the remaining host.

## Cost

A cluster of two hosts or two racks commits nothing after the loss of one, until that returns or is drained. Non-durable jobs go on.

## Test

`tests/storage/test_missing_failure_domain.py`. The simulator checks each commit for it.
