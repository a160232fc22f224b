# OP30: a flipped bit in one etcd member's archive gives another step's outcome

## Found by

Independent testing of the core.

## Symptom

`get_outcome` resolved a ticket to the next step, whose rows `fetch` then returned.

## Cause

The archive had no checksums, and one member answers a read.

## Fix

The checksums of OP28 cover every value of the log.

## Cost

See OP28.

## Test

`test_old_outcome_comes_from_a_member_with_an_intact_archive` in `tests/etcd/test_etcd_corruption.py`.
