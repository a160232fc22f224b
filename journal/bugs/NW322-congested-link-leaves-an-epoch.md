# NW322: a link behind a congested uplink sometimes leaves an epoch

## Found by

`test_congested_uplink_causes_no_epoch` failed in a full test run of the release, with three epochs. It had passed in the two runs before.

## Symptom

With many copies of the test at once, 3 of 76 runs had epochs. Commit 0c95d9e5 had them in 2 of 12. In the one log that was read, a link at 1% of its rate left the epoch and returned 2.6 s later. The step completed.

## Open

The test is right, and is unchanged. Which detector took the link out is not known. The guess is that one of the 18 connections gets nothing through for long enough to count as [stalled](NW51-congested-uplink-holds-links-down.md).
