# NW33: `up` on a running cluster does not end link faults

## Found by

Independent testing of the pages and reports.

## Symptom

A slowed or cut link stayed so after `up`, although the reference says that `up` ends both faults.

## Cause

`up` deleted the faults' files only on a stopped host.

## Fix

It deletes those of all local machines, and tells the running ones to reload them.

## Cost

None.

## Test

`test_up_on_a_running_cluster_ends_link_faults`.
