# U27: tests of recorded timeouts assume a fast etcd

## Found by

The test suite at a load of 240 on 32 cores: two tests got `OutcomeUnknown` in place of `StepFailed`.

## Cause

The root fails a call at four fifths of its timeout, and must write that to etcd within the last fifth, or 2 s. With timeouts of 2 to 5 s, nine tests asserted a write within 0.4 to 1 s, which is a speed.
`OutcomeUnknown` is the documented answer otherwise, so the system was right.

## Fix

Those tests use a timeout of 10 s, which gives the largest margin, and keep their assertions. Accepting `OutcomeUnknown` was rejected: such a test passes if the failure is never recorded.
`test_timeout_names_a_distant_late_rank` and `test_steps_fail_until_the_dead_domain_is_drained` keep their short timeouts, which are their subject.

## Cost

About a minute of waiting, over all test processes.
