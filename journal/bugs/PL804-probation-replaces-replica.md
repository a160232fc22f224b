# PL804: a broken worker on probation replaces a replica that `--min-replicas` requires

## Found by

Independent testing of the fix of PL571, on real processes.

## Symptom

The rebalancer moved four experts to a broken worker, and dropped their second healthy replica. A healthy worker then exited, and 160 of 256 tokens were refused.

## Cause

`Rebalancer::RequestNextChange` keeps one host outside `failing_hosts`, and the redundancy counts the worker on probation.

## Fix

Open. Untried: keep `min_replicas` hosts outside `failing_hosts`. With PL803, this suggests that a worker on probation should count as a host nowhere.

## Cost

None.

## Test

None in the suite.
