# PL4: `drain` reports safe while an open dispatch has tokens on the machines

## Found by

independent testing of placement changes

## Symptom

`drain` exited with 0 between a `dispatch` and its `combine`. When the machine stopped, that step's tokens were refused.

## Cause

`drain` waited for the Switch, and not for the Retire. After an epoch, a two-call source also reported the new placement although its tokens
kept their hosts.

## Fix

The status has `required_hosts`, the machines with experts in the current, prepared or retiring placement, and `drain` waits until it has
none of its machines. Waiting for a moment without any change would starve beside a busy rebalancer.

## Cost

`drain` waits for open handles.

## Test

`test_drain_waits_for_an_open_dispatch_across_an_epoch`.
