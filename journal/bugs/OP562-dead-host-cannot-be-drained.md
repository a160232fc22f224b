# OP562: the drain that a failed step advises is refused

## Found by

A test of the fix of ST400, with workers that have no `load_fn`.

## Symptom

After the crash of one of two hosts no step committed, and `drain` of that host reverted itself, since its experts could not move.

## Cause

The drain is the operator's consent to one host, but it required a new placement too.

## Fix

Dead machines stay drained if durable steps need that. The command still exits with 1, since their experts have no host.

## Cost

None.

## Test

`test_dead_host_stays_drained_although_its_experts_cannot_move` in `tests/storage/test_missing_failure_domain.py`.
