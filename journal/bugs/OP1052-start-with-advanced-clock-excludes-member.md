# OP1052: a member that starts with a clock that is ahead has no valid certificate

## Found by

A review of the code, and then a test on real processes with libfaketime.

## Symptom

A host started with its clock two days ahead. Its etcd member stayed out after the clock's correction, until a restart.

## Cause

A member issues its own certificate at each start, which began one day before the clock.

## Fix

A certificate begins when its authority does.

## Cost

None.

## Test

`test_certificate_of_a_member_does_not_depend_on_the_clock_at_its_start` in `tests/etcd/test_etcd_identity.py` compares the two times.
