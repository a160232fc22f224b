# PL25: a blocked expert function times out every step although replicas are healthy

## Found by

independent testing of the clients

## Symptom

One worker's function never returned, while its process sent heartbeats. Every step timed out.

## Cause

The worker counted as available, and a step that times out measures no computing time.

## Fix

If a step times out with open requests on a machine, its worker is unavailable until it reports that the expert calls that were running have
returned. Sources prefer other replicas meanwhile, and a sole host still gets tokens.

## Cost

One client message.

## Test

`test_blocked_worker_is_avoided_after_one_timeout_and_used_again_when_it_returns`.
