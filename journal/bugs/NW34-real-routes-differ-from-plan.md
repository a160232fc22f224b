# NW34: a test of real routes against the plan fails on a loaded host

## Found by

Repeated runs of the test suite.

## Symptom

`test_report_is_consistent_with_kernel_link_rate_and_planner[on]` failed in 2 of 9 runs beside other suites, with a load ratio of 1.02 against the
plan's 0.90.

## Cause

The test was wrong. Adaptive routes depend on when the prices arrive, and nothing promises that they equal the plan. On one shared core, the first
step without compression had 1.35 against 1.06; the next two had 1.11 and 1.09. That first step is NW11.

## Fix

The test is split by what each part can prove, and its limit on the busiest link returns from 10% to 3%. Real processes must match the plan under
`static_tree`, whose routes do not depend on timing; on one shared core they were within 1.2%. Adaptive routing must match it in `simulate`, and keep
a median of 1.2 on real processes, whose bytes and tree sizes stay within 3% of the plan over the run. In 18 runs on an overloaded host, those
differed by at most 2%, and the busiest link of a step by up to 42%.

## Cost

Two more short runs in the tests.

## Test

The same test, with both policies.
