# NW15: a healthy host far from the root reports a critical problem

## Found by

Independent testing of the inputs and limits.

## Symptom

Six links of 100 ms from the root, `status --check` reported `uncounted_results`, and `down --if-safe` refused.

## Cause

After 800 ms a machine answered from its own replica, which has no result counts. The client asked another machine after 1 s.

## Fix

The request says how long to wait for the root: three quarters of the caller's timeout, from 0.8 to 10 s. The client waits as long. A machine that suspects a member still answers at once.

## Cost

One field in the client protocol. If the root or the asked machine stalls, the answer comes that much later.

## Test

`test_host_far_from_the_root_reports_no_problem` and `StatusServiceTest.EachRequestWaitsForRootUntilItsOwnTimeout`.
